# A noisy `minimize` went on after an edit of a program's data

**Found by** a model that tested the latest fixes.

**How it showed.** Old and new scores mixed if the edit came early, if a parameter picked the file, if the file had been touched before, or if it was a link.

**Cause.** A change counted only after three reads in a row by one worker, and any other replaced the file's stamp. A folder's watch has no events for the targets of its links.

**Fix.** All forks compare the contents with the [first stamp](../stamps-of-files.md), which stays. No try that may have read a changed file counts. Links get watches of their own.

**Test.** `tests/optimize/test_files_of_programs.py`.

**Cost.** Reading a file that you have read and edited during the call repeats the running evaluations, or ends the call if they use `trial()`. An old file that a program reads and only sometimes writes belongs in `outputs`.

**What is left.** An edit of a file that the call itself made (`tests/known_issues/test_edits_during_a_call.py`). `f5ef1f08` held such a file once three evaluations had read it unchanged, and passed that test.
But it ended a search whose program now and then rewrites its own record (`tests/optimize/test_plain_habits.py`), so it was undone. Neither inotify nor unprivileged fanotify tells a child's write from the user's.
