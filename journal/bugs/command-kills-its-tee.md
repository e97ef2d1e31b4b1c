# `Command` scored output that a `tee` had not finished

**Found by** a model that tested the clients.

**How it showed.** With `exec > >(tee run.log)`, 1% to 23% of the evaluations on busy cores had an earlier iteration's score.

**Cause.** The pipes were read once more when the shell had ended, and `tee` was then killed.

**Fix.** They are read to their end. A daemon holds them for ever, so reading also ends after 0.5 s of silence in which no holder is runnable, or after 5 s. If stdout has a figure and is still being written then, the evaluation fails. A timer alone would lose the race again on cores that are busy enough.

**Tests.** `test_output_that_comes_after_the_commands_end_counts` and the next in `tests/optimize/test_command.py`.

**Cost.** 0.5 s for each evaluation that leaves an idle process on its output, and 5 s for a busy one.
