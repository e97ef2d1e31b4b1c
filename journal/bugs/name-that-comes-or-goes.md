# A new method or setting was no change

**Found by** a model that tested the Python library and joining.

**How it showed.** A method was added to a subclass of an ABC, and 38 of 300 scores were stale. Code reached by a name that no string hinted at had the same effect.

**Cause.** Only names that both calls had were compared, and the names that `getattr` could mean were guessed.

**Fix.** Names are compared in both directions, and a module that code looks into is hashed whole; see [three answers](../same-different-unsure.md). So are the names of arguments, and globals that a query names with `@`.

**Test.** `tests/optimize/test_doubts.py`.

**Cost.** An unrelated edit in such a module is a doubt.
