# A database that its peer had written again counted as a copy

**Found by** the whole test suite, when two fixes first met, and by a model that tested the fixes for disks and restores.

**How it showed.** A lone peer's database was deleted, and the peer put it back. After a clean stop it refused every read.

**Cause.** The new file has another inode, which is part of the folder's [mark](../lost-disks.md#the-mark).

**Fix.** The first transaction in the new file carries the mark over, if the old one was this folder's.

**Test.** `test_a_lone_peer_keeps_its_archive_when_its_database_is_deleted` in `tests/host/test_trusted_database.py`.

**Cost.** None.

**Tried and failed.** A test also showed that `touch` on every file makes a folder a copy. That stays: its traces are those of a `cp` over the folder, and the refusal names `recover`.
