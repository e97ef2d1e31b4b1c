# Weights were taken for lost if their folder was away at the start

**Found by** an earlier model, which left a test that was expected to fail.

**How it showed.** A peer that started while `bundles/` was renamed or unmounted answered that it lacked every file.

**Cause.** Only an open handle told a folder that was away from one that had never been used, and a new process has none.

**Fix.** The empty file `bundles.used` beside the folder says that it has had weights. If the folder is then absent or has no whole file at a start, every file is unsure, for the same 120 s as a file that gives errors. Fetches go on meanwhile, since the folder may really have been deleted.

**Test.** `tests/peer/test_absent_storage.py`.

**Cost.** If the folder was deleted on every holder, the loss is reported up to 120 s later.
