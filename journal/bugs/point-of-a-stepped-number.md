# A point gave a number with a step the wrong type

**Found by** a model that tested the Python library and joining.

**How it showed.** A `Float` got the integer 1.

**Cause.** `Stepped` did not convert.

**Fix.** It does.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** None.
