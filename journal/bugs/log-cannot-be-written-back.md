# A disk that was freed filled up with a log that could not be written back

**Found by** the outside check: `all-full-then-freed` failed once in three runs.

**How it showed.** Disks of 48 MiB were full again soon after they had been freed, and stayed so. One database alone on such a disk shows it every time: its log grew to 50 MB beside a file of 4 KB, and no deletion could commit.

**Cause.** After a failed checkpoint, the next is put off for 10 s. A backlog of writes put all the freed room into the log meanwhile. A checkpoint must grow the database before the log can start over, and had no room for that. For the same reason, a peer that started after a crash needed up to 16 MB before its first write.

**Fix.** The database's file is grown before each commit that needs it, with `posix_fallocate`. A write that does not fit fails, and a checkpoint needs no room. A large write must also leave the log 2 MiB.

A shorter pause between checkpoints was rejected: another program can fill the disk at any moment.

**Test.** `tests/host/test_room_for_the_log.py`. On the disk of 48 MiB, the database now takes 48 MB and the log 2 MB, and deletions commit.

**Cost.** Two pragmas and an `fstat` for each commit. A file system that copies on write cannot set room aside, and a log that an earlier release left has had none set aside.
