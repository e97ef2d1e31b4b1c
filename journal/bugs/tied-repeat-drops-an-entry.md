# A tied result took an entry's row before its weights had come

**Found by** a model that tested the copies of weights.

**How it showed.** A structure was submitted again, and tied in its first objective. All three holders dropped the entry.

**Cause.** The row was replaced by the order of score and traits, but the weights were fetched by the order of score alone.

**Fix.** `ArchiveStore.obtain` uses `Label.outdoes`, as the row does.

**Test.** `tests/peer/test_tied_results.py`.

**Cost.** None. [Other places](two-results-had-two-orders.md) compared the score alone too.
