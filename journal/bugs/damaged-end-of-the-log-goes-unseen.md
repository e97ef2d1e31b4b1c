# Damage to the very end of the write-ahead log went unseen

**Found by** the model that [made a lost log count as a lost disk](best-falls-when-most-logs-are-lost.md).

**How it showed.** With the log's last byte cut off after a kill, the last commit was gone, and the database passed for whole. That commit may have been a vote for the best.

**Cause.** The witness named only commits of the peer's own work, which come every 2 s or so.

**Fix.** Every commit that changes something has a number, which is written behind the witness's note before the commit is answered. A database with a lower number gets a new mark, as a copy has, so its peer catches up before it counts.

Syncing the number was rejected, since each commit would take two syncs.

**Test.** `tests/host/test_end_of_the_log.py`.

**Cost.** A page and an unsynced write for each commit. The number is synced with the note, about every 5 s. So damage to the commits of those last seconds still goes unseen if the machine has also lost power.
