# An edit of a wrapper was no change

**Found by** a model that tested the public interfaces as a user.

**How it showed.** The limit in a decorator object was raised, and the old best came back.

**Cause.** Anything with `__wrapped__` counted by the wrapped function alone.

**Fix.** An object of the user's class counts whole, and a function that a library has made counts by its closure.

**Test.** `tests/optimize/test_doubts.py`, `wrapper` and `library's closure`.

**Cost.** None.
