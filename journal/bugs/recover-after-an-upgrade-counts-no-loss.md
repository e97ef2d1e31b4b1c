# After an upgrade, `recover` said that nothing would be lost

**Found by** a model that tested the operator's tools.

**How it showed.** Three neighbours of a ring of 0.3.0 did not come back from the upgrade. `recover` said that no entry would be lost with them, and 9 of 70 were.

**Cause.** The catalogue is built from the disks that start, and passed for whole after the first census.

**Fix.** A member whose last row is from before the catalogue is named as uncounted, if all holders of one of its segments are such.

**Test.** `tests/peer/test_uncounted_losses.py`.

**Cost.** None.
