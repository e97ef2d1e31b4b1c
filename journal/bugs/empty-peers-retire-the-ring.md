# Empty peers said that there was no best, and retired the real members

**Found by** a model that traced the failing random scenarios.

**How it showed.** With no disk lost, four empty peers of a roster of seven retired the three real members. The run never finished, and said "healthy".

**Cause.** Every process began with a config made from the run file's roster, so empty disks were a working electorate.

**Fix.** A process without a config answers nothing but other applicants.

**Test.** `test_empty_peers_of_the_roster_neither_answer_nor_begin_again`.

More is in [A run is founded once](../found-once.md).
