# A congested link starved the other zone of islands

**Found by** a model that narrowed the link between two zones of real peers in mid-run, to 40 Mbit/s with results of 1 MB, or 4 Mbit/s with 100 KB. No peer was down.

**How it showed.** For a minute and more, no version of the islands reached the other zone. When a zone was then lost, its peers recovered states that were 18 to 121 s old, in 6 runs of 6. A link that was narrow from the start did no harm.

**Causes.** Every rule for narrow links had been made for a peer's own uplink.

1. A version stopped being a first copy once a holder in the same zone had it, which took milliseconds. It then ranked with the further copies.
2. A receiver has two slots for each sender, in the order of asking. The pull of the islands queued behind every leader.
3. Admission used a speed that came mostly from holders in the same zone.
4. Changes and leaders of up to 500 KB went without credit, timed out, and were sent again.
5. A holder whose change or pull timed out counted as ailing. It was no longer waited for, and a stand-in was sent a whole copy over the same link.

**Fix.** `peer/replication/crossing.py` calls the link congested once a payload has been on it for a second. While it is:

- A peer begins nothing, and withdraws what has not begun, if the other zones lack results that are 2 s old. A side without a majority does not (P7).
- Less urgent batches wait for a late first copy, and leaders cross one batch at a time. After 2 s of waiting a batch of 2 KB goes, so nothing times out.
- Only batches to other zones count in the speed.

At all times, the first copy is the first in another zone, each kind of set has its own slots for remote senders, and at most 32 KB cross without credit.
A remote holder waits 40 s for a batch from the owner, and one that answers other calls is not ailing because a change is late.

**Steps.** Simulated: zones of 3 and 4 peers, 2.5 results a second each, and 47 s on the narrow link. The figure is the greatest age, in seconds, of a result that the other zone lacked.

| Step | 1 MB at 40 Mbit/s | 100 KB at 4 Mbit/s |
|---|---|---|
| Before | 47 | 47 |
| Stop by age, rank the remote copy first, and let other batches wait | 47 | 47 |
| Withdraw what has not begun; leaders one at a time | 47 | 43 |
| Slots by kind | 12, but three peers stood idle | 17 |
| Late further copies do not queue with leaders | 14 | 18 |
| At most 32 KB without credit | 21 | 13 |
| Speed from remote batches alone | 13 | 13 |

The wrong guess was that the sender alone decides the order. A batch that waited at the sender held one of the receiver's slots, and so held up the very copy that it made way for.

**Test.** `tests/peer/test_shared_link.py`. On real peers (slept, one run for each link, 60 s on the narrow link) the recovered states were at most 2 s old.

**Cost.** A write of 32 to 500 KB to another zone takes one more round trip. On the narrow link the simulated peers made about a tenth of their usual evaluations with 1 MB, and a sixth with 100 KB, since leaders and further copies cross it too. Their shares are uneven.

## What is left

What is made before the congestion shows must still cross, behind the batches that were already under way. That took 13 s above, where the link carries half of the larger zone's new results. It took 22 s at 2.8 Mbit/s with 100 KB, and 39 s at 1.6 Mbit/s.
Evaluation waits meanwhile, so a zone that is lost just then loses about 2 s of work.
This is an open breach of P9, and no exception to it.

### Which part no design can avoid

Let a zone make new results at R bytes a second, and let the link fall to C without warning. Nothing can tell the zone of that in under some time d, at least a round trip. By then it has made R × d bytes, which need R × d / C to cross.
So their age passes 15 s if C < R × d / 15 s. Only a zone that began no evaluation before the last result had crossed would do better, and even that fails once one result needs 15 s.

With today's d of 2 s the bound is 13% of R. The known issue's test has 35%, where the results need under 6 s. **So physics does not excuse it.** A trace of that test, in which the age reached 26 s, shows where the link's 350 KB a second went:

| What crossed | Size |
|---|---|
| Sent in the 2 s before the congestion showed | 2.7 MB, or 8 s. A third of it was leaders |
| First copies in the next 20 s | About 3 MB. Two of the four peers sent theirs to two remote holders, as the role of first copy passed from one to the other |
| Leaders, entries and further copies in that time | About 1.9 MB, since a peer yields only to its own late first copy |

### Tried and failed

Commit `e5f3933b` kept to one remote holder while the link is congested, and held leaders back for the first 12 s. These are the greatest ages in seconds, simulated, with one run each and results of 100 KB.

| Design | 0.35 MB/s | 0.45 | 0.5 | 0.52 | 0.55 |
|---|---|---|---|---|---|
| As it is | 20 | 15 | 16 | 13 | 12 |
| That commit | 19 | 15 | 15 | 13 | 11 |
| The same, but a quick payload ends the pause | 20 | 16 | 16 | 12 | 12 |

On slightly older code it had seemed to bring 26 s down to 19, and 19 to 14. But unrelated changes moved the figures about as much, so it was removed.
At 0.5 MB/s, half of the new results, the age is now over 15 s too, and `test_shared_link.py` fails for it.

### Noticing sooner

One run of each was too little. On `e6852da0` that test passed with its own seed, and failed with all of eight others. So we compared at 0.5 MB/s, choosing on seeds 0 to 8 and measuring on 10 to 27.

| Design | Mean of the greatest ages | Worst | Seeds with 15 s or more |
|---|---|---|---|
| As it was | 16.7 s | 23 s | 14 of 18 |
| A payload is overdue after 0.4 s, not 1 s | 14.7 s | 23 s | 8 of 18 |
| `e5f3933b`, overdue after 0.5 s, and evaluation waits after 1 s, not 2 s | 13.0 s | 18 s | 3 of 18 |

The last is now in. With the second, the small `falcon` of `test_outage.py` missed a target; with the last it met them with nine seeds. The full `falcon` was not run again. It is no cure: the test's own seed gave 15 s, and so still failed.

### Migrants and late copies

A trace of that seed showed two more leaks. A further copy that had grown late took a whole batch in the gap between two batches of the first copy. And one peer's first copy took 19 results for an island of 8,
as migrants from its own zone kept replacing the members. These ran on seeds 30 to 47:

| Design | Mean of the greatest ages | Worst | Seeds with 15 s or more |
|---|---|---|---|
| As it was | 13.3 s | 23 s | 5 of 18 |
| Late copies take turns with leaders. Some peers then evaluated nothing for 30 s | 11.8 s | 15 s | 2 |
| Late copies wait only while the zone catches up | 11.9 s | 17 s | 2 |
| A peer takes in no migrants while the link is congested | 11.9 s | 18 s | 1 |
| **The last two together** | 10.4 s | 12 s | 0 |

On seeds 60 to 77, which had no part in the choice, the mean was 11.6 s, and one reached 17 s. The test passes again. The known issue's narrower link still fails.

### Yielding for longer

These ran on the known issue's link of 0.35 MB/s, with seeds 0 to 11. Neither change was kept.

| Design | Mean of the greatest ages | Seeds with 15 s or more | Evaluations in the last 30 s |
|---|---|---|---|
| As it is | 18.7 s | 11 | 64 |
| The first copies have the link for 20 s, not 12 s, and leaders begin with 32 KB | 16.7 s | 9 | 59 |
| Entries with two copies also wait in those 12 s, and leaders yield from a result on | 18.5 s | 11 | 65 |

### Sending less

A trace showed that a first copy carried about twice the peer's own new results. Remote holders took turns, so the one whose turn it was lacked 3 s of changes, and many of those were migrants. These ran at 0.35 MB/s, simulated. Each row includes the kept ones above it.

| Design | Mean on seeds 0 to 7 | Seeds with 15 s or more |
|---|---|---|
| Before | 20.5 s | 7 |
| A peer drops the latest migrants that the other zone lacks | 19.8 s | 8 |
| One remote holder is sent every round, and first copies have the link for 15 s | 17.1 s | 7 |
| **A further copy waits up to 1 s for a first copy's batch, and draws from other zones get nothing** | 13.4 s | 1 |
| Entries with two copies wait too. Not kept, since that spends half of P1's 30 s | 12.8 s | 0 |

On seeds 8 to 19, which had no part in the choice, the mean was 13.1 s, and 4 of 12 reached 15 to 18 s. Without the dropping of migrants it was 14.4 s, with 6 of 12.
So the breach was smaller, but open. The earlier test passed for a while by its seed, and failed again after an unrelated change.

### A round that came before its commit

Earlier traces had counted bytes. One that listed each peer's results beside its offers showed that an offer often lacked the last second's results. A round and a commit wake at the same tick, and if the round came first it sent the commit before.
Such a peer had a second more to send, and learned of the congestion a second later. These ran on seeds 0 to 11, simulated. Each row includes those above it, and gives the mean of the greatest ages, and the seeds with 15 s or more.

| Design | 0.35 MB/s | 0.2 MB/s |
|---|---|---|
| Before | 15.2 s; 6 | 36 s; 8 of 8 |
| With a holder in another zone, a round first commits the new results | 10.4 s; 0 | Not run |
| A batch whose turn has not come carries 100 bytes of a large blob, not 2 KB. Those had taken about 30 KB/s | 9.8 s; 0 | 20.2 s; 12 |
| Leaders and further copies wait while a payload is later than usual | Not run | 18.3 s; 9 |
| Queued children are withdrawn the moment that a payload is overdue | Not run | 15.8 s; 8 |
| Others yield to a late first copy even if its batch set out in good time | Not run | 14.0 s; 3 |
| "Later than usual" allows for the slack, and small blobs still go whole | Not run | 15.2 s; 7 |
| **[No migrants are dropped](shed-migrants-take-results-with-them.md)** | 8.7 s; 0 of 24, at most 12 s | 17.1 s; 10 |

At 0.25 MB/s, 3 of 12 seeds now miss. At 0.35 MB/s the ring makes 71 evaluations in the last 30 s, where it made 57.

With results of 1 MB at 5 MB/s, some peer then evaluated nothing for 30 s on 7 of 8 seeds, and on 2 before. Its late further copy made a payload overdue, which began another 15 s in which such copies yield.
The catching up now lasts four times the longest delay of a payload, and 15 s at most. On those seeds every peer makes at least 3 evaluations, and the ring 67 where it made 45. The narrower links' ages stay as they are.

[These were tried too](congested-link.patch) at 0.2 MB/s, in place of the sixth row or on top of it, and not kept:

| Design | Result | Why not |
|---|---|---|
| Entries with two copies wait for the first 15 s | 13.3 s; 1 | A repair congests a link by itself, and would lose half of P1's 30 s |
| Batches to other zones have at most 128 KB | 13.4 s; 4 | It slows every copy to a far zone |
| A repeated offer is answered with its running job, and not with "not yet" | 14.3 s; 4 | No gain |

**So the breach is open at about a quarter of the rate of new results, and below.** The four evaluations that are under way when the link narrows make 400 KB, so no design keeps 15 s below 27 KB/s, or 3% of that rate. Between the two, physics does not excuse it.
The first batches carry migrants too, and peers that have caught up go on while their neighbours have not. `tests/known_issues/test_narrow_links.py` has 0.2 MB/s.

Withdrawing sooner cost goodput when a zone died, since payloads to the dead are overdue too: the small `falcon` missed its 3 points on 3 of 16 seeds, where none had.
Evaluation now pauses only if the receiver has answered something since the payload was sent. The fall is then 0 on 21 of 24 seeds, and at most 2 points.

A token of 100 bytes counted as a small batch, whose pull is forgotten at once. A repeat that had crossed it was then served anew, perhaps with a whole batch that nobody reported, and held the peer's one turn for 10 s. Such a pull is now remembered for a second.

Since a holder's link is measured for all its entries, a probe of 200 to 600 KB happens to cross as this test's link narrows. With that, 9 of 12 seeds miss at 0.25 MB/s, where 3 do without probes. At 0.35 MB/s none does, and the worst has 14 s.

**Later.** [A change of design](../measuring-links-together.md) took up what this page leaves open, and its tests have left `tests/known_issues`.
