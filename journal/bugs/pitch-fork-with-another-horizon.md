# A pitch fork with another horizon spent its budget on failures

**Found by** a model that tested forks.

**How it showed.** Every old result failed twice, and the run ended with no fitness.

**Cause.** `rescore` refused a network for another target or horizon.

**Fix.** It trains that structure anew, with no parent. Seeds get the same.

**Test.** `tests/pitch/test_another_horizon.py`.

**Cost.** One training for each old result. A structure whose inputs lack a new target still fails.
