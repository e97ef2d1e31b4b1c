# A killed call forgot which data there had been

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** After a kill of the whole job, a file was added to a noisy function's data, and scores mixed.

**Cause.** A call dropped the listings at its start, and wrote them back at its end.

**Fix.** It keeps them from its start. That alone had the killed call's own outputs taken for added data. So the next call also reads the log that the killed one has left in its scratch folder.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** If that folder has gone, as on another machine, undeclared outputs beside the data raise a doubt, and a search whose first call was killed has no listings.
