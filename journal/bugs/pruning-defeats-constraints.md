# Pruning kept a search from its feasible region

**Found by** a model that tested the public interfaces as a user.

**How it showed.** The whole budget went, and nothing was feasible.

**Cause.** The rungs ranked by loss alone, and the lowest losses broke the constraints.

**Fix.** Once a result has had a violation, only evaluations that ended feasible are rivals, and the islands do all the breeding.

**Test.** `tests/host/test_trial.py`, the last.

**Cost.** Nothing is pruned until a result is feasible.
