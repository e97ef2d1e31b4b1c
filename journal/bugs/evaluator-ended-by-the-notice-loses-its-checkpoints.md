# An evaluator that was killed during notice failed for good, and lost its checkpoints

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** SIGTERM reached every process, and the evaluation's handler saved and raised it again. The run finished with 2 of 2 evaluations failed.

**Cause.** A worker's death was a failure of its job, notice or not, and a failure's folder is removed.

**Fix.** It went with the fix for signals that reach an evaluation's programs: a job whose worker dies during notice is withdrawn.

**Test.** `tests/host/test_changing_inputs.py`: `test_an_evaluator_that_is_killed_during_notice_keeps_its_checkpoints`.

**Cost.** None.
