# `reevaluate` ran the code from before an update

**Found by** a model that tested the operator's tools.

**How it showed.** The true best, of 20.1, got a mean of 0.10 and the last place.

**Cause.** It used the snapshot that the run file names.

**Fix.** `reevaluate` takes the latest snapshot. The first attempt did so in `_pool`, which was wrong: `update` checks its unpublished snapshot through that function, and would have checked the old code.

**Test.** `tests/host/test_updated_code.py`.

**Cost.** None.
