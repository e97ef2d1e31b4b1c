# A checkpoint was resumed after its data had grown

**Found by** a model that went through the known faults.

**How it showed.** Rows were added to an undeclared file that a command names, after the evaluation was killed. It resumed all the same.

**Cause.** Any such file that had only grown passed for a log.

**Fix.** A thread notes every 0.5 s that the evaluation lives, and which of those files have changed. Growth, or a second change, is excused only for those, or if it came within 5 s of the last note. So a log that other evaluators share stays excused. Data that the user extends while the evaluation runs still passes for a log.

**Test.** `test_a_named_file_that_grows_long_after_the_kill_is_a_log_only_if_it_grew_before` in `tests/host/test_wrong_data.py`. What remains is [a condition](../what-cannot-be-seen.md).

**Cost.** An undeclared log that grows only after the kill costs the checkpoints.
