# `minimize` returned the search that it had abandoned

**Found by** reading, while tracing a failed test that had another cause.

**How it showed.** A function gave wrong scores in forks, and then crashed in one. `minimize` moved it to new processes, saw that the old scores did not repeat, and searched anew in a second folder.
It then returned the first: 3 of 8 evaluations, and a best of -99.9 for a function that is never below 0.

**Cause.** One call can start several launchers. It kept the folder that the first had opened, to know how many evaluations were there before the call.

**Fix.** It keeps the first report of the last folder.

**Test.** `test_scores_that_only_forks_gave_are_not_returned_once_new_processes_have_begun_anew`.
