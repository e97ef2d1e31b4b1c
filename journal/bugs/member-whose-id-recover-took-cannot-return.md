# The member whose id `recover` took could not return

**Found by** a model that tested [the restore of former members](backup-of-a-ring-with-leave-on-exit-cannot-be-restored.md).

**How it showed.** After a `recover` at a drained machine, one of the old members came back with its disk. It handed over its work and exited for good: "another process runs as peer 0". 7 of 7 runs.

**Cause.** The peer that stands in takes a real member's id and grant, so the two looked like one peer that was started twice. Only the stand-in knew better, and only until it restarted.

**Fix.** The stand-in keeps that fact on its disk, and shows it in its row. If either of two processes with one id stands in, the one that would have exited joins as a newcomer.

**Test.** `tests/peer/test_late_disks.py`, with and without a restart of the stand-in.

**Cost.** One byte in each row of the member table.

**Tried and failed.** Considered and rejected: a fresh id or grant for the stand-in, in the recovered config. The only voter would have to become another node in the middle of the change that it is deciding.
