# A file named `cmaes.py` stalled `minimize`

**Found by** a model that tested the public interfaces as a user.

**How it showed.** After 100 evaluations every breeding failed.

**Cause.** The late import found the user's file.

**Fix.** It prefers installed packages, and leaves the name to the user.

**Test.** `tests/optimize/test_last_checks.py`.

**Cost.** None.
