# `status` said that no copy was missing while leaders had two

**Found by** a model that tested the fixes for disks and restores.

**How it showed.** With one disk of three full, the top 100 had 2 copies, and `status` said "3 of each archive entry; none is missing".

**Cause.** Any earlier confirmation of a segment counted as a copy. That was true while [new entries came only with all their copies](one-full-disk-of-three-never-finishes.md).

**Fix.** A holder that refuses a segment does not count until it has taken it.

**Test.** `test_leaders_that_a_full_disk_has_refused_count_as_missing_copies` in `tests/peer/test_full_disks.py`.

**Cost.** The count is of whole segments, so it includes older entries that the full disk still has.
