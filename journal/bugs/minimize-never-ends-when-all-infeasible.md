# A search in which nothing was feasible never stalled

**Found by** a model that tested the clients.

**How it showed.** `minimize` with only `evaluations_without_improvement=100`, and a function that always raised `Infeasible`, still ran after 2,000 evaluations.

**Cause.** The rule was judged only once there was a best.

**Fix.** Until the first result, the stall counts from the start of the run. `minimize` then raises `EvoringError`, as it does whenever nothing has succeeded.

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** A search that needs more evaluations than the limit for its first feasible result now ends.
