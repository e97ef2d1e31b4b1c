# A task that started late stayed for an hour after the finish, and kept the disks from being read

**Found by** a model that tested the operator's tools.

**How it showed** For a `continue` under Slurm, the job is submitted with `--linger-s 3600`. A task that started after the `continue` applied that to the last finish. Meanwhile `best`, `history` and `export` with `--dir` exited 1 (seen once).

**Cause** The long wait is for the first finish that a process sees. And any running peer made a command ask the ring, though one peer cannot answer.

**Fix** A peer stops waiting a minute after it has lost a majority that it had at the finish. Commands read the disks once the stopped peers are a majority and know of the finish.

**Test** `tests/host/test_lingering.py`, `tests/ring/test_disks_of_some_machines.py`.

**Cost** A task that starts after the others have exited still waits out its hour. It cannot tell that from being the first of a job that is submitted for a `continue`.
