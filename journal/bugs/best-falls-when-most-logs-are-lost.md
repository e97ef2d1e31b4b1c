# The best fell when most disks had lost their write-ahead logs

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** `peer.db-wal` was damaged or deleted on all three disks. Each peer said that its disk lacked its last work, and the ring showed 2 after 5, under "healthy".

**Cause.** Two fixes that were made side by side did not meet. The witness told the restart's report that the database was behind, and did not tell the register.

**Fix.** The note says whether this very disk took the commit. If the database lacks such a commit, the disk counts as [lost](../lost-disks.md).
At first the note counted only commits with new results. A voter that had evaluated nothing since its vote, as in a long training job, could so lose its log unseen. Now any commit counts, and an idle peer makes one every 2 s.

**Test.** `test_a_lone_peer_whose_log_was_lost_shows_no_best` in `tests/ring/test_restores.py`, and `test_a_voter_that_has_evaluated_nothing_since_notices_a_lost_log` in `tests/peer/test_damaged_copies.py`.

**Cost.** A byte in the note. An idle peer overwrites and syncs it as a busy one does. Damage to only the part of the log after the last such commit is [found by a count of commits](damaged-end-of-the-log-goes-unseen.md).

**Tried and failed.** Using the note as it was would have called a full disk lost, since the note also counts work that only a holder has saved.
