# A ring needs `recover` if most founders crash just as it starts

**Found by** the outside check's scenario `crash-during-start`, on a busy machine. It is open.

**How it showed.** Three of five founders were killed after they had been counted, but before they had synced the first config. They came back within a second. The ring refused reads and did not finish, and advised `recover`, which works in simulation.

**Cause.** A founder votes at once only in the process that applied. A later process finds a disk without a config, which looks just like a wiped one.

**Tried and failed.** In ac3de6cd, a founder synced its application first, and trusted a disk that had only that. The test passed. But three of five disks that were put back to snapshots from before the start then voted within 3 s, where they now wait for `recover`. The best could fall unnoticed, so that was undone. A safe fix needs a second phase of the start, in which a majority syncs the config before anybody works.

**Test.** `tests/known_issues/test_crashed_founders.py`.

**Cost.** None.
