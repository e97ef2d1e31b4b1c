# Data that arrived after a peer's start was never compared

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** A newcomer to a noisy run started 3 s before wrong data was staged on its scratch disk. Its false score, 5.9 where 2.05 is the most, was the best for good.

**Cause.** The hash leaves out a missing file from outside the project. When the file was read later, the worker was given the run's digest to spare it the reading, and echoed that. A file that is newer than the evaluation was also taken for its output.

**Fix.** A worker is given only the digests that this process has compared. It is told the names of the run's inputs, and counts those however new they are.

**Test.** `tests/ring/test_late_data.py`.

**Cost.** In a noisy or slow run, one more message for each check of a worker, and a process may read its data once more. A cache that existed at `init` and is rebuilt with other bytes stops a peer that reads it before the writer's evaluation has ended.

**Tried and failed.** Considered and rejected: waiting until every known file exists. A cache, which an evaluation must write first, would keep the machine idle for good.
