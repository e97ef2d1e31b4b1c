# A look at a shell script's log stops the run

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** The script had `echo ran >> sim.log`, and had been tried once by hand, so the log was in the snapshot. With evaluations of 3 s and `tail sim.log` every 2 s, the run was held, and exited with status 2.

**Cause.** The script names the log, so anyone's read of it counts at once as the problem's read of an edited file.

**Fix.** A file is a shell's log once an evaluation has written it while nothing read it, and its commands and scripts name it only after `>` or `>>`. A later read by anyone then costs a turn, as with a log of Python's. A call that names the file in any other way, or reads it itself, is held as before.
Counting the redirection as Python's append was not built: a slow evaluation would then be excused for reading a shared scratch file that is called `run.log`.

**Test.** `test_a_look_at_a_scripts_log_holds_nothing` in `tests/host/test_ordinary_work.py`.

**Cost.** A program that now and then reads such a log, by a name that no command shows, finds it as a plain loop would.
