# A training script's own log wiped its checkpoints at every restart

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** `evaluate` ran a script that appended to `train.log`. After each SIGTERM or SIGKILL the training began at epoch 0, so a job that was often requeued never advanced.

**Cause.** [An earlier fix](checkpoints-of-wrong-data-are-resumed.md) listed every file that a script names as an input of the checkpoints. A log shows as an output only when an evaluation ends, which a killed one never does.

**Fix.** The list has only scripts, and files that Python has opened.

**Test.** `tests/host/test_unrelated_files.py`.

**Cost.** Checkpoints are no longer held to data that only another program or native code opens. The check of the machine still covers it.

**Tried and failed.** Considered and rejected: taking a file that has only grown for a log. Scripts also rewrite their outputs.
