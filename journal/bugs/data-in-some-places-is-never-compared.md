# Data in /dev/shm or a hidden folder was never compared, and nor were two swapped files

**Found by** a model that tested the clients.

**How it showed.** A noisy newcomer with wrong data passed, and owned the best.

**Cause.** All of `/dev` counted as the system's, and every hidden folder outside the project as a cache. The hash was of sorted digests without names.

**Fix.** `/dev/shm` is a folder like any other. A hidden one counts if the source or an option names it and what follows it. Any file that differs from its known digest changes the hash.

**Test.** `tests/host/test_other_data.py`.

**Cost.** None.

**Tried and failed.** Comparing every hidden folder was rejected: libraries keep font lists and compiled kernels there, which differ between right machines.

At first the names were sought anywhere in the source's text. A model that tested the fix found that `functools.cache` and `import matplotlib` then made `~/.cache/matplotlib` data, and a machine with one more font was refused. They must now be whole parts of a path in a string (`tests/host/test_outputs_beside_data.py`).
