# Prose was taken for a formula

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** The docstring "Takes ~2 s from a cold start" made a global `start` count, so every call began anew.

**Cause.** Any string with a tilde was a formula.

**Fix.** One with two words in a row, outside brackets and quotes, is none.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
