# The history's small files, and notes about them, piled up

**Found by** a model that counted a peer's files and objects during [a long run](../memory-over-weeks.md).

**How it showed.** After 22 minutes of churn a peer whose history held about its last 10 minutes still had a descent from the third minute, and the marks of rotation of members that had left. After 49 it had 32 notes of unreadable files, though no disk had failed, and 300 more compiled patterns than at first.

**Cause.** A descent went only with a later segment of its writer on the same disk. Copies are placed by name, so that disk often has none. Nothing removed a mark. A file that rotated away while it was being copied was noted as unreadable until the peer left. And `fnmatch` keeps the last 32,768 patterns, where each file's name was one.

**Fix.** When a segment rotates away, so do the older descents of writers that have no rows on that disk. The marks of former members are dropped, as no reader looks at them. Notes go with their files, and a name is compared as a name.

**Test.** `tests/host/test_small_history_files.py`, `tests/peer/test_rotated_while_copied.py`, and `test_only_a_members_rows_are_marked_as_rotated`.

**Cost.** Each disk rotates by itself, so both copies of a former member's descent may go while an idle disk still has some of its rows. Those are then counted by number. A former member's table of failures is still kept for good, since `failures` reports it.
