# An edit of a module with cached numba functions held the run

**Found by** a model that looked for more of a kind that a tester of the real folder had found.

**How it showed.** The resumed run could not load its problem, since it "reads model.py".

**Cause.** numba hashes the real file to stamp its cache, and that counted as a read of data.

**Fix.** That read counts like a traceback's. Each snapshot has a cache of its own, so the stamp decides nothing.

**Test.** `tests/host/test_numba.py`.

**Cost.** None.
