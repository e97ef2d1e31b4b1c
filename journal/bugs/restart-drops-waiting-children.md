# An orderly restart dropped waiting children, so a space ran out early

**Found by** a model that tested restarts and the finish.

**How it showed.** After a rolling restart under a budget, a grid of 400 points "ran out" with 9 to 16 never evaluated.

**Cause.** A restarted peer claimed all its saved children while its quota was one. It deleted the rest though they were granted, and they then counted as known.

**Fix.** A child that is granted stays in the state until it has a result, and waits there for a share.

**Test.** `tests/peer/test_true_reasons.py`, which was written after the fix.

**Cost.** None.
