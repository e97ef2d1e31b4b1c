# A further backup stopped a ring that `recover` had brought back

**Found by** a model that tested [the restore of former members](backup-of-a-ring-with-leave-on-exit-cannot-be-restored.md).

**How it showed.** A ring with `--leave-on-exit` was backed up machine by machine, and lost. The first backup was restored and recovered, and machines were added. When the other backups were launched, every member became an applicant, and 20 of 20 new entries gave 503. After a second `recover` an answered change of the stop rules was gone. In the simulator the disks of ordinary members did the same, so the fault is older than that restore.

**Cause.** Of two configs the later epoch wins. `recover` made the next epoch after the one that its disk knew, 9, and a newer backup knew 15, whose members were all gone.

**First fix.** If none of the peers that remain has caught up since its start, their disks may be of any age, and `recover` skips 100,000 epochs. All that compares epochs stays as it is. The config counts the skips, so that it can still find its ancestors, and so does the checker.

**Test.** `tests/peer/test_late_disks.py`. The finder's script passes.

**Cost.** `status` shows epochs such as 100009. Such a `recover` also wins if it was a mistake: when the sides meet, the majority's changes of rules and settings since are dropped, however many they were. If most of the recovered side is gone by then, the ring needs another `recover`.

**Tried and failed.** Skipping at every `recover` failed 11 tests of `test_losing_side.py` and `test_losing_verdicts.py`, and rightly: a few members that were only cut off then overruled a majority that had gone on working. Considered and rejected: a skip by the wall clock, since one wrong clock would win for good.

## What the skip left

Two cases kept the old order.

- `recover` is asked at a member that has run all along, but was cut off while the others made changes. By its config alone, a disk of theirs that returns cannot be told from a majority that is alive. Restarting the peers that are left before the `recover` avoids it.
- One backup is from before an earlier restore, and another from after it. Each history has then skipped once. Restoring the newest backup first avoids it.

Despite the skip, a `stop` that only the late disk knew of ended the recovered run.

**Fix.** [Generations](../generations.md) have replaced the skip. A working ring decides an epoch above a foreign config that has no majority, and no member follows that config. `tests/peer/test_late_disks.py` has all three cases.
