# Repair waited for other programs' unwritten data

**Found by** a model that tested other disks and hosts.

**How it showed.** Another program had left 900 MB in the cache of a disk of 15 MB/s. An `fsync` there took 3 ms, and the repair of 2,500 small folders 63 s. Over 300 entries were then lost with the other holders, though they had arrived. On overlayfs, 60 files counted as copies after a write had failed.

**Cause.** Beyond 256 files at once, bundles [shared a `syncfs`](../shared-syncs.md). That writes the whole file system, and an overlay does not pass its errors on. When the wait passed its deadline, nothing held the files any more, and the collector deleted them.

**Fix.** `syncfs` is gone. A group's files each get an `fsync`, side by side, on as many threads as the disk keeps waiting, up to 4,096. Repair reports an overdue sync, but keeps what has arrived, and stores its entries once the sync ends.

Packing a group into one file was rejected by reading: every reader of a folder would have to know of it.

**Test.** `tests/host/test_group_commit.py`, and `test_what_has_arrived_outlasts_an_overdue_sync_and_the_loss_of_its_source` in `tests/peer/test_repair_deadline.py`.

**Cost.** On a very slow disk a group holds a thread and a descriptor for each file during its sync. A group of over 4,096 files, or over a quarter of the limit on descriptors, takes further rounds.
