# A killed noisy `minimize` doubted the database to which it logs

**Found by** a model that tested the latest fixes.

**How it showed.** The same call refused to resume, as `trials.db` was not as it had been.

**Cause.** Only a clean end renewed the stamps of the function's own files.

**Fix.** The launcher touches its lock file as a sign of life. After a kill, a restless file fits unless it changed over two seconds after that.

**Test.** `tests/optimize/test_files_of_programs.py`.

**Cost.** An edit of such a file within those two seconds raises no doubt.
