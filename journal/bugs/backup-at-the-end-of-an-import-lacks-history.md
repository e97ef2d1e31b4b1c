# A backup that overlapped the end of an import lacked most of the history

**Found by** a model that tested the operator's tools.

**How it showed.** A backup to a slow disk began while a restored ring was importing. It exited with 0, and lacked 3,028 of the ring's 5,000 rows.

**Cause.** It listed the history first, and learnt only from later inventories whether the import had ended.

**Fix.** The round in which a backup learns that the import has ended is followed by a new listing and new inventories.

**Test.** `tests/results/test_history_of_backups.py`.

**Cost.** One more round for such a backup.
