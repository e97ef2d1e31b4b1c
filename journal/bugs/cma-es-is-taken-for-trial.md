# A slow function was not checked again

**Found by** a model that tested the public interfaces as a user.

**How it showed.** The old best came back after unseen data had changed.

**Cause.** CMA-ES made the folder that is the sign of `trial()`.

**Fix.** Under `minimize`, its files lie beside that folder.

**Test.** `tests/optimize/test_last_checks.py`.

**Cost.** CMA-ES starts afresh once in an older folder.
