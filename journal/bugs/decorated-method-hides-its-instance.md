# A decorated method hid its instance

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** `Trainer(penalty=5).loss` resumed the search of `Trainer(penalty=0).loss`.

**Cause.** A bound method shows its function's `__wrapped__`, and was hashed by that alone.

**Fix.** It is hashed by its function and its instance.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
