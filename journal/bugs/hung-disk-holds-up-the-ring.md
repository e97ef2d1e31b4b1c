# One hung disk held up submits, downloads and the finish

**Found by** a model that tested the clients.

**How it showed.** With one disk of five hanging in its syncs, half of the large submits at a healthy peer were not acknowledged, and the run did not finish. A submit or a download at that peer never ended.

**Cause.** A holder answered that a bundle was coming for as long as its fetch had not ended, and each such answer put off the stand-in. No wait for a sync, a read or the free room had a limit.

**Fix.** A holder says when its fetch has stood still for 3 s, and the stand-in is then no longer put off. Every wait for the disk ends after 15 s, plus 1 s for each 5 MB, plus four of the database's recent writes (`peer/replication/deadlines.py`). The work itself goes on. One deadline for both would not do: a short one refuses on disks that are only slow, and a long one outlasts a submit's patience.

**Test.** `tests/peer/test_hung_disks.py`. Its first form passed without the fix, since the hung peer held none of its entries.

**Cost.** A transfer that stalls for 3 s may get a fourth copy. A child's result still waits 2 minutes for its own disk, and the finish with it.
