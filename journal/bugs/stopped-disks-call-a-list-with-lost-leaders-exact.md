# An export from stopped disks called ranks exact that lacked leaders

**Found by** a model that tested the operator's tools.

**How it showed** Five neighbours of 12 lost their disks and started again on empty ones. The live export had `exact_to` 19 to 33 and a warning. From
the same folders it was 100, with no warning and 5 to 7 leaders missing among those ranks (3 of 3 runs).

**Cause** The read of disks took `exact_to` from the floor and the number of folders. The index of leaders that every peer now saves had already cured
the case above. Three signs that a live ring heeds were still passed over: a best in the register that no disk holds, fewer leaders than the floor
vouches for, and a database that has never heard from the ring, which counted as a disk that was read.

**Fix** `results/collect.py` gathers what the disks list into one board, and judges it by the rule of `peer/archive/poll.py`. An export says how many
listed entries it lacks, and the best of them.

**Test** `tests/results/test_incomplete.py`: `test_a_leader_that_no_disk_holds_is_missed` (its `best` and `floor` cases fail without the fix) and
`test_disks_that_never_heard_of_the_run_do_not_count_as_read`.

**Cost** Each database is opened up to twice more.
