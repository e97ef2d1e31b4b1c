# Whose output is it

**The problem.** All evaluators of a peer printed into one pipe, which went to a file on that machine with no times and no ids. A simulator that diverged showed in `failures` as "exit status 1", and nothing more.

**The constraint.** Most problems print nothing, and some evaluate in 50 µs. They must pay next to nothing. And an id that is only probably right is worse than none.

| Option | Verdict |
|---|---|
| Label output with the job that runs when it is read | Wrong for the commonest case, a `print` just before `return` |
| Replace `sys.stdout` | Misses programs and native code |
| A datagram socket, with the kernel's time and pid on each write | `/dev/stdout` cannot be opened on a socket, and a large write fails |
| A file for each evaluation | An evaluator would wait for the disk, or fail on a full one |
| A mark in the pipe before every evaluation | Wakes a thread of the peer for every evaluation of every problem |
| Marks only after output, switched on and off | It raced on paper: a line that was read between two marks could get the id of a later, silent evaluation |
| Marks from a worker's first output on | Chosen |

Until then the worker keeps its evaluation's id in shared memory, and asks the pipe once whether it is empty, which took 1.5 µs in a loop on a busy machine. The reader raises a flag before it reads. So output is always in the pipe or flagged when the next evaluation begins, and the shared id then stays that of the printer. A property test plays both sides in any order (`tests/host/test_taps.py`).

**Reading.** Logs are not replicated, since they can be lost and may be larger than all results. `logs` asks each peer for the end of its own file, by `POST`, so that the dashboard's key cannot read what a problem prints.

**Failures.** The peer puts the last 2,000 bytes before the traceback. That also covers a crash and a timeout, which leave no worker to ask.

**What it cannot see.** C's `printf` buffers what goes to a pipe, so a library that does not flush gets a later evaluation's id. So does a program that outlives its evaluation. A batch has the id of its first candidate.
