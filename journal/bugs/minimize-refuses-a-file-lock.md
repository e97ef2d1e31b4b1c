# `minimize` could not run a function that uses a global `filelock.FileLock`

**Found by** an earlier review, as a known issue.

**How it showed.** With filelock 4.8, every evaluation failed with "was inherited across fork", though a plain call worked.

**Cause.** That package resets a lock in each fork, and then refuses it, since another process made it. The lock cannot be pickled for a new process either. Its process id also gave the search another label at each start.

**Fix.** Each worker enters itself as the maker of every `FileLock` and `SoftFileLock` that the caller did not hold. A held one is still refused, as a worker would wait for the caller for ever. Such locks no longer count in a function's hashes. Those without a process id keep their labels.

**Test.** `tests/optimize/test_file_locks.py`, which installs the real package.

**Cost.** It sets a private attribute of filelock, so another version may refuse again. Any other object that refuses both forks and pickling still ends the call with an error (`tests/known_issues/test_inherited_locks.py`). Only running the script again could make such an object anew.
