# A column named I or °C refused its log

**Found by** a model that tested the pitch problem.

**How it showed.** The log was said to hold interleaved sensors, and no option helped.

**Cause.** ArduPilot numbers its sensors in columns named I and C, and the name alone decided.

**Fix.** Such a column must also take regular turns.

**Test.** `test_other_columns_cost_no_row` in `tests/pitch/test_guesses.py`.

**Cost.** None.
