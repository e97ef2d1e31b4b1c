# A file that a program writes once, after other evaluations have missed it, stops the run

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** `evaluate` had `if not os.path.exists('good.txt') and x > 9.7`, and then a command that wrote that file. The run exited with status 2 after the first such structure, with no action of the user. `38be3ae7` runs on.

**Cause.** `Pins._judge_sought` wants a repeat to write the file again, but the repeat finds it there.

**Fix.** In part. If a shell command is a single command or pipeline that ends in `> FILE` or `>> FILE`, the write is certain, and counts like Python's own.
A file is also the problem's if one call misses it, names it in a command and meets its writing, and no earlier command has named it in vain. That last condition tells it from an optional input, which commands name while it is missing. A program that makes the file without being given its name still holds the run.

**Test.** `test_a_program_may_write_once_a_file_that_earlier_evaluations_have_missed` in `tests/host/test_ordinary_work.py`. `tests/host/test_one_observation.py` has the redirections, and `tests/known_issues/test_ordinary_projects.py` what remains.

**Cost.** An optional input that the user adds during the very first call to name it passes for the problem's work.
