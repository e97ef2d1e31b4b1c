# The history of a restored folder counted as lost until its first start

**Found by** a model that tested the operator's tools.

**How it showed.** `history` said that nearly all rows "were lost", though it had written them all.

**Cause.** Rows from before a restore belong to former members. But until the new ring runs, the counts come from the backup, and were taken for those of present members, which have no rows yet.

**Fix.** While the total is the restored one, all of it belongs to former members. This goes by the total and not by the kind of source, so it also covers a backup of such a folder.

**Test.** `tests/ring/test_history_after_a_restore.py`.

**Cost.** Rows that the backup does lack are put down to peers that have left, as they are once the ring runs.
