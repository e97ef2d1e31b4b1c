# A commit did not wait for its rows of the history

**Found by** a model that listed the promises, by reading.

**How it showed.** The manual said that a kill just after a commit could cost that commit's rows.

**Cause.** The rows were [handed to the history's thread](kill-costs-rows-of-the-history.md) before the commit, and the two then raced. A restart makes rows again only for results that no commit has counted.

**Fix.** A commit that counts new rows first waits for that thread, for up to 0.5 s.

**Test.** `test_a_commit_waits_for_its_rows_of_the_history` in `tests/peer/test_repair_deadline.py`, and `test_a_commit_can_wait_until_its_rows_are_in_the_file` in `tests/host/test_history_durability.py`.

**Cost.** Such a commit begins later by one write, and by the history's sync if that is due. While the history's disk stalls for longer, the commit goes ahead, since the islands matter more. A kill can then still cost rows, which is reported.
