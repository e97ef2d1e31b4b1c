# One read error made a restore drop entries

**Found by** a model that tested the durability of files.

**How it showed.** One `open` failed while `restore` copied a backup that it had just checked. It exited 0 without 1 of 200 entries, or 839 of 2,507 rows.

**Cause.** The backup's readers took any error for damage, and the restore judged the source, not its own copy.

**Fix.** The readers raise, and the copy is compared with the seal before it is committed. No new search begins in the folder of a failed restore, or in a backup. A backup's sweep deletes only names that evoring gives.

**Test.** `tests/results/test_whole_copies.py` fails each opening and listing in turn.

**Cost.** None.
