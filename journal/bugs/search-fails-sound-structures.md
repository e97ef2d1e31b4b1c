# A search of the project makes sound structures fail

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** A shell script wrote and read `mesh.tmp` for some structures only. About ten runs of `grep -r` in the project made five or six of the others fail, with "it read mesh.tmp as an earlier evaluation had left it".

**Cause.** `StaleFiles.read_by` takes a mention in the script and a read by anyone for the problem's read. During a turn the failure counts at once, with no repeat.

**Fix.** In part. A read that Python does not show must recur when the same structure is tried again. If the evaluation also met reads of the imported modules, as a search makes them, it gets up to five repeats. Letting such an evaluation count was not built, since it may really have read a stale file. So a search during all six tries still fails the structure.

**Test.** `test_looks_at_a_scratch_file_fail_no_evaluation` in `tests/host/test_ordinary_work.py`. `tests/known_issues/test_ordinary_projects.py` shows what remains.

**Cost.** An evaluation whose program really reads a stale file is made twice before it fails.
