# `minimize` forgot a file that kept changing, and all but 64 missing files

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A noisy search resumed with mixed scores after such a file was edited or made.

**Cause.** A file that the peers could not watch counted as unchanged.

**Fix.** Each gets a [stamp](../stamps-of-files.md).

**Test.** `tests/optimize/test_unseen_files.py`.

**Cost.** The folder keeps a line for each such file.
