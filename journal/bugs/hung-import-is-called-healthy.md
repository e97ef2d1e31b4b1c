# `status` called a ring healthy while its import hung

**Found by** a model that traced [a hung evaluator](overlapping-requests-hang-an-evaluator.md).

**How it showed.** In a simulated fork whose stop rule was met, no evaluator answered. `status` only advised waiting.

**Cause.** An import excused any lack of work.

**Fix.** Nothing excuses an evaluator that is overdue. An import that hangs elsewhere still goes unreported, since reading a large folder makes no evaluations either.

**Test.** `tests/peer/test_no_progress.py`.

**Cost.** None.
