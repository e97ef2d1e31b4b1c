# Reading a declared SQLite database stopped the run

**Found by** a model that tested how problems are run.

**How it showed.** Peers exited over its `-wal` and `-shm` files.

**Cause.** They counted as data, though any reader makes them.

**Fix.** Only a log with entries counts.

**Test.** `tests/host/test_working_folder.py`.

**Cost.** A run whose snapshot pinned such idle files must be forked.
