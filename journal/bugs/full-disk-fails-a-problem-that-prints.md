# On a full disk, a problem that prints failed every evaluation

**Found by** a model that read the code for faults.

**How it showed.** One machine's disk filled up. It made 0 results and 228 failures in 20 s. Each spent the budget, and its structure counted as known.

**Cause.** Evaluators wrote straight to the launcher's log, so `print` raised in the user's code. More widely, any error of the disk counted as the structure's.

**Fix.** Evaluators print into a pipe, and threads of the peer pass that on (`host/relay.py`). What the log cannot take is left out and counted, past a backlog of 8 MB. That covers programs that an evaluation starts, and native code.

An evaluation that ends in ENOSPC, EDQUOT, EIO, ESTALE or EROFS, as when it saves a checkpoint, has no outcome (`host/evaluator/blame.py`). It is logged, spends no budget, and is made again. It fails at its third try, unless the evaluator's own write of 1 MB beside the checkpoints or the temporary files fails too. Then it is tried for 5 minutes. An error that a library words in its own way, with no `OSError` behind it, still counts as a failure.

**Test.** `tests/host/test_stalled_disk.py`.

**Cost.** A problem that prints wakes its peer up to 50 times a second. Its output is no longer a terminal under `evoring peer`, and a SIGKILL of the peer loses the last 20 ms of it.

**Tried and failed.** Wrapping `sys.stdout` was rejected: it misses child programs, and would still block on a disk that hangs. Blaming the structure only once another had got through [hung runs](minimize-hangs-on-a-disk-error-of-the-function.md).
