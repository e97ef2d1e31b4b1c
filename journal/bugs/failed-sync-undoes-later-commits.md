# A failed sync undid later commits that were synced

**Found by** a model that read the code for faults.

**How it showed.** A device refused writes for 4 s. The ring was stopped, the device mended, and the ring started again without a reboot. Three holders acknowledged a submit. After a power cut 5 s later the entry was gone, and the best fell from 7.5 to under 2.

**Cause.** Linux marks the pages of a failed sync as clean. So the failed commit was whole in the cache of `peer.db-wal`, and a hole on the device. The next process took it for committed, and chained its own commits to it. Recovery after the power cut stopped at the hole.

**Fix.** A connection writes nothing until it has written the log that it found into the database, synced that, and cut the log to nothing. It does the same after a sync of its own has failed.

**Test.** `test_no_commit_is_chained_to_a_log_that_may_be_only_in_the_cache` in `tests/host/test_trusted_database.py`.

**Cost.** After a crash, the first write waits for a checkpoint of up to 16 MB. That checkpoint [needs no room](log-cannot-be-written-back.md).

**Tried and failed.** Dropping the log from the cache with `posix_fadvise` was rejected: it is only advice, and some file systems ignore it. Rebuilding the database after each failed sync was rejected, because the next process cannot know that one failed.
