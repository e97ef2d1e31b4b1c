# Tidying lost the lines of logs

**Found by** a model that tested how problems are run.

**How it showed.** A table with a header kept 3 of 100 rows. A log that was held open lost most of 500 lines at failures.

**Cause.** Tidying guessed from the text of commands which files were logs.

**Fix.** Evaluations run in [the real folder](../real-folder.md), with no links and no tidying. That alone made the second case worse, with 499 of 500 lines lost, since each new load wiped the log. So a handler of `logging` that a load makes now appends. A plain `open(name, "w")` in a constructor stays a known issue.

**Test.** `tests/host/test_working_folder.py` and `tests/host/test_who_used_a_file.py`.

**Cost.** Such a log keeps the lines of earlier runs.
