# The leaderboard and the archive

## The problem

0.2.0 kept one set, never evicted from it, and tightened a sampled bar as the budget filled, until only records entered. So `top`
silently stopped being the top: 13 of the true best 100 with 4 peers and an improving problem, and 40 of the best 1,000 missing after
7.5 minutes on 600 cores. The checker passed, since it excused exactly that. Bounded disk, "never evicted" and "the true best K" cannot
all hold for one set while scores improve.

## What was chosen

Two classes in one table. An entry's *retention* only rises: leader, pinned, archived. The floor is one of the run's facts.

Real processes, 3 peers, 30,000 improving results of 25 KB with the default budget (slept): `top` and `export` hold 100 of the true
100. With a 10 MB budget and a flood of poor submits, 344 are accepted, the rest get a 507, and the top 10 is the true one.

### Who knows the floor

This choice, and the witnesses below, were later [replaced](index-of-leaders.md) by the second option.
None of these was built but the last; the figures are arithmetic.

| Option | Why not |
|---|---|
| The token carries the index | 24 KB a hop at the default size and 240 KB at 10,000; a lap of 600 peers takes 6 s, and P8 allows 5 |
| Every peer keeps the index, fed by broadcast | Reads become local, but each of 600 peers would merge every new leader: up to 12,000 a second at 50 ms |
| Quantiles of each segment in the ledger | A safe floor, but a lap late. At 50 ms, 72,000 results would be sent three times before it came |
| A hub polls, and hears of new entries in between | Chosen. It is the poll that `top` already made, so the sampled bar could be deleted |

The poll's answers name their holders, so "has all its copies" is counted and needs no state on the holders. The floor rises only when an
eighth more leaders have come, because each rise is synced on every disk.

### Why archiving takes two rounds

With one flag, a reader has two bad choices. If one holder's flag is enough, it may call an entry archived that the other two will evict.
If it wants three, an acknowledged entry shows as unarchived whenever a holder is down. So holders first pin, and are then told that
enough have.

### Who decides to promote

The first plan let each holder pin a result as it arrived, if its segment had room. A wiped holder or a stand-in sees an empty segment,
and repair spreads a pin to the others. At 3% churn that is about 2,700 such moments for each segment in three weeks, so the archive would
creep past any budget. Now the owner alone promotes, and only once it has been repaired.

### Where the retention is stored

A table of its own would have left format 1 as it was. But a damaged page of that table loses the class of hundreds of entries. Taken
for archived, they pin a whole cache for ever; taken for leaders, they break P1. In the entry's row, the class is lost only with the entry.

## What failed, and wrong guesses

- **Ties.** Ranks are (score, id), so at first a result that tied with the floor entered if its id was higher. On a plateau the disks then
  grew with the logarithm of the evaluations, and the soak test caught it. A tie with the floor is as good a member of the top K as the
  one that is there, so it is not sent.
- **Three holders lost.** I meant to accept that, as P1 does. A random scenario then wiped the three holders of a leader whose finder
  still had it in an island. The finder now watches its leaders' holders, and sends it again when all have gone down or restarted.
- **A silent hole.** An independent check on real peers wiped three neighbours, the hub among them. The finders had restarted too, so
  nobody sent the leaders again; new ones made up the count, and every later `top` called 100 ranks exact without two that ranked high.
  The simulator's checker had excused any leader whose disks were all lost. Counting entries above the floor cannot show *where* one is
  missing, so somebody has to remember them. The finders could, but in a small ring they are often among the three. So the hub shares
  the list with two peers a third of the ring away (`archive/witness.py`). Comparing it every 20 s was not enough: a peer that had been
  the hub for a few seconds trusted its old list when it became the hub again. It is now compared at every poll, which adds about a quarter to the poll's bytes (arithmetic).
- **`exact_to` was too high** by the entries that `top` leaves out above the acknowledged best. The new check of P8 found it.
- **Eviction only on writes** left a slow search at 6 to 9 times its budget after the burst of the first fill. It now follows the floor too.
- Writes in flight were not counted against the budget, which was passed by 10%.

## How the disk is shared out

A leader leaves only when that many better ones have all their copies, and its room is needed. The *floor* is the last leader's fitness.
`archive.disk_mb` is shared out like this:

| Share | For |
|---|---|
| What the leaders need, up to 90% | The leaderboard. All of it is archived at the finish |
| A tenth of the rest | Archiving results as they come |
| Up to half of the rest | Archiving the best leaders, at a falling pace: half of this share takes a week |
| The remainder | Submits. When it is used they are refused, before they are evaluated |
