# Infeasible and pruned outcomes under changed data set off no check

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** A data file was overwritten, 540 of 600 evaluations were falsely infeasible, and the run finished without a word.

**Cause.** The worker compared its inputs only when it had a fitness.

**Fix.** Every outcome waits for the check, and is made again unless its inputs have passed.

**Test.** `tests/host/test_changing_inputs.py`: `test_an_outcome_without_a_fitness_waits_for_the_check_too`.

**Cost.** None that is known. The rungs keep what evaluations under the wrong data reported.
