# A task that misses the finish never exits

**Found by** a model that tested restarts and the finish.

**How it showed** Under `--exit-when-finished` a peer was killed after its done report, and took 15 s to load again. The others had exited by then. Its launcher still ran 60 s later (3 of 3 runs). So would any task that left Slurm's queue after the finish.

**Cause** Only a live peer could tell of the finish, and they all exit 5 s after it.

**Fix** A launcher that exits after the finish touches the file `finished`. On that hint the others read the disks of the peers that have stopped. If those are a majority, and their latest config is finished before and after `--linger-s`, the launcher stops its peers and exits 0.

Machines that share no folder have only each other. So peers also stay, for up to 60 s, until the members that were down at the finish are back (`host/lingering.py`).

**Test** `test_tasks_that_start_after_the_others_have_exited_exit_too` in `tests/ring/test_endings.py`, and `tests/host/test_lingering.py`.

**Cost** A launcher looks at one more file every 2 s. If a member is down at the finish, the others exit up to 55 s later. A peer that comes later still does not save the finish, and without a shared folder it waits for ever: it cannot tell a finish from a partition.

**Tried and failed** Rejected: believing the file alone, or one finished disk. After a `continue` and a requeue, the first task to come back would exit.
