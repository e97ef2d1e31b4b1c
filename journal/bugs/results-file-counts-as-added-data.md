# A file of results counted as added data

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** A noisy function read `fold*.csv`. The script saved `results.csv`, and its next call was refused.

**Cause.** Added files were judged by their folder and suffix alone.

**Fix.** Evaluators note the pattern of each `glob`. Any other listing counts as one of all names.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
