# A day before a time, and points before three digits, were guessed in silence

**Found by** an earlier fix, as its limit.

**How it showed.** `05:11:55:00` was read as a time with hundredths. In a log of decimal commas, a column of cells such as 1.512 was read as thousands.

**Cause.** Each text has two meanings.

**Fix.** Such a clock is refused if its last number counts to 60. Such a column is named, and is still read as thousands, since a spreadsheet writes every altitude so.

**Test.** `test_a_time_that_may_begin_with_a_day_is_refused` in `tests/pitch/test_guesses.py`, and the test after it.

**Cost.** A time code of 60 frames a second needs the options `time` and `step_s`.
