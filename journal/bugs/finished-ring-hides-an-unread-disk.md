# A finished ring hid a disk that it could not read

**Found by** a model that tested the operator's tools.

**How it showed.** With little room for temporary files, `top --lineages` left out up to 7 of 16 and said that none was unreachable.

**Cause.** The count was the constant 0, and lookups took an error for absence.

**Fix.** It counts the unread disks, and a lookup that finds nothing beside an error is unsure.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** None.
