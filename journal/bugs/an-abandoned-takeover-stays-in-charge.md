# A takeover that lost to the old process left a stale folder in charge

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** Frozen nodes woke while their successors loaded the problem, and worked on. The next launch used the stale copies: 5 of 5 acknowledged entries were gone, and the best fell from 14.0 to 0.99. If they woke later, six processes went on as two rings.

**Cause.** The folder with the highest number was the peer's, but the ring chose between the two processes, and could choose the other.

**Fix.** The shared folder alone decides. After each write, and every 5 s, a launcher's peer cancels any copy under way, and exits if there is a later folder; see `launch/fence.py`. Its launcher goes on in that folder if nobody else does.

**Test.** `test_a_peer_that_wakes_after_its_folder_was_copied_goes_on_in_the_copy` in `tests/ring/test_clusters.py`, and `test_a_holder_that_writes_after_the_last_look_cancels_the_copy` in `tests/launch/test_takeover.py`.

**Cost.** An open and a few look-ups of missing names for each commit, which on NFS is a round trip. No real NFS was tried.

**Rejected.** Deleting the copy when its process loses. Its launcher may be dead by then, and two rings that never meet have no loser.
