# `evoring.NotFound` did not exist

**Found by** a model that tested the public interfaces as a user.

**How it showed.** Catching the documented error raised AttributeError.

**Cause.** It was not exported.

**Fix.** It is.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** None.
