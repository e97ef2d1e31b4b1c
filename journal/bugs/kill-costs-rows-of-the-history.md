# A kill cost the last rows of the history

**Found by** a model that tested the readers of killed folders.

**How it showed.** After three kills of one real peer, 51 of its 191 evaluations had no row.

**Cause.** Rows waited in memory for up to 3 s, though a commit had counted them. Results that a resume took from the spool got no row at all, and the spool lacked the structures of losers and failures.

**Fix.** Rows are handed to the disk's thread before each commit. A spooled outcome names its structure and parents. `host/history/unsaved.py` makes the lacking rows, for a resume and for the readers of a stopped folder alike.

**Test.** `test_kills_cost_no_row_and_double_none` in `tests/ring/test_history_by_session.py`, `tests/host/test_history_from_the_spool.py` and `tests/results/test_killed_folders.py`.

**Cost.** Each outcome is encoded twice; that was not measured. A commit does not wait for the rows' write, so a kill in between can still cost rows, which the history reports. A submit that began after the last commit gets the purpose `search`.
