# Checkpoints that were trained on wrong data were resumed

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** A data file was overwritten, the peer stopped, and the operator restored the file as told. Evaluations resumed from their checkpoints, and the best became 4.47 where 2 is the most.

**Cause.** A folder was named by its structure alone. For the same reason the second try of a failed evaluation could resume behind the step that had failed.

**Fix.** The folder lists the hash of the code and each data file that Python opens, before that is read. An evaluation that finds other inputs there empties it. A file with another time is compared by its contents: whole up to 4 MB, and by 16 pieces above that. A failure removes its folder at once, unless the disk is to blame.

**Test.** `tests/host/test_changing_inputs.py`.

**Cost.** Any edit but a comment restarts the evaluations in flight. Each worker that keeps checkpoints reads up to 4 MB of each data file once more.

**Tried and failed.** Considered and rejected: removing `trials/` at a refusal. A peer that is stopped before it notices is never refused, and other machines share the folder.

## The rest of its kind

**How it showed.** Checkpoints were still resumed if the data was opened `r+`, was read by another program, or was edited between the 16 pieces. Reports from wrong data stayed in the rungs, and pruned good candidates.

**Fix.** Files are compared whole. One that is open for update, or that the problem's own source only names, may be an output, so it is *unsure*. If it has merely grown it is a log. Any other change empties the folder, but a second one does not, so that training still advances. A report carries a digest of the names of its data files, and one of their contents and the code. It is no rival of an evaluation that has other contents under the same names.

**Test.** `tests/host/test_wrong_data.py`.

**Cost.** Each worker that uses `trial()` reads all its data once more, outside the timeout. A named file that another program rewrites costs an interrupted evaluation one restart, until a worker has seen that it is an output.

**Tried and failed.** Demanding equal digests of all rivals was rejected: workers that have read different files, as when the structure picks one, would never prune. Taking a file that changed only while the evaluation was dead for data was rejected too, since other evaluators write a shared log then.

At first the digest was made anew for each use of a rung, from a cache that was emptied at 4,000 files. A model that tested the fix loaded 5,000, and got one evaluation a second from 3 peers. The cache now has a place for each file, and the digest is kept until an input changes (`tests/host/test_outputs_beside_data.py`).

## What cannot be seen

Python's audit hook does not see what native code or another program opens, and `fanotify` names a process only to root. A user may trace their own children where the cluster allows it. That would stop them at their system calls, keep debuggers out, and still not see a server that reads for them; it was not built. A file that only a script names is left out, as [its log](training-scripts-log-wipes-its-checkpoints.md) looks the same. A named file is seen when the evaluation begins or resumes, not between. A named file that has only grown, or is wrong for a second time, passes [if it changed while the evaluation ran](grown-data-passes-for-a-log.md).
