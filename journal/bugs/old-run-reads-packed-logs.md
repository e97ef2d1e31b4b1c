# A run of 0.3.0 was refused if its pattern matched a `.csv.gz`

**Found by** a model that tested the pitch problem.

**How it showed.** Every peer exited, as the logs differed from the run's.

**Cause.** 0.4.0 unpacked the file, whatever rules the run had begun with.

**Fix.** `reader = 1` leaves it out again. The rules that changed since 0.4.0 are [kept from its runs](../guesses-about-logs.md) in the same way.

**Test.** `test_a_run_of_0_4_0_keeps_its_rows_and_a_new_run_has_all` in `tests/pitch/test_guesses.py`, and the test before it.

**Cost.** None.
