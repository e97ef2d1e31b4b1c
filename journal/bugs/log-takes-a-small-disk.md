# The write-ahead log kept a third of a small disk

**Found by** the outside check: `all-full-then-freed`, at a load of 6.5 a core. It passed on quiet cores, as 0.3.0 did.

**How it showed.** The disks of 48 MiB were full again 5 s after they had been freed, and stayed so. Nobody could vote, so reads and `stop` were refused. The refusal blamed peers that were "still catching up", which was a wrong lead.

**Cause.** The log may have 16 MiB on any disk, and its file never shrinks below that. After the outage every peer saves its own backlog of leaders and copies of three others', beside its archive and its spool.
Once the database cannot grow, the log cannot be written back, so not even a deletion can commit. The disks were not kept, so the log's share of that run is inferred from these limits.

**Fix.** The log may have a quarter of the room that it and the free space make together, and at least 2 MiB. The refusal now names failing disks.

**Cost.** One `statvfs` after a commit while the log has over 2 MiB, and more checkpoints on a disk with under 64 MiB to spare.

The scenario [failed in the same way once more](../outside-check-of-0.4.0.md#on-the-released-code), from [a deeper cause](log-cannot-be-written-back.md).

**Test.** `test_the_log_leaves_a_small_disk_to_the_database` stores 25 MB on a disk of 30 MB.
