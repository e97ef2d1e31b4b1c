# An interrupted call hid the gathered result

**Found by** a model that tested `minimize`.

**How it showed.** `load` lacked 260 of 800 results after a call that evaluated nothing.

**Cause.** The launcher marked the gathered result as old before any peer started, and readers then used only the disks.

**Fix.** Starting peers marks nothing, and an old gathered result is read together with the disks. So is the copy of a backup while its restore is under way.

**Test.** `tests/results/test_gathered.py`.

**Cost.** None.
