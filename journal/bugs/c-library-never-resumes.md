# A function with a `ctypes` library never resumed

**Found by** a model that tested the public interfaces as a user.

**How it showed.** Each start began a new search.

**Cause.** The library's address was hashed.

**Fix.** It counts by its name, and by its file if the name is a path.

**Test.** `tests/optimize/test_doubts.py`.

**Cost.** None.
