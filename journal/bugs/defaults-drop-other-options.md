# `defaults` for one option dropped the others' results

**Found by** a model that tested the Python library and joining.

**How it showed.** 171 of 200 results went, with the best.

**Cause.** The key was added to every option, which then fitted no longer.

**Fix.** A default counts only where the space has its key. A key that the space lacks is refused, and the call says how many results it leaves out.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** None.
