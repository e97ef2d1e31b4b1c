# `history` blamed a wiped disk for rows that 0.2.0 never kept

**Found by** a model that tested the operator's tools.

**How it showed.** For a run that 0.2.0 began, the note said that the early rows were on a disk that was wiped, replaced or not read.

**Cause.** That was the only known reason for a count with no first rows.

**Fix.** For a run file from before format 3, the note also names that release.

**Test.** `tests/stored/test_history_of_the_first_release.py`.

**Cost.** A run that `ec17ae2` began gets both reasons too.
