# A problem's own log locked every machine out of a slow, noisy run

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** `evaluate` appended to a `results.csv` that existed at `init`. Newcomers, and members that restarted on another host, stopped with "its code or data has changed".

**Cause.** `init` had seen no evaluation end, so it could not tell a named output from data.

**Fix.** The run file has each file's digest. Peers note which files the problem writes, keep that, and tell newcomers. A named file that Python never opens is an output once it changes under a worker; under both of its first evaluations, if the problem's own source names it. Such a file then counts with the digest that `init` saw.

**Test.** `tests/ring/test_noisy_inputs.py`: `test_the_problems_own_log_locks_nobody_out`.

**Cost.** A `stat` of each such file for each evaluation. A log is still taken for data until an evaluation has ended, unless [`init` saw it grow](log-of-an-earlier-run-keeps-a-noisy-run-from-starting.md). Data that only a script names and reads, and that is edited under a running peer, is taken for an output.

## While the members restart

On a loaded machine the same script refused a newcomer once more. All members were restarting, and it gave up asking for their notes after 2 s. A newcomer with another hash now waits until a member answers. The test is the last in `tests/peer/test_check_of_slow_runs.py`.
