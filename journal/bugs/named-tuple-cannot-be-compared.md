# On Python 3.14, a function that used a `NamedTuple` could not be compared

**Found by** the tests, on conda-forge's Python 3.14.

**How it showed.** The fingerprint listed the fields of the class as unreadable, so `minimize` could not tell that the function was unchanged. A dataclass with a field whose type is defined later brought every global of its module into the hash.

**Cause.** Annotations are evaluated late there. A `NamedTuple` keeps a cell with its class body for that, and a `ForwardRef` keeps the globals.

**Fix.** The cell is skipped, since the members are hashed already. A `ForwardRef` counts by its text, as a quoted annotation does.

**Test.** `tests/optimize/test_states.py`, the first and the last. They fail only on 3.14.

**Cost.** None.
