# `reevaluate` waited for ever when the edited problem crashed or overran

**Found by** a model that read the code for faults.

**How it showed.** With a hash other than the run's, `reevaluate` repeats the leader. If that ended the worker or never returned, the command never did.

**Cause.** A dead worker's checks were cancelled, but a request from outside a check was only dropped. Such a request also did not start the pool's timer, which enforces the timeout. `init` asks for hashes in the same way.

**Fix.** The requests belong to the slot, and fail when their worker is buried: a repeat gives `Failed`, and a hash raises `Unsure`. One that is made meanwhile goes to the next worker. Every request starts the timer. Only regular files are hashed, as opening a pipe blocks. `try`, `init` and `reevaluate` no longer take a complaint of the pool for a job's output.

**Test.** `tests/host/test_requests.py`.

**Cost.** None.

**Tried and failed.** A time limit on a hash was rejected: a large data set may take longer than any, and its machine would then never pass.
