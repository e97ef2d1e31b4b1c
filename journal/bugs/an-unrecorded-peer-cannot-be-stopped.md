# A launcher could not stop a peer whose process id was never written down

**Found by** a model that reviewed the launcher.

**How it showed.** Its first launcher was killed just after starting it, or the disk was full.

**Cause.** The record was the only way to find the process.

**Fix.** Without a record, the launcher looks in /proc for the peer that has the folder's lock open, and takes its addresses from its arguments.

**Test.** `test_a_peer_whose_process_was_never_recorded_is_stopped_by_the_next_launcher` in `tests/ring/test_clusters.py`.

**Cost.** None.
