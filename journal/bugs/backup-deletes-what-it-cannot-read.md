# One failed `open` made `backup` delete its only copy

**Found by** a model that tested power cuts and read errors.

**How it showed.** A repeated backup called an intact file damaged, deleted it and exited 0. That lost 875 rows which the ring had rotated out.

**Cause.** `Backup.damaged` took every `OSError` for damage.

**Fix.** Only absence or a wrong hash is damage. Any other error ends the command before it writes a seal, and names the file and the remedy.

**Test.** `tests/stored/test_unreadable_backup.py`.

**Cost.** A file that stays unreadable must be moved away before `backup` or `restore --partial` goes on.
