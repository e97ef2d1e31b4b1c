# `minimize` mixed scores after a change to data that only a program reads

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A noisy search resumed after the file behind `cat gai?` was edited.

**Cause.** Python's audit hook sees nothing of other programs.

**Fix.** inotify shows the read, and the file gets a [stamp](../stamps-of-files.md). A file outside the working folder is watched if a command names it, also by a pattern. Any other is still missed ([a condition](../what-cannot-be-seen.md)): only root may watch a whole file system, and tracing [has its own limits](../stamps-of-files.md).

**Test.** `tests/optimize/test_unseen_files.py` and `tests/optimize/test_files_of_programs.py`.

**Cost.** If you read a file in that folder during the search and edit it later, that raises a doubt too.
