# After `restore --partial`, a gap in the history made every backup incomplete

**Found by** a model that tested the operator's tools.

**How it showed.** A backup with one bad byte in its history was restored with `--partial`. Every later backup of that run exited with 1.

**Cause.** A listing gives the number of a segment's last row, and the backup compared that with the rows that it had copied.

**Fix.** If every copy of such a segment can be read, and none is damaged, the backup owes only the rows that they have. A copy that is damaged, silent or cut short still makes it incomplete.

**Test.** `tests/results/test_history_of_backups.py`.

**Cost.** Each backup fetches a segment with a gap again, twice.
