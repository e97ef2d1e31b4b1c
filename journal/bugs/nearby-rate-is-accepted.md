# 8 Hz passed for 10 Hz, and 0.125 s was exported as 0.12

**Found by** a model that tried inputs from public bug reports.

**How it showed** A network that was trained at 8 Hz predicted a 10 Hz log with no word. `data check` also joined 16 and 20, 25 and 30, and 50 and 60
Hz.

**Cause** The step was the median, rounded to two digits, and rates within a quarter counted as one.

**Fix** Rates must agree within 5.5%, which the two digits in released networks need. A step is rounded only if that moves it by under 0.3%. A clock
with too few digits (0.1, 0.1, 0.1, 0.2) gives its mean step if the sums over 120 rows are even. A part of a log in which 64 steps in a row are all a
tenth longer, or all shorter, is left out.

**Test** `tests/pitch/test_misreadings.py`: the three tests of rates.

**Cost** 24 and 25 Hz still count as one. A run of an earlier release on such logs is refused, with the cause.

**Tried and failed** The plain mean step: one real Garmin log skips ticks in bursts and has a mean of 1.09 s, so it would have been left out.
