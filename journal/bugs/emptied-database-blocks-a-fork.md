# An old database of length 0 blocked a fork

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** `run --from` ended in a traceback. Under `peer --from` the run waited for an operator to give the folder up.

**Cause.** Every `OperationalError` was taken for a fault that may pass, "no such table" too. The count of the old results did not expect one.

**Fix.** The import sorts SQLite's errors as a peer does, so the folder is damaged and its copies are imported. The count leaves out a folder that cannot be read for now.

**Test.** `test_the_copies_make_up_for_an_old_database_of_length_0` in `tests/ring/test_troubled_forks.py`.

**Cost.** None.
