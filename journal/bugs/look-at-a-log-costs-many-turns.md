# A look at a log cost minutes of turns

**Found by** a model that ran the older reproductions.

**How it showed.** A script read the log of a problem that runs a program. Ten seconds after the last read, its four evaluators still took turns.

**Cause.** Each evaluator counted only its own quiet turns, up to 20 or 10 s of them. So the turns lasted for up to 10 s times the machine's evaluators.

**Fix.** Turns that only reads of logs have caused end once an evaluator has had 2 s of quiet, with its waits. Excusing a read that comes before the evaluation's own line was not built, since a program may write and read that file too.

**Test.** `test_the_turns_that_a_look_at_a_log_has_cost_end_at_once` in `tests/host/test_one_observation.py`.

**Cost.** A problem whose programs read their shared log now and then is repeated more often.
