# `reevaluate` ended in a traceback at a fitness near 1e308

**Found by** a model that tested the clients.

**How it showed.** `OverflowError`, after the first round of evaluations.

**Cause.** The mean was taken from a sum of floats. The standard deviation can overflow too.

**Fix.** The mean is exact, and the deviation is taken of halved scores.

**Test.** `tests/results/test_huge_means.py`.

**Cost.** None. `plot` cannot draw an axis at that size, and exits 2 with Matplotlib's message.
