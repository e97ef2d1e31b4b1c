# `history()` read another search after `chdir`, and rounded large integers

**Found by** a model that tested calls of `minimize`.

**How it showed.** A script searched in one folder after another, and each result's `history()` was the last search's. A 64-bit metric was rounded if any row lacked it.

**Cause.** The result's folder was relative, and pandas makes floats of a column with a gap.

**Fix.** A result remembers where its folder counts from, and a column with such an integer keeps its objects.

**Test.** `tests/optimize/test_nothing_mixed_up.py`.

**Cost.** None.
