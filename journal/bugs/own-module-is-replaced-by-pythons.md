# The project's `statistics.py` was replaced by Python's

**Found by** a model that tested how problems are run.

**How it showed.** 30 of 30 scores were wrong.

**Cause.** The worker had imported that name before the problem loaded.

**Fix.** The worker forgets the modules whose names the snapshot has.

**Test.** `tests/host/test_working_folder.py`.

**Cost.** None.
