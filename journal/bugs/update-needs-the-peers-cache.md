# `update` pinned the run's own files unless it shared the peers' cache

**Found by** a model that looked for more of a kind that a tester of the real folder had found.

**How it showed.** With another or an emptied cache, the problem's state file entered the new snapshot.

**Cause.** Only the cache knew what the problem writes, and that the new snapshot's project is this folder.

**Fix.** Peers and `update` keep both beside the stored snapshot.

**Test.** `tests/host/test_what_an_update_takes.py`.

**Cost.** One small folder for each snapshot and project.
