# After its folder was emptied, a peer's history went into a deleted file

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** About 300 rows of the next 60 s were lost, under "healthy". The spool's folder did not come back either.

**Cause.** Both kept their files open, as [the database had](deleted-database-goes-unnoticed.md).

**Fix.** Before it writes, each looks whether its file still has a name, and begins a new one if not. The history also lists its folder again.

**Test.** `test_the_spool_and_the_history_go_on_in_new_files_once_theirs_are_deleted` in `tests/host/test_stalled_disk.py`.

**Cost.** One `fstat` for each result, and one for each batch of rows.
