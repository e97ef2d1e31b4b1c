# Data behind a native handle was taken for unchanged

**Found by** a model that tested the Python library and joining.

**How it showed.** After data in an `xgboost.DMatrix` was mended, 51 of 300 scores were stale.

**Cause.** What could not be pickled counted by its type, as a lock does.

**Fix.** It is a doubt; see [three answers](../same-different-unsure.md).

**Test.** `tests/optimize/test_doubts.py`, the last two.

**Cost.** Each resume evaluates everything again, or needs a voucher.
