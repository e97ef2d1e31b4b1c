# A rescoring dropped acknowledged results and paid children, and exited with 0

**Found by** models that tested the operator's commands and the clients, in four ways:

| Trigger | What was lost | Cause |
|---|---|---|
| The new fitness imports a package for good structures only, and two of three machines lack it | 6 or 7 of the 10 best | Only a plain `update` demanded newly imported packages. Both tries of a result were made on one machine, and nothing named a failure |
| `timeout_s` had been raised with `configure`, and one host loads slowly | The two best, by timeouts | The import began under the search file's settings. The command sent the changed ones once all hosts were in |
| Calls of `breed` are under way | 12 of 12 paid children | The old folder was read once, before its breeders had answered |
| Machines have joined a fleet by invitation | They stayed in the old run, and acknowledged submits there | A fleet's rescoring signed no word |

A second rescoring also put the search file's stop rules back, since it compared them with the ring's.

**Fix.**

- A verdict of failure speaks only for its machine, and the reader tries up to two others, once each. The best five entries that fail everywhere are in the run state, so `status` names them for good, and says which folders to keep.
- The new run demands the packages that its code has begun to import. A launcher follows only once it has those, and the new inputs.
- The changed settings are in the new run's file, and its first config has them. The step that sent them afterwards is gone, with both notes that kept them for a repeat.
- A folder is not opened while the file of a call in it is locked.
- A fleet signs the word too. Its hosts serve it, and the command names the members that have not followed.
- The run's file keeps the search file's rules beside the ring's.

**What was weighed.** Writing the settings into the run file's own sections would have been shorter. But `up` and `run` compare those with the search file, and would then refuse it.

**Cost.** A result that fails everywhere takes up to four evaluations instead of two. A folder's import waits for its slowest call.

**Tests.** `tests/peer/test_failed_imports.py` and `tests/results/test_next_run.py`.
