# An earlier result with a violation cost all exact ranks

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** After `start_from` of a search with a constraint, no rank was exact.

**Cause.** Such a result has lost its weights, and its fitness was taken as the rank to doubt.

**Fix.** A result with a violation has no rank.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
