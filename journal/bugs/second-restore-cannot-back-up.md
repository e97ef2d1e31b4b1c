# A second restore could not back up to the same folder

**Found by** a model that tested the operator's tools.

**How it showed.** A first attempt had left an incomplete backup there, and every later one exited 2.

**Cause.** Both seals had to be of this run or of its source.

**Fix.** One is enough. The other's entries are kept.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** None.
