# An async function lost its client's task, and every other evaluation timed out

**What it took.** An `async def` function that opens a client at its first call and keeps it, where the client has a task of its own, such as a reader.

**What it cost.** Each worker's second evaluation waited for that task until `timeout_s`. In a real search, 19 of the first 41 evaluations failed so.

**Cause.** The tasks that an evaluation leaves behind are cancelled, but the worker went on with the objects that needed them.

**Fix.** A worker that has cancelled a task is replaced, as is one that has changed an object of the space. That costs a fork and a new client for each such evaluation. Leaving the tasks alive would be cheaper, but the siblings of a task that failed in `gather` would then run, and report to `trial()`, during the next evaluation.

**Two more of its kind.**

- `Infeasible` from within a `TaskGroup` came as an `ExceptionGroup`, and counted as a failure: 34 of 60 evaluations. A group that holds nothing else is now infeasible.
- `minimize` calls a failing function once in its caller, to learn whether the fork is to blame. In a caller that runs a loop, as a notebook does, that call always raised, so the fork was never blamed. It now runs in a thread there.

The tests are in [test_coroutines.py](../../tests/optimize/test_coroutines.py).
