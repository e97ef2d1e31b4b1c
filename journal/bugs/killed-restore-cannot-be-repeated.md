# A killed restore could not always be repeated

**Found by** a model that tested the operator's tools.

**How it showed.** In 6 of 60 cuts, the repeat was refused because the folder was not empty.

**Cause.** The drafts of `write_private` were not among the names that a killed restore may leave.

**Fix.** They are now, if `restored/` is beside them.

**Test.** `tests/results/test_backup.py`.

**Cost.** None.
