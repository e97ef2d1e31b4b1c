# `minimize` missed a variable that is read from a copy by a computed name

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** Scores of two values of the variable were mixed.

**Cause.** No read from a plain dict can be seen.

**Fix.** If an evaluation copies the environment and runs no program, the whole environment gets a [stamp](../stamps-of-files.md). A copy for a program is left out, or most such searches would not resume in another shell.

**Test.** `tests/optimize/test_unseen_edits.py`. The variable is still missed if the function also runs a program, as `tests/known_issues/test_unseen_edits.py` shows.

**Cost.** A change to any variable then raises a doubt.
