# A look at a shell script's log stops the run

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** The script had `echo ran >> sim.log`, and had been tried once by hand, so the log was in the snapshot. With evaluations of 3 s and `tail sim.log` every 2 s, the run was held, and exited with status 2.

**Cause.** The script names the log, so anyone's read of it counts at once as the problem's read of an edited file.

**Fix.** None has been tried.

**Test.** `test_a_look_at_a_scripts_log_holds_nothing` in `tests/known_issues/test_ordinary_projects.py`, which is expected to fail.
