# `minimize` resumes after a file that it had missed is added

**Found by** a model that tested the snapshot.

**How it showed** A function used a default if `c.txt` could not be opened. The file was added between two calls, and the second call's leaders mixed both functions.

**Cause** Only files that existed were noted.

**Fix** A worker notes up to 64 files that it failed to open, and that are still missing after that evaluation. A later call takes such a file for a change if it exists. One that appears during a call may be the function's own cache, and is none. Python has no audit event for `os.path.exists`, so a function that asks first must declare the folder in `inputs`.

**Test** `tests/optimize/test_files_come_and_go.py::test_a_file_that_it_has_failed_to_find_is_a_change_once_it_exists`
