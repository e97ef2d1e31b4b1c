# An unchanged `minimize` that logged with loguru never resumed

**Found by** a model that tested the Python library.

**How it showed.** After each kill the call said that the function's `logger` had changed, and began anew. So it did for a tqdm bar, a rich console that had logged, a `SummaryWriter` and a `TemporaryDirectory`.

**Cause.** Such an object holds a time or a random name, and all its state went into the hash that names the folder.

**Fix.** These count only by the data that they hold, as what a bar iterates. A temporary folder is passed over only while it is empty. Passing over every rich console was rejected, since one that had not logged has a steady hash by which folders are found. Taking any object with a lock for a mere doubt was rejected too: two searches over different such models would meet in one folder.

**Test.** `tests/optimize/test_reporters.py`. The hashes for loguru and tensorboardX were only compared between two processes outside the suite, and PyTorch's writer is untested.

**Cost.** The objects of other such libraries still need a `version`.
