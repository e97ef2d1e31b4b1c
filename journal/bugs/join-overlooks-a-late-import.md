# `join` overlooked a package that one option imports

**Found by** a model that tested the Python library and joining.

**How it showed.** A machine with another version joined, and 13 scores were wrong.

**Cause.** Only the packages that a few trial evaluations had imported were pinned.

**Fix.** So are all that the function's code imports.

**Test.** `tests/optimize/test_shipped_environment.py`.

**Cost.** Joiners need those packages too.
