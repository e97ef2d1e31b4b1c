# A disk that 0.3.0 had given up undid later changes

**Found by** a model that tested upgrades.

**How it showed.** After a `recover` under 0.3.0 and an upgrade, a folder that had been given up was started. Later changes of settings were gone, and the ring had no majority.

**Cause.** That `recover` began no [generation](../generations.md), so the dead disk's later epoch won.

**Fix.** In one line of configs a retired id never returns, so a later config that has one proves a fork. The ring drops that config's messages, and decides a new generation by an ordinary quorum. The usual rules then bring the disk over. Beginning a generation at the migration was considered: it would miss rings that 0.4.0 has migrated, and disks that start at the same moment.

**Test.** `test_after_a_recover_that_began_no_generation` in `tests/peer/test_late_disks.py`. The expected failure that it replaces disabled every new generation; this one disables only that of `recover`.

**Cost.** Two more epochs. The proof is lacking if the dead side had itself replaced every member that the `recover` gave up.
