# evoring's own cache entered a snapshot

**Found by** the test that follows the manual's page on inputs.

**How it showed.** With `XDG_CACHE_HOME` inside the project, `evoring update` took files of the cache for edits, and asked for `--same-fitness`.

**Cause.** The cache was left out only because its usual folder is named `.cache`.

**Fix.** It is left out by its real path. A project that lies inside it, as a working copy does, is not affected.

**Test.** The two on caches in `tests/host/test_snapshot_selection.py`.

**Cost.** None.
