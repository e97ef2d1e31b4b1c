# A fork lost results if one machine imported a backup and another folders

**Found by** a model that read the code. Another reproduced it with real peers.

**How it showed.** The old ring had six peers. One new machine was given one old folder as `--from`, and a second the backup. In two runs the fork finished without 11 of 236 and 15 of 246 archived results, and every peer said that the old folders could go. The only warning was that some leaders were missing. With the backup alone, all 347 of 347 arrived.

**Cause.** The ring notes what it has read by number, and a backup's parts 0 to 7 have the same numbers as the old peers. So the folder of peer 0 counted as part 0 of the backup.

**Fix.** The run file says whether a fork imports a backup (`fork.is_of_backup`), and a `--from` of the other kind is refused. A restored run refuses folders too. Other numbers for a backup's parts were not tried, since imports that are under way have stored these.

**Test.** `tests/ring/test_fork_of_one_kind.py`.

**Cost.** To launch a cluster from a backup, `evoring fork` must be given that backup too. A backup is refused only when it is first named, so that an earlier release's import goes on. An `evoring peer` that already has a database can therefore still be given a backup in a fork of folders.
