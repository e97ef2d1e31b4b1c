# Points were skipped after the first machine was drained

**Found by** a model that tested the Python library and joining.

**How it showed.** The first 4 of 8 points were never evaluated.

**Cause.** A peer's share went by its id, and one that joins again has another.

**Fix.** It goes by the peer's number in the folder, among those that the batch names.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** None.
