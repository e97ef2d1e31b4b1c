# A killed worker, or a disk that stayed full, failed a good structure

**Found by** a model that read the code for faults.

**How it showed.** One SIGKILL to a worker made a submit answer 422. A machine whose temporary files had no room failed a few structures every 5 minutes.

**Cause.** Every death of a worker was put down to its job. The wait for a disk had an end, because a structure's own checkpoints may be what fills it.

**Fix.** A job whose worker dies of SIGKILL or SIGTERM from outside is queued again, and the kill is logged. At its third kill since it last advanced, the next worker evaluates the reference. The job fails only if that works; otherwise its count begins again.

A structure never fails while the worker cannot write 1 MB itself. After 5 minutes its checkpoints are removed, and it fails only if there is room then. With one of three real peers always full, runs of 200 and 1,000 evaluations finished with no failure, and `status` named that peer.

**Test.** `tests/host/test_killed_workers.py`, and `test_a_machine_that_cannot_write_fails_no_structure_but_drops_its_checkpoints_in_the_end` in `tests/host/test_stalled_disk.py`.

**Cost.** A structure that runs out of memory costs three evaluations and one of the reference. If every machine's temporary disk is full, the search waits for room. The simulator still fails a job at its first kill, which is the harder case for the peer.

## Other volumes

**How it showed.** A function saved its model on a third volume, which was full for 45 s. The third of the space that wrote there failed for good, and `minimize` returned -19 where -29 is the least.

**Fix.** A worker notes the folders in which an evaluation writes. While one of those has under 1 MB free, a disk error is no failure. All structures share one such wait of a minute, and the next may begin 10 minutes later (`host/evaluator/blame.py`). That search now returns -29, with no failure.

**Test.** `tests/host/test_full_volume.py`.

**Cost.** On a volume that stays full, the search returned after 104 s, against 41 s.

**Tried and failed.** The wait was tried without a limit. `minimize` had not returned after 170 s, which is [a bug that had been fixed](minimize-hangs-on-a-disk-error-of-the-function.md). A volume looks the same whether it will have room in a minute or never, so any limit fails some structure that a longer wait would have saved. Like all failed structures, it is counted, reported, and tried again before the space counts as run out.

A quota that is used up does not show as a full volume, and nor does a file that Python has not opened and that is closed again. Those still fail at the third try. A write of the worker's own would show the first, but the check of fitness would take it for an output in the user's folder.

## Outages that got no wait

**How it showed.** A model that tested that fix filled a volume for 30 s, and 27 or 28 structures failed. The evaluation worked in a temporary folder, or appended to a file that it kept open, or the volume had been full a minute before.

**Cause.** A folder that was gone passed for one with room. Only this evaluation's opens were noted. The next wait could begin only after 10 minutes.

**Fix.** The nearest folder that exists is asked, and so are those of the files that the worker has open for writing. A result that finds room on the volume, 30 s or more after its last error, ends the outage.

**Test.** `tests/host/test_full_volume.py`.

**Cost.** One more call for each result. While a disk on which the worker has any file open is full, other disk errors get the wait too.

Outages under 30 s apart still share a minute. Without that gap, every structure that fills the volume by itself would get a wait. A volume that has 1 MB free once the evaluation has cleaned up does not show as full.

**Since replaced.** A structure that a disk fails is now [set aside and tried later](../failing-fast.md#what-the-peer-does). The tests of disks that are named here gave way to `tests/host/test_outages.py` and `tests/peer/test_vain_tries.py`.
