# Linked objects crashed `minimize`

**Found by** a model that tested the Python library and joining.

**How it showed.** 400 objects that referred to their neighbours raised RecursionError, even with a `version`.

**Cause.** The hasher recursed.

**Fix.** It keeps its own stack, and does not run if there is a version.

**Test.** `tests/optimize/test_doubts.py`.

**Cost.** None.
