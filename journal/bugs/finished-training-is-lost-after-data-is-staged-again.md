# After data was copied again with the same bytes, SIGTERM lost a finished training

**Found by** a model that tested the clients.

**How it showed.** The result had been returned 17 s before. The peer exited 0, and the training began again at epoch 0.

**Cause.** A result whose file has a new time is held, in no spool, until the worker has passed again. That took two more trainings, though the hash was the run's: it might not have covered that file.

**Fix.** The worker says which files the hash has compared. A new time on one of those needs no evaluation in a slow run.

**Test.** `tests/host/test_other_data.py`.

**Cost.** The result is still held, and lost with its process, for as long as it takes to hash the changed files, or to run the test if they really differ.
