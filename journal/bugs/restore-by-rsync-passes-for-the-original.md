# A restore by `rsync` passed for the original

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** Three founders were restored with `rsync -a --inplace`, or with plain `rsync -a` soon after the backup. All said `resumed`, and the best fell from 5 to 2.

**Cause.** The [mark](../lost-disks.md#the-mark) rested on an empty file and on the database's inode. `rsync` skips the first, and the second too if it writes in place or only the log has changed.

**Fix.** The peer overwrites its witness at each commit, so that file's times of writing and of change are equal. A restore sets the first back. A start that finds them over 2 s apart touches the empty file, which changes the mark for good.

**Test.** The case `write_changed_files_in_place` in `tests/ring/test_restores.py`.

**Cost.** One more `stat` at a start.

**Tried and failed.** The same comparison for the database and its log was rejected: a rebuild renames the one, and SQLite sets the other's owner, and both move only the time of change.
