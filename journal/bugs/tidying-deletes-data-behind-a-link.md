# `evoring try` deleted a data set

**Found by** a model that tested the evaluators.

**How it showed.** A script replaced a folder of the project with a link to the real data. All 50 files of that data were deleted.

**Cause.** The names of changed files were looked up through the new link, and what was found there was cleared.

**Fix.** A name with a link among its parents is not looked up.

**Test.** `tests/host/test_users_files.py`. Its first form passed without the fix, since its data held only a name that the project had too.

**Cost.** One `lstat` for each parent of a changed name. This stops one deletion, and leaves the cause: the private folders themselves.
