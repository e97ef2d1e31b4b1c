# Data in a warm cache was taken for unchanged

**Found by** a model that tested the Python library and joining.

**How it showed.** A file was read through `functools.cache` before the call, and edited later. 27 of 300 scores were stale.

**Cause.** The cache counted by its function, and the forks never read the file.

**Fix.** What the cache holds is hashed. A cache that was empty before is no change, as the forks were then seen to read.

**Test.** `tests/optimize/test_doubts.py`, `warm cache` and `bounded cache`.

**Cost.** A cache that was warm and is now otherwise is a doubt.
