# A working copy took away a user's file, or the project's place

**Found by** a model that tested the move to the real folder.

**How it showed.** A second run in one folder deleted a declared input. After the loss of the cache, a resumed run worked in copies.

**Cause.** Copies were known by name and digest alone, and only the cache knew which folder was the project.

**Fix.** The record has the inode and the run. The folder is also noted beside the snapshot.

**Test.** `tests/host/test_working_copies.py` and `tests/host/test_who_used_a_file.py`.

**Cost.** None.
