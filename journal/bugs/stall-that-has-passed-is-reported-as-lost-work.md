# A stall that had passed was reported as lost work

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** A disk was frozen until after the finish. 15 s after the thaw the peer exited 0, and its next start said `recovered`.

**Cause.** The mark of a [stalled spool](stalled-disk-stops-the-evaluator.md) was removed only by a later result.

**Fix.** The spool's thread also removes it once it has been idle for 5 s, by when the peer has committed.

**Test.** `test_the_mark_of_a_stall_goes_once_the_disk_has_worked_for_a_while` in `tests/host/test_stalled_disk.py`.

**Cost.** An idle worker wakes every 5 s. An exit within 5 s of the thaw still gives `recovered`.
