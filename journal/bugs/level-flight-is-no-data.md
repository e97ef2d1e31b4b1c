# Level flight was taken for missing data

**Found by** a model that tested the pitch problem.

**How it showed.** With Roll in whole degrees, a real flight lost 2,134 of 4,978 rows.

**Cause.** An attitude that stood at 0 for long was made missing, however it got there.

**Fix.** [No row is left out on that guess](../guesses-about-logs.md). A standstill is kept and named, also one that lasts to the end. A target that wavers on both sides of one is refused.

**Test.** `test_level_flight_in_whole_degrees_is_read` in `tests/pitch/test_guesses.py`.

**Cost.** A true dropout to 0 with no leap must be emptied by hand. One of three rows or more is named if the attitude wavers on both sides and stands nowhere nearby for as long (`test_a_short_dropout_to_zero_is_named` in `tests/pitch/test_unstated.py`). Without the demand that it wavers, 17 real logs got 35 such notes once they were rounded to tenths and to whole degrees. One or two rows of 0 among values near 0 are what a sound sensor writes there, so no rule can find them.
