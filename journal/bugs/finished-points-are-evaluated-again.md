# A resume evaluated finished `points` again

**Found by** a model that tested calls of `minimize`.

**How it showed.** After Ctrl-C during the first of 30 points, the same call made 59 evaluations for a budget of 30.

**Cause.** A peer saved only how many points were done from the first on.

**Fix.** It also saves a bit for each later point that has finished.

**Test.** `tests/optimize/test_nothing_mixed_up.py`.

**Cost.** A bit for each point in the saved state, until all are done.
