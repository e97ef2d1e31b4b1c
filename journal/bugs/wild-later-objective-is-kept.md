# A wild later objective was kept until the next check

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** After the second objective had dropped from 99 to 0 with no file changed, the search went on.

**Cause.** Only a wild record of the first objective waited for a check.

**Fix.** Each later objective has margins of its own.

**Test.** `tests/optimize/test_last_checks.py`.

**Cost.** Two evaluations for each such record.
