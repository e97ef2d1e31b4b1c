# A search of the project makes sound structures fail

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** A shell script wrote and read `mesh.tmp` for some structures only. About ten runs of `grep -r` in the project made five or six of the others fail, with "it read mesh.tmp as an earlier evaluation had left it".

**Cause.** `StaleFiles.read_by` takes a mention in the script and a read by anyone for the problem's read. During a turn the failure counts at once, with no repeat.

**Fix.** None has been tried.

**Test.** `test_a_search_of_the_project_fails_no_evaluation` in `tests/known_issues/test_ordinary_projects.py`, which is expected to fail.
