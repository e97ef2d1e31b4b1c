# A winner's repeats copied each other's checkpoints

**Found by** a model that tested whether answers are true.

**How it showed.** With 24 workers, 32 fresh repeats were 9 trainings, and the mean was 6.3 standard errors off. About 1% of repeats failed with `FileNotFoundError`.

**Cause.** All repeats of an id at a peer had one folder, and an evaluation that finds its folder locked works on a copy. The errors came from locking a folder that another was deleting.

**Fix.** Each noisy repeat has its own folder. An exact one never copies another's. A folder that vanishes is made again.

**Test.** `tests/host/test_trial.py`.

**Cost.** A noisy repeat that is cut short begins anew.
