# A budget as large as a finite space hung the run

**Found by** a model that tested the core under load.

**How it showed.** Six peers, 60 points and `stop.evaluations = 60`: four runs of six stood at 59 for good, under "Running, and healthy".

**Cause.** The last point was granted to a peer that had no share left. The last evaluation went to the fastest peer that had not just left a share unused, so two fast peers with nothing to breed passed it to and fro.

**Fix.** Each peer tells the hub whether it has or finds children, has found none lately, or is stuck. Near the end only the peers of the best of these three classes get shares. [`status`](peer-without-tcp-is-called-healthy.md) also says so if no peer evaluates for a minute.

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** In the last minute of a budget, a peer that has bred 100 repeats in a row waits while others find new structures.

**Tried and failed.** Serving waiting children first was rejected. Slow peers put children off whenever the budget is nearly spent, and would hold up the end with them.
