# Rows after the last GPS time were said to lack the target

**Found by** a model that tested the pitch problem.

**How it showed.** 600 of 1,000 rows were left out, though each had a Pitch and the recorder's time.

**Cause.** All rows after the clock's last value were taken for totals.

**Fix.** Another clock of the same rate stands in. Without one, over 12 such rows are kept as evenly spaced, and fewer are left out. The note says which.

**Test.** `test_another_clock_stands_in_for_one_that_falls_silent` in `tests/pitch/test_guesses.py`.

**Cost.** None.
