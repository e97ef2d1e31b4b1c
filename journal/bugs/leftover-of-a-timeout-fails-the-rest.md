# What a timed-out evaluation leaves makes all later ones fail

**Found by** a model that tested the snapshot.

**How it showed** An evaluation made `work/` and removed it in `finally`. After one timeout, the run stood at 28 of 150 evaluations.

**Cause** The next worker took over the folder as it was.

**Fix** Each new worker restores the folder to its state after the load. New and changed files are set aside for `written/`, since a log cannot be told from a scratch file. They are dropped only if all equal those that were last set aside.

**Test** None any more. Since [evaluations run in the real folder](../real-folder.md), a leftover stays, as in a plain loop.
