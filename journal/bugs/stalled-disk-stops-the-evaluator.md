# A stalled disk stopped its peer's evaluations, and the finish

**Found by** a model that tested restarts and the finish, and by a model that read the code for faults.

**How it showed.** The file system under one peer of five was frozen. That peer made 0 evaluations in 20 s against 198 on the others. The run had not finished 40 s after `stop`, and `status` said "healthy".

**Cause.** A worker wrote each result to the spool before it handed it over, and blocked there. Reading found three more waits of the kind: the queue of the disk's thread had no bound, spool files were deleted on the event loop, and a killed worker was awaited without limit.

**Fix.** A thread of the worker writes the spool. The worker waits up to 2 s for it, and then goes on without until the write returns. It leaves a mark in `/dev/shm` meanwhile, or a kill would lose those results in silence.

A disk that has answered nothing for 15 s refuses further writes, so it shows in `status` as failing, and other peers take its place as holders. Spool files are deleted on a thread. A worker that has not died 10 s after SIGKILL is left behind and replaced, and its job is made again.

**Test.** `tests/host/test_stalled_disk.py`, in which a named pipe stands for a file that hangs.

**Cost.** Spooling a result of 25 KB took 16 µs. It now takes 33 µs on one core, and about 90 µs if the thread wakes on another (medians of 1,000, on a loaded machine). A worker has two threads.

**Tried and failed.** Replacing a worker that hangs in the spool was rejected: it cannot be killed, it keeps its memory, and loading the problem again can take minutes. Failing the writes that already wait was rejected, since they may still be committed, and callers take a failure to mean that nothing was.
