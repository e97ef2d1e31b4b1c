# Ignored files made a run file too large to read

**Found by** a model that tested the clients and guards.

**How it showed.** With `ignore = ["*.jpg"]` and 100,000 pictures, `init` exited with 0 and wrote 5.2 MB, which no command would read.

**Cause.** The run file listed each ignored name, and only reading had a limit.

**Fix.** A pattern that leaves out over 100 names is recorded in their place. `write_run` refuses what could not be read back.

**Test.** `tests/host/test_snapshot_selection.py`.

**Cost.** None.
