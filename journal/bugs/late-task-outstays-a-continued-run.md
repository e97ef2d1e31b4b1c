# A task that started late stayed for an hour after the finish, and kept the disks from being read

**Found by** a model that tested the operator's tools.

**How it showed** For a `continue` under Slurm, the job is submitted with `--linger-s 3600`. A task that started after the `continue` applied that to the last finish. Meanwhile `best`, `history` and `export` with `--dir` exited 1 (seen once).

**Cause** The long wait is for the first finish that a process sees. And any running peer made a command ask the ring, though one peer cannot answer.

**Fix** Commands read the disks once the stopped peers are a majority and know of the finish.

**Test** `tests/ring/test_disks_of_some_machines.py`. `tests/host/test_lingering.py` checks that the hour holds.

**Cost** The late task still waits out its hour, as `--linger-s` says. It cannot tell its case from being one of a job that is submitted for a `continue`.

**Tried and failed** A peer stopped waiting a minute after it had lost a majority that it had at the finish. A model that tested the fix found that the first task of a job submitted for a `continue` then exited 0 after 65 s, since a peer that has just started counts members as up before it has heard them. Slurm does not requeue such a task, so the continued run could not finish. And when one of three running tasks of five was preempted, the other two exited (seen once). The early exit was taken out.
