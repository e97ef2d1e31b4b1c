# The finish waited for an unbounded backlog of leaders

**Found by** a model that checked a record of clients' requests, and again by one that tested the core under load.

**How it showed.** Three peers with 16 evaluators each and `archive.size = 30000` had over 6,000 results in each outbox after 35 s. The run had not finished 60 s after `stop`.

**Cause.** Nothing slowed evaluation when results came faster than they were delivered. Each delivery also pruned and sorted the whole outbox, so a backlog made delivery slower. The answer to a poll of the leaders took time in the square of their number.

**Fix.** A peer that is delivering breeds nothing while its outbox has over 1,000 results and over 5 s of deliveries. A backlog that a cut has left shrinks by one for every two delivered, so the search goes on meanwhile. A large outbox is sorted at most four times a second, and the poll's answer is linear. The same case, on three shared cores with slept evaluations, then had about 1,000 in each outbox, and finished in 18 s. With `archive.size = 100000` and 126,000 evaluations of 2 ms, on the same cores of a loaded machine, the outboxes stayed under 800, but the finish took 30.1 s, just over its 30 s (one run).

**Test.** `tests/peer/test_no_progress.py`.

**Cost.** While nearly every result is a leader, a peer evaluates no faster than it delivers: 20,100 evaluations in place of 25,300 in that case.

**Tried and failed.** A fixed bound was rejected, since a peer that is cut off must go on evaluating.

## Large leaders

The second finder showed it again with the default `archive.size`: 16 results of 500 KB a second, on an uplink of 100 Mbit/s, finished 37 and 57 s after `stop`. The backlog that is always allowed was 1,000 results whatever they weighed.
It is now also at most 5 MB. In the simulated test the finish then takes 21 s; with 10 MB it took 26 s, and 30.5 s once deltas were given more time. The test is in `tests/peer/test_narrow_uplinks.py`.

## With 100,000 leaders

**How it showed.** With `archive.size = 100000`, three peers on three cores of a loaded machine finished 51 s after a stop at 86,000 evaluations, slept and with a profiler.

**Cause.** The finish archives every leader in two steps. Each step took the leader out of the sorted ranking and put it back, and so did the index. After every batch of 3,900 the peer also waited for a poll, which [looked at every leader](top-readers-swamp-one-peer.md#on-three-cores).

**Fix.** A leader that is only archived keeps its place, and the poll comes after the last batch. The same case then took 22 s, at 91,000 evaluations. With 126,000 it took 22 s too, on a disk in memory and with no profiler.

**Test.** `tests/peer/test_cost_of_a_poll.py`.

## When deliveries stall

**How it showed.** A third run, on a disk that other jobs shared, had all three peers pause for want of a save. It had over 10,000 results in each outbox at the stop, and had not finished 60 s later.

**Cause.** A peer that had delivered nothing for 5 s did not slow down, since it might be cut off (P7). The backlog that it then built shrank only by one for every two delivered.

**Fix.** It slows down unless it sees too few peers with working disks for an entry's copies, or [no majority](one-slow-disk-idles-a-smaller-side.md). That alone left the simulated finish at 33 s, since the 1,000 results that were always allowed take that long at 32 a second. 500 are now allowed.

**Test.** `tests/peer/test_stalled_deliveries.py`. The real run has not been repeated.

**Cost.** A peer whose holders are up but take nothing stops breeding at 500 waiting leaders, where it went on. That can now happen with the default `archive.size`.

## What is left

A peer that is cut off must go on evaluating (P7), and may drop no result that could rank (P8). One whose holders' disks fail goes on too. Such a backlog is bounded only by `archive.size`, and the finish waits until it is delivered:
43 s in the simulator, after a cut of 45 s and with syncs of 3 s. [A wider window](../slow-disks.md) now delivers that backlog in two rounds.
