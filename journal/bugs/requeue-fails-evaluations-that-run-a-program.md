# Slurm's SIGTERM fails, for good, each evaluation that runs a program

**Found by** a model that read the code for faults.

**How it showed** SIGTERM went to every process of a peer with four evaluators, each running a program. All four evaluations were recorded as failed, and none was made again.

**Cause** The worker outlives the signal, but its programs do not. An exception under notice was put off only if the evaluation had called `evoring.trial()`.

**Fix** Under notice, any exception puts the evaluation off, `Infeasible` too, and so does the worker's death or a timeout. So does a *result*, if the worker got the signal and runs programs: a function that ignores the exit status would give a wrong score. The worker waits a moment for the notice, which comes through the peer. Without notice a failure stands, or an evaluation that signals its own group would be repeated for ever.

**Test** `tests/host/test_signals.py`.

**Cost** A failure takes 50 ms longer in a worker that has run programs. An evaluation that signals its own group [paid much more](evaluation-that-signals-its-group-waits-five-seconds.md). Such a worker's result is made again after a signal to the whole job, even if its program had coped. A worker that gets SIGKILL, as from the kernel when memory runs out, still fails its structure, which may be the cause.
