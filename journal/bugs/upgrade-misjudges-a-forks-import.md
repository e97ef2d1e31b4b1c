# The upgrade misjudged whether a fork's import had ended

**Found by** a model that tested upgrades.

**How it showed.** A fork that `ec17ae2` had only half imported was exported with no note, and was forked again without the rest. One that it had wholly imported was called incomplete after the upgrade, if a peer had been drained.

**Cause.** That release kept an import's progress only beside each peer's islands. `export` and `fork` looked only at the ring's account, which was empty before the upgrade. After it, that account had what the remaining members had read, and owed the folder of the one that had left.

**Fix.** For a run that an earlier release began, the progress beside the islands on all the disks counts too.

**Test.** `tests/ring/test_half_imported_forks.py` has both cases, with the real release.

**Tried and failed.** At first a copy of another peer's islands could show an unfinished import too. A model that tested the fix found stale copies from the middle of an import, for which five machines of a whole fork were refused. Counting no copy at all was wrong too, as the next such model found: a copy may be the only trace of a peer that died while importing. A copy now counts unless its owner was heard from over 15 s later.
That model also resumed such a ring and retired the dead peer. It finished with 382 of 484 old results and no warning, as no survivor opened an old folder, and so none learned who the old members were. Each now opens its folders, once. At first it opened only one, and a further such model saw a whole fork wait for a peer that had left the old run: the folder of an earlier leaver names the members of its day.

**Cost.** None.

## What is left

A stale copy still counts if the run ended within 15 s of it, unless its owner's disk is read too. Resuming the run cures that.

Two more cases were fixed later, in `migrate/imports.py`. That release did not record which folders there were, so a fork that never got one passed for whole. It now owes the old run file's ids until a folder names the members, and without such ids it counts as incomplete until it has been resumed once.
And a peer that had left took the trace of its import with it. That release drained a peer only after its import, so the folder of its id now counts as read, if the survivors read theirs and fewer peers have left than an entry has copies. That is wrong if the leaver had been started without `--from`. Its old islands are then missing, but no entry is.
