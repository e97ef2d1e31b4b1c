# An option of another type, or an empty one, was no change

**Found by** a model that tested the Python library and joining.

**How it showed.** 1 was edited to 1.0, and kept the scores of 1. An added `()` was never tried.

**Cause.** The space's description is JSON, and has no entry for a container.

**Fix.** The types of all parts are compared, from the outline that every folder has. `start_from` keeps no score of a value whose type has changed. Adding types to the description would have renamed every folder.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** Going from `Int` to `Float` loses the scores; the best are evaluated again.
