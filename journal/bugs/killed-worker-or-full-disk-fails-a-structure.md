# A killed worker, or a disk that stayed full, failed a good structure

**Found by** a model that read the code for faults.

**How it showed.** One SIGKILL to a worker made a submit answer 422. A machine whose temporary files had no room failed a few structures every 5 minutes.

**Cause.** Every death of a worker was put down to its job. The wait for a disk had an end, because a structure's own checkpoints may be what fills it.

**Fix.** A job whose worker dies of SIGKILL or SIGTERM from outside is queued again, and the kill is logged. At its third kill since it last advanced, the next worker evaluates the reference. The job fails only if that works; otherwise its count begins again.

A structure never fails while the worker cannot write 1 MB itself. After 5 minutes its checkpoints are removed, and it fails only if there is room then. With one of three real peers always full, runs of 200 and 1,000 evaluations finished with no failure, and `status` named that peer.

**Test.** `tests/host/test_killed_workers.py`, and `test_a_machine_that_cannot_write_fails_no_structure_but_drops_its_checkpoints_in_the_end` in `tests/host/test_stalled_disk.py`.

**Cost.** A structure that runs out of memory costs three evaluations and one of the reference. If every machine's temporary disk is full, the search waits for room. The simulator still fails a job at its first kill, which is the harder case for the peer.

**Tried and failed.** Waiting for any other volume was rejected. An evaluation that raises ENOSPC there looks the same whether the volume will have room in a minute or never, and [waiting for ever was a bug](minimize-hangs-on-a-disk-error-of-the-function.md). So any bound fails some structure that a longer wait would have saved. Like all failed structures, it is tried again before the space counts as run out.
