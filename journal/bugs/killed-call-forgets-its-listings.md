# A killed call forgot which data there had been

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** After a kill of the whole job, a file was added to a noisy function's data, and scores mixed.

**Cause.** A call dropped the listings at its start, and wrote them back at its end.

**Fix.** It keeps them from its start.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** A search whose very first call is killed so still has none.
