# A problem that only reads a SQLite database in WAL mode cannot be run twice or updated

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** The first run finished and left `d.db-shm`. A second run in that project exited with status 2, since "the problem reads d.db-shm". In a live run, `update` after an edit of `breed` demanded `--same-fitness`, then succeeded, and every later evaluation was held, also after a resume.

**Cause.** The snapshot takes `*-shm`, which every reader writes. `Tree` skips that name only if it is not in the snapshot.

**Fix.** The snapshot leaves out a database's `-shm` file and an empty `-wal` file, as the hash of a declared input does. They are not recorded as ignored, since a log that gains entries is an edit. Evaluators pass over both files in an older snapshot.

**Test.** `test_a_database_can_be_read_after_an_earlier_run_has_left_its_index` in `tests/host/test_one_observation.py`.

**Cost.** The first update of a run whose snapshot holds such a file sees it as removed.
