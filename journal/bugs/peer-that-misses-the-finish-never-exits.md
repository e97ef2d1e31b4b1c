# A task that misses the finish never exits

**Found by** a model that tested restarts and the finish.

**How it showed** Under `--exit-when-finished` a peer was killed after its done report, and took 15 s to load again. The others had exited by then. Its launcher still ran 60 s later (3 of 3 runs). So would any task that left Slurm's queue after the finish.

**Cause** Only a live peer could tell of the finish, and they all exit 5 s after it.

**Fix** A launcher that exits after the finish touches the file `finished`. On that hint the others read the disks of the peers that have stopped. If those are a majority, and their latest config is finished before and after `--linger-s`, the launcher stops its peers and exits 0.

Machines that share no folder have only each other. So peers also stay, for up to 60 s, until the members that were down at the finish are back (`host/lingering.py`). A problem that takes longer than that to load still left its peer behind. So a process now knocks each second while it loads, at its seeds and at the peer that last called it, and a peer that misses a member stays until 60 s after the last knock, for an hour at most.

With five real peers and a problem that took 75 s to load, the late peer still waited after 110 s before that change, and all exited at 81 s after it.

**Test** `test_tasks_that_start_after_the_others_have_exited_exit_too` in `tests/ring/test_endings.py`, `tests/host/test_lingering.py` and `tests/ring/test_missed_finish.py`.

**Cost** A launcher looks at one more file every 2 s. If a member is down at the finish, the others exit up to 55 s later. A peer that comes later still does not save the finish, and without a shared folder it waits for ever: it cannot tell a finish from a partition.

**Tried and failed** Rejected: believing the file alone, or one finished disk. After a `continue` and a requeue, the first task to come back would exit.

At first a loading process knocked only at its seeds. A model that tested the fix restarted the first machine, which has no seed but itself, and it was left behind. The ring keeps probing its absent members, so the process learns an address without opening its disk.

## With local disks and a shared project

Machines that keep their data on local disks often share the problem's folder. So peers now leave an empty file there at a finish that somebody may have missed, and another if the run is continued (`host/missed_finish.py`). A peer that is to exit at the finish, reaches no majority and finds the first file without the second, lingers and exits. The second file answers the objection above. It fails only if no peer of the continued ring can write there, and then a peer that is cut off exits early, with its state saved.

## What is left

A peer that is started after all others have exited, with no shared folder, has the same disk and hears the same silence as one whose ring is down for a while. That ring needs it: after a power cut, reads wait for every voter. So it may not exit. Only the others could leave it word, by staying, and they cannot tell a member that will return from one whose machine has gone for good. One of the two sides has to wait without a limit. It is the late peer, since that holds one machine, and only if it comes.

Rejected without being built: a few peers that stay until each absent member has heard or is retired. A spot machine that is taken away just after its done report would then keep a finished job alive, even with a shared folder. A retired peer that returns would still wait.

Nor may the late peer give up with an error after some time. The tasks of a requeued job can leave the queue hours apart. Each would have given up before a majority was there, and the run could never go on. [An exit after a minute](late-task-outstays-a-continued-run.md) was built, and did just that.
