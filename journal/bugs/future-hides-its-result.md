# A future hid its result

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** Data that a module had loaded on a thread changed, and the search resumed.

**Cause.** All objects of executors and pools counted as stateless.

**Fix.** Futures and results of pools are hashed by their values.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
