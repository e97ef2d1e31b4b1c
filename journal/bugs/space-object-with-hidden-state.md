# An object of the space kept state that no pickle holds

**Found by** a model that listed the known limits.

**How it showed.** A generator in the space gave each evaluation another number.

**Cause.** What could not be pickled was described by its address, and so never changed.

**Fix.** It counts as changed, unless it is a lock, a log or the like.

**Test.** `tests/optimize/test_objects_in_a_space.py`, the last.

**Cost.** A new worker for each evaluation that gets such an object.
