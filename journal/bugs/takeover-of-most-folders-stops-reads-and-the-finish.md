# A launcher's own copies counted as lost disks

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** After most folders had been taken over from dead machines, `best` gave 503 and the run could not finish until `recover`, though nothing was lost.

**Cause.** A takeover copies the folder, and the new [mark](../lost-disks.md#the-mark) made it a backup. The fix for restored backups caused this.

**Fix.** The launcher knows that its copy is up to date, and notes in it which mark its own stands for. A copy of that folder has yet another, to which the note does not apply.

**Test.** `test_a_takeover_keeps_the_mark_and_a_backup_of_its_folder_does_not` in `tests/launch/test_takeover.py`.

**Cost.** One small file in such a folder.
