# `plot` drew no prediction for a search that minimizes, and nothing for a fitness near 1e308

**Found by** a model that tested the fix for searches that minimize.

**How it showed.** It said that the problem was not the run's, or exited 2 with Matplotlib's message.

**Cause.** It compared the identity without giving the problem its settings. Matplotlib's margins overflow at that size.

**Fix.** It calls `use_settings`, as every other caller does through `load`. Huge scores are scaled down, as the label says.

**Test.** `test_the_plot_of_a_search_that_minimizes_has_its_prediction` in `tests/pitch/test_direction.py`, and `test_the_largest_scores_can_be_drawn` in `tests/pitch/test_guesses.py`.

**Cost.** None.
