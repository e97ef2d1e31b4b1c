# A full disk and then a crash passed for `resumed`

**Found by** a model that tested the documented limits. A random scenario had shown the same with a power cut.

**How it showed.** A ring's one disk filled just after the start, and the peers were killed 40 s later. They said `resumed`, from a state that was 41 s old and lacked 21 to 23 of about 24 members.

**Cause.** The only traces of unsaved work were the other peers' memories and the spool. The first go down with the ring. The second needs room, and is never synced.

**Fix.** After each commit, failed or not, a peer overwrites a note of 128 bytes beside its database with the number of evaluations that it has made. That needs no room. A note of unsaved work is synced at once, and others every 5 s. If the overwrite fails too, the file is cut to nothing. A start says `resumed` only if its state covers the note, and an empty or damaged note is covered by nothing. [The witness](../witness.md) has the options, and the case that remains.

**Test.** `test_a_database_that_silently_lacks_work_does_not_pass_for_resumed` in `tests/ring/test_unsaved.py`, and with a power cut, `tests/peer/test_full_disks.py`.

**Cost.** One small write a second and one sync every 5 s, on the disk's thread.
