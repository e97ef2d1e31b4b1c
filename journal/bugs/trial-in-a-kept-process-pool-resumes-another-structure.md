# `evoring.trial()` in a kept helper process gave every structure the first one's checkpoints

**Found by** a model that tested the clients.

**How it showed.** Training ran in a `ProcessPoolExecutor` that was made at first use. 58 of 60 scores were another structure's, with no warning.

**Cause.** The fork kept its copy of the evaluation that was running when it was made.

**Fix.** The worker counts its evaluations in memory that its forks share. In a fork from an earlier one, `trial()` raises, and says to pass `trial.dir` on.

**Test.** `test_a_helper_process_of_an_earlier_evaluation_gets_no_trial` in `tests/host/test_whose_checkpoints.py`.

**Cost.** One store to memory for each evaluation.

**Tried and failed.** Giving such a fork a temporary trial was rejected: the scores would be right, but nothing would be resumed or pruned, in silence.
