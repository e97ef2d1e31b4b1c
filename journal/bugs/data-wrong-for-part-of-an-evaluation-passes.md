# Data that was wrong for part of an evaluation passed the check

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** A file that was read at each epoch was wrong for 2 s of 6. The peers checked, passed, and kept a score of 4.3 for a true 1.84.

**Cause.** Only a file's last state was noted, and that was good.

**Fix.** A file that changes under an evaluation has two fingerprints, and such an outcome is always made again. A file that changes under four tries of one job is taken for the output of a program that the evaluation runs.

**Test.** `tests/host/test_changing_inputs.py`.

**Cost.** Touching a file that evaluations read more than once repeats those in flight.

**Tried and failed.** Requiring only that both states had passed let the result through, since the wrong one lay between them. Counting changes in successive evaluations looped for ever where the reference did not write the file.
