# A variable that was read from a copy was not compared

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** `os.environ.copy()["PENALTY"]` changed, and scores mixed.

**Cause.** Evaluators see only direct reads.

**Fix.** If the code reaches the environment, a change in any variable that its strings name raises a doubt.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** A name that is computed, and read from a copy, is still missed.
