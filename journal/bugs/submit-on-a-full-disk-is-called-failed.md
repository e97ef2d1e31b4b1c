# A submit to a peer with a full disk was called a failed evaluation

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** The function wrote a scratch file, and one machine had no room. A submit there got 422, though another peer evaluated the structure well.

**Cause.** The submit took every failure for the structure's, even one that the evaluator had marked as no outcome.

**Fix.** Such a failure gives 503, so the client goes on to another peer. That also covers an evaluator that cannot be started.

**Test.** `test_a_submit_that_the_disk_fails_is_not_called_a_failure` in `tests/host/test_stalled_disk.py`.

**Cost.** None.
