# `predict` took 10 ms for 10 s, and 24 Hz for 25 Hz

**Found by** a model that tested the pitch problem.

**How it showed.** A network for rows 10 s apart predicted a log of 100 rows a second, with no word.

**Cause.** Allowances for old networks, which hold their step as written and to two digits, applied to all.

**Fix.** They apply only to runs from before 0.4.0. A step as written counts only for a clock that 0.2.0 could have read, and is named as an assumption. Other rates must agree within 3%.

**Test.** `test_milliseconds_do_not_pass_for_seconds` in `tests/pitch/test_guesses.py`, and the test after it.

**Cost.** A new run leaves out, and names, a log whose rate is 3% to 5.5% from that of most.
