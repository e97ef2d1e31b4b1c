# A class from `make_dataclass` was hashed only by its name

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** An edited default mixed scores on Python 3.11.

**Cause.** Its module is `types`, so it passed for a library's.

**Fix.** A class that `types` or `abc` does not have under its name is the user's.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
