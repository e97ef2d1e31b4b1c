# A lucky score was returned if the search ended before its check

**Found by** a model that listed the known limits.

**How it showed.** A function that was noisy only near its best was not refused.

**Cause.** The call did not wait for the peers' check.

**Fix.** The launcher scores the best once more itself.

**Test.** `tests/optimize/test_last_checks.py`.

**Cost.** One evaluation for each call that searches.
