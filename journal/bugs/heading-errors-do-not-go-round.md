# A network's error on a heading did not go round the circle

**Found by** a model that tested the pitch problem.

**How it showed.** An export said test_mse 7,681, where the errors of `predict` gave 5,100.

**Cause.** Scoring wrapped the true change, and not its difference from the predicted one.

**Fix.** It wraps the difference. A run of 0.4.0 keeps its fitness, so that its scores stay comparable, but its export's test figures are right, and a fork scores it again. Training still fits the wrapped change.

**Test.** `test_a_network_that_is_a_whole_turn_off_is_not_charged_for_it` in `tests/pitch/test_guesses.py`.

**Cost.** None.
