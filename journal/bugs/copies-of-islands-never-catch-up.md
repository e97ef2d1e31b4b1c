# Copies of islands that had fallen behind never caught up

**Found by** a model that tested the core.

**How it showed.** After a short cut, the copies of a busy peer's islands stopped advancing, while it went on evaluating. Losing its disk would then have cost all its work since the cut.

**Cause.** There were three:

- A peer [waits for its copies](busy-peer-outruns-the-copies-of-its-islands.md), but gave up once they were 30 s old. A cut makes them so old.
- When the call for a whole copy timed out, the peer offered a newer version. The holder was still pulling the older, found parts of it gone, and began again.
- A holder synced each 500 KB before it pulled more.

**Fix.** The limit of 30 s is gone: a peer waits only while a holder that is up makes progress, which was the other condition already. It stays with one version while the holder pulls it. A holder syncs every 8 MB, and at the end.

Simulated, four peers each made five results a second. The table gives the age of the newest copy 120 s after the cut, or after 140 s with slow disks, and the evaluations by then. Each is one run.

| Case | Before | Without the limit | And one version | And fewer syncs |
|---|---|---|---|---|
| Cut for 12 s; 20 MB of islands; 12 Mbit/s | 133 s, 657 | 4 s, 216 | 4 s, 245 | 2 s, 237 |
| Cut for 35 s; 60 MB; 24 Mbit/s | 155 s, 803 | 41 s, 413 | 4 s, 382 | 2 s, 360 |
| Cut for 35 s; 60 MB; 12 Mbit/s | 156 s, 777 | 156 s, 547 | 156 s, 217 | 156 s, 217 |
| Every holder syncs in 3 s; 6 MB | 123 s, 563 | 10 s, 146 | 8 s, 254 | 9 s, 280 |
| Every holder syncs in 6 s; 6 MB | 101 s, 522 | 101 s, 101 | 101 s, 101 | 13 s, 190 |

In the third case the three copies take the link 120 s by themselves.

**Test.** `test_copies_that_have_fallen_far_behind_catch_up_and_the_peer_goes_on`. The finder's script was not kept. Another model wrote new ones for real peers with slept evaluations, at 12 Mbit/s. After cuts of 12 s and 32 s the recovered state was 79 s and 97 s old before the fix, and 10.7 s and 3.6 s after it (one run each). With holders that sync in 3 s it was 18 s and 31 s old before, and 0.5 to 14.5 s in six runs after.

**Cost.** After a cut, a peer breeds nothing until its link has carried one copy. A holder keeps up to 8 MB for each owner in memory, and fetches that again if it crashes.

**What is left.** Until that first copy has crossed the link, the holders have only the state from before the cut. A peer that lost its disk 25 s after the heal recovered a state 44 s old, and said so. No fix is possible, as the link sets that time. The wait has not been tried on a smaller side of a partition.
