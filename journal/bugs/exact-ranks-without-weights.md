# `top` called ranks exact whose weights were not kept

**Found by** a model that listed the known limits.

**How it showed.** After a narrow `start_from`, ranks below the fifth were exact and had no weights.

**Cause.** Nothing told the index.

**Fix.** The exact ranks end at the first such result, as they do in a fork.

**Test.** `tests/optimize/test_exact_ranks.py`.

**Cost.** None.
