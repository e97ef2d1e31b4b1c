# The winner of a noisy search could be one that is seldom feasible

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** One good score among nine failures beat ten lower ones.

**Cause.** Leaders were ranked by the mean of their feasible repeats alone.

**Fix.** One that fails more often than not loses to any that does not.

**Test.** `tests/results/test_halving.py`.

**Cost.** None.
