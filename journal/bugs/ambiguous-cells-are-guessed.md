# A day before a time, and points before three digits, were guessed in silence

**Found by** an earlier fix, as its limit.

**How it showed.** `05:11:55:00` was read as a time with hundredths. In a log of decimal commas, a column of cells such as 1.512 was read as thousands.

**Cause.** Each text has two meanings.

**Fix.** Such a clock is refused if its last number counts to 60. A new search is refused if such a column is a channel. A cell such as 1.234,5, or two whole numbers in the hundreds, in any log settle it for thousands. A flight that an earlier run has used is read as it was, and `predict` lets the training flights' mean decide. `3,799` among decimal points is thousands, with a note, since it is points that a writer leaves in a column of text.

At first the column was still read as thousands, with a note. That multiplied it by 1,000 by default, and a single 0 or -999 in the column took the note away. Then it was left unread, log by log and for either mark. A model that tested that had an export refuse its own training log, and a fork fail two thirds of its results.

**Test.** `test_a_time_that_may_begin_with_a_day_is_refused` in `tests/pitch/test_guesses.py`, and the three tests after it.

**Cost.** A time code of 60 frames a second needs the options `time` and `step_s`. A spreadsheet's altitude that stays above 1.000 must be saved without the mark for thousands.
