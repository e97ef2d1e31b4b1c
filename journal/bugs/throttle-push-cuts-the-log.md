# A push of the throttle was taken for a change of columns

**Found by** a model that tested the pitch problem.

**How it showed.** A real flight with one decimal lost its last 403 rows.

**Cause.** Two engine values landed on the old values of two others, the same number of columns away.

**Fix.** A shift must also move the columns between, and like steps of like sensors are none. A suspected shift refuses the log, and no longer cuts it.

**Test.** `test_other_columns_cost_no_row` in `tests/pitch/test_guesses.py`, and `tests/pitch/test_shifts.py`.

**Cost.** A log whose columns do change must be split by hand.
