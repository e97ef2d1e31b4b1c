# A backup passed for whole without a history, if the ring fell silent meanwhile

**Found by** a model that read the backup's code.

**How it showed.** With a mock of a ring that answered only the first round, the backup had no history and named no lack.

**Cause.** A peer's first inventory counted for good, but its silence about the history counted only if it gave another inventory.

**Fix.** The backup is incomplete if as many such members as an entry has copies, or most members, listed no history. The same holds for members that are down from the start.

**Test.** The last test of `tests/results/test_history_of_backups.py`.

**Cost.** Such a backup tries until its patience ends, and exits with 1.
