# After a logout, `minimize` read its log from the middle

**Found by** a model that tested the system's surroundings.

**How it showed.** logind removes a user's folders in `/dev/shm` at the last logout. A sound point then failed, and the thread that saves the files' stamps ended.

**Cause.** The log was begun anew, but each reader kept its offset.

**Fix.** A reader starts again when the log's inode changes.

**Test.** `tests/host/test_long_logs.py`.

**Cost.** One `fstat` for each read. Entries that nobody had read before the removal are gone.
