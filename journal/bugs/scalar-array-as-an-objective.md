# An array of no dimensions was refused as an objective

**Found by** a model that tested the public interfaces as a user.

**How it showed.** Every evaluation failed.

**Cause.** Only the single fitness was converted.

**Fix.** Every figure is.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** None.
