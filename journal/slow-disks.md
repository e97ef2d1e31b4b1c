# A finish and a drain on slow disks

## The problem

With syncs of 2.5 s a drain took 107 s, and one disk of three with syncs of 3 s held up the finish for over 30 s. We blamed the copying. After [it was replaced](sets-of-blobs.md), a drain of real peers still took 131 s, of which the hand-over was 22 s. A trace of the quorum rounds showed the rest.

A busy disk is always in a sync, so each write waits for up to two. What counts is therefore the number of steps in a row.

## What helped

**A change of config no longer writes back a best that has moved.** A quorum read repeats its round until all that it read is synced. While a search improves, the best or the floor moves during every round, so each step of Paxos took two. Only a founder's first voters, a recovery and the finish need those two values. This took a drain from 12 rounds in a row to 7.

**The window of deliveries widens further for slow disks,** to 1,024 entries or 8 MB, and grows ninefold in a round. It also widens at once if the peer's own disk is slow, since after a cut no holder has answered yet.

| Seconds | Before | Each change alone |
|---|---|---|
| A drain, seven simulated peers, syncs of 2.5 s, one seed | 67 | 41 |
| The same on real processes with slept syncs, and entries of 400 KB | 63 and 131 | 57 |
| With entries of 25 KB | Not run | 41 |
| From `stop` to the finish, one disk of three with syncs of 3 s, six seeds | 30 to 50 | 13 to 17 |
| All three disks slow, after a cut of 45 s | 42 to 44 | 29 to 38 |
| The same without a cut | Not run | 29 to 41, with the last two attempts below |

## Fewer rounds for a leave

A trace of the 42 s of a drain showed a promise and a proposal (9 s), the hand-over (11 s), another promise and proposal (10 s), and three rounds to bring the state across (11 s).

- **The joint round writes no best back.** What it has read is part of every state that says `transferred`, so it reaches the new voters with that. The [model](agreement-checked.md) refuted the first version in 12 steps: a founder's disk counts as spare from `transferred` on. A sole voter's best is therefore still written back.
- **The hub promises ahead** while anyone is leaving or waits for a vote, if its disk is slow. To the voters that is a proposer that pauses after its promise, so Paxos is unchanged. The change's first round then writes nothing new, and needs no sync.
- **Votes wait for a leaver with notice,** since their epoch took 10 s of its 30.
- **A removal waits for one round for other leavers,** since a notice has no time for a second.

| Simulated | Before | After |
|---|---|---|
| The drain above, of which the first change saves one round and the second another | 42 s | 33 s |
| The same on six other seeds | 40 to 49 s | 30 to 40 s |
| Syncs of 2 s, three peers joining, and two with 30 s of notice: how many of 24 left, on 12 seeds, with the first two changes | Not run; 4 of 12 on six seeds | 6 |
| With the third | | 13 |
| With the fourth | | 16 |

**Rejected: promises that are not synced.** A peer catches up after every restart, so this looked free. But after a power cut, a proposal whose promises were all forgotten could arrive late, and outrank a config that was decided meanwhile.

## What failed

- **Holding other writes back between the votes of a change,** so that each vote would find an idle disk. The simulated drain took 41 s either way, and a real one took 64 s in place of 41, as the hand-over's writes were held too. The commit is "Try holding other writes back between the votes of a change".
- **Skipping the sync before a peer reports that it is done,** if a majority has the reason for the stop. The six finishes on three slow disks gained 0.7 s on average.
- **Waiting longer for that sync,** in place of asking a majority. They gained nothing, and those with one slow disk lost 5 s.
- **A longer timeout for promotions** gained nothing either.

## What is left

This was the state before [eight more waits were removed](bugs/needless-syncs-of-a-leave-and-a-finish.md).

The aim was a drain within 30 s. It is barely met: 28.3 s in the one simulated scenario, in place of 33.1 s. The leaver now loses its vote in the first epoch, so the transfer overlaps the hand-over.
By itself that gained nothing, since the hub's promise for the removal waited for the transfer. That promise now goes with the transfer, which ends a round later for it, and so does the `drain` request.
That gave 29.6 s, and 31.8 s after unrelated changes. A leaver without a vote now also exits as soon as it sees its removal, which saves the last round. Five rounds of votes and two of hand-over remain, at 3 to 5 s each, and a notice of 30 s is still often too short. The first promise could go if every change went through a hub that always held one.
The hand-over could take one round if a leaver stopped taking results when it saw the proposal.

A finish on disks that are all slow is unchanged. Of 37 s after a cut, the last peer took 21 s to be done, the reports took 7 s to sync, and Paxos took 9 s. A separate file for votes might halve each round, unless the device itself is what is slow. It was not tried.
