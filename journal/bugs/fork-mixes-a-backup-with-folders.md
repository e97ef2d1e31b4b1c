# A fork lost results if one machine imported a backup and another folders

**Found by** a model that read the code. Another reproduced it with real peers.

**How it showed.** The old ring had six peers. One new machine was given one old folder as `--from`, and a second the backup. In two runs the fork finished without 11 of 236 and 15 of 246 archived results, and every peer said that the old folders could go. The only warning was that some leaders were missing. With the backup alone, all 347 of 347 arrived.

**Cause.** The ring notes what it has read by number, and a backup's parts 0 to 7 have the same numbers as the old peers. So the folder of peer 0 counted as part 0 of the backup.

**Fix.** The run file says whether a fork imports a backup (`fork.is_of_backup`), and a `--from` of the other kind is refused. A restored run refuses folders too. Other numbers for a backup's parts were not tried, since imports that are under way have stored these.

That left four routes, which a model found by reading. Each was shown to be accepted, and none was run as far as a loss.

| Route | Now |
|---|---|
| A peer with a database is given a backup, or a remembered path comes to hold one | The kind is checked at every look, and not only when the path is first named |
| `evoring run` chooses the backup in its own copy of the run file, and another machine is launched with the original | The kind is among the terms that peers compare |
| One machine has an older backup, whose parts lack the later entries | The run file has the count of evaluations of the backup that was named, and one with fewer is refused. That covers restores and gathered results too |
| A run file of 0.4.0 names no kind | A peer refuses a part if the ring's account shows that it has begun on the other kind. Two peers could still begin on different kinds at once, so none begins on a backup any more |

**Test.** `tests/ring/test_fork_of_one_kind.py`.

**Cost.** To launch a cluster from a backup, `evoring fork` must be given that backup too. A fork that 0.4.0 made, and that had not opened its backup before the upgrade, must be made again.
