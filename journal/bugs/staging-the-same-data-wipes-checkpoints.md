# Copying the same data again wiped the checkpoints

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** A job script copied 5 MB of data at each start, and each start began at epoch 0.

**Cause.** [An earlier fix](checkpoints-of-wrong-data-are-resumed.md) took a new time for a change if the file had over 4 MB and the host was the same.

**Fix.** Such a file is compared by its size and 16 pieces, as another machine's copy already was.

**Test.** `tests/host/test_unrelated_files.py`.

**Cost.** An edit that kept the size and fell between the pieces left the checkpoints in use, so files are [now compared whole](checkpoints-of-wrong-data-are-resumed.md#the-rest-of-its-kind).

**Tried and failed.** Considered and rejected: a digest of the whole file. Every worker would read all the data before its first checkpoint.
