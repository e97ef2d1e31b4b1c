# A file that a program writes once, after other evaluations have missed it, stops the run

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** `evaluate` had `if not os.path.exists('good.txt') and x > 9.7`, and then a command that wrote that file. The run exited with status 2 after the first such structure, with no action of the user. `38be3ae7` runs on.

**Cause.** `Pins._judge_sought` wants a repeat to write the file again, but the repeat finds it there.

**Fix.** In part. If a shell command is a single command or pipeline that ends in `> FILE` or `>> FILE`, the write is certain, and counts like Python's own. That mends the run above. A program that opens the file itself, such as `cp`, still holds the run. It is not enough that a command names the file, since it may be an optional input that the user has just added.

**Test.** `test_a_program_may_write_once_a_file_that_earlier_evaluations_have_missed` in `tests/known_issues/test_ordinary_projects.py`, which is expected to fail. `tests/host/test_one_observation.py` has the redirections.
