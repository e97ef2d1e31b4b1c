# On slow disks, repair was too slow and acknowledged entries were lost

**Found by** a model that tested the fixes to the protocol. The code before them loses entries too.

**How it showed.** Syncs were delayed on seven real peers. One holder died, and the two others 35 s later. With syncs of 4.2 s, 6 of 8 entries of 400 KB were lost; with 2 s, 7 of 30; with 3 s, 32 of 174 entries of 25 KB.

**Cause.** A new holder pulled at most 800 KB or 32 entries, and waited for their sync before it pulled more. The sender's read of each batch waited for a sync too.

**Fix.** The receiver pulls on while it syncs (`archive/write_behind.py`), and nothing counts as a copy before its sync. A sender whose disk is slow is told what will be asked for, and reads that at once (`archive/read_ahead.py`).

**Tried first.** A draft passed in the simulator, but on real peers with syncs of 4.2 s it lost 25 and 28 of 35 entries, in two runs of three. A disk that had only just become slow still passed for quick. And a second supplier, which had not been told to read ahead, took the transfer over from one that had. Now writes under way count, and every slow supplier is told.

**Test.** `tests/peer/test_slow_repair.py`. The draft fails its case with syncs of 6.5 s.

On seven real peers, with a sleep in each sync, the first holders were killed and the others 30 s later. The survivors were then killed too, restarted, and read back.

| Syncs | Entries of those holders | Killed first | Links | Lost |
|---|---|---|---|---|
| 3 s, before the fix, 35 s apart | 35, each 400 KB | 1 | | 19 |
| 4.2 s, six runs | 35, each 400 KB | 1 | | 0 |
| 6 s | 35, each 400 KB | 1 | | 28 |
| 3 s | 97, each 400 KB | 1 | | 0 |
| 3 s | 35, each 400 KB | 2 | 20 Mbit/s | 0 |
| 4.2 s | 71, each 25 KB | 2 | 20% loss | 0 |
| 3 s | 180, each 25 KB | 2 | 20% loss | 0 |

**Cost.** While disks are slow, a peer holds up to about 64 MB that it has read ahead and 32 MB that it has yet to sync. With 97 entries the largest peer grew from 79 to 163 MB.

## What is left

That fix still lost entries with syncs of 6 s, since a copy took a read and a write, and each waited for up to three syncs. [Sets of blobs](../sets-of-blobs.md#syncs-in-a-row) have replaced it, and keep the promise with syncs of 12 s.

A drain [is still slow](../slow-disks.md). With syncs of 2.5 s it then took 107 s. Before the fix the command gave up after 174 s, with "other changes kept coming first". Each was one run, and other fixes lie between them.
