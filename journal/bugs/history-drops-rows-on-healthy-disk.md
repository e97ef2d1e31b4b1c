# The history dropped half its rows on a healthy disk, and blamed the disk

**Found by** a model that tested the clients, and one that read the code for faults.

**How it showed.** With structures of 30 KB and 160 evaluations a second on one peer, the history had 1,527 of 3,000 rows.

**Cause.** Rows were written every 2 s, and those past 4 MB were dropped without waking the writer.

**Fix.** The writer is woken at 1 MB. Past 4 MB it stores segments without compressing them, as gzip is what makes it slower than the disk. Rows are dropped only past 32 MB. A segment is now synced when it is closed, and a table of failures whenever it is written. The same run then had all 3,000 rows.

**Test.** `tests/host/test_history_backlog.py`.

**Cost.** Up to 32 MB of memory while a disk is full or hangs, where it was 4. While evaluations fail, one more sync every 2 s, on the history's thread.

**Tried and failed.** Making the search wait for the writer was rejected: a hung disk must not stop evaluations.
