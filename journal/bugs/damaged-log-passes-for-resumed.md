# One flipped bit in the write-ahead log passed for `resumed`

**Found by** a model that tested restarts and the finish.

**How it showed.** A ring of one was killed, and one bit near the start of `peer.db-wal` was flipped. It said `resumed`, without 60 of about 90 results that were over 15 s old.

**Cause.** SQLite drops a log from its first bad checksum on, and reports nothing. That took the state back to the process before, and the spool's job numbers meant nothing to that state.

**Fix.** The [note beside the database](../witness.md) names the last process and its number of evaluations. A state that does not cover it is reported as `recovered`. The same holds for a log that was deleted, and for an old `peer.db` put into a current folder.

**Test.** `test_a_database_that_silently_lacks_work_does_not_pass_for_resumed` in `tests/ring/test_unsaved.py`.

**Cost.** That of the note.
