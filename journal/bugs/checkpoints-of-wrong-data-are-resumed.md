# Checkpoints that were trained on wrong data were resumed

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** A data file was overwritten, the peer stopped, and the operator restored the file as told. Evaluations resumed from their checkpoints, and the best became 4.47 where 2 is the most.

**Cause.** A folder was named by its structure alone. For the same reason the second try of a failed evaluation could resume behind the step that had failed.

**Fix.** The folder lists the hash of the code and each data file that Python opens, before that is read. An evaluation that finds other inputs there empties it. A file with another time is compared by its contents: whole up to 4 MB, and by 16 pieces above that. A failure removes its folder at once, unless the disk is to blame.

**Test.** `tests/host/test_changing_inputs.py`.

**Cost.** Any edit but a comment restarts the evaluations in flight. Each worker that keeps checkpoints reads up to 4 MB of each data file once more.

**Tried and failed.** Considered and rejected: removing `trials/` at a refusal. A peer that is stopped before it notices is never refused, and other machines share the folder.
