# Backups and reevaluations used the code from before an update

**Found by** a model that tested the operator's tools.

**How it showed.** With a client file whose `evoring-snapshots` was copied before an `update`, `backup` exited 0 with the old code, and the restored run gave about 300 wrong scores. `reevaluate` ran the old code too.

**Cause.** Both trusted the files beside the run file. A backup only warned, and never for a restored run.

**Fix.** `backup`, `reevaluate` and `export --reevaluations` ask a live ring's members which snapshot they run. With `--data` they take up the updates that lie beside those disks, and compare the snapshots that the results name. With old code the backup is incomplete, and the others refuse. Each peer also keeps the signed update that it runs in its data folder, so a disk that was moved away says which was the last. A disk that only 0.4.0 or earlier has run lacks that file, and there the comparison only catches a run that was never restored and knows of no update.

**Test.** `tests/results/test_old_code.py`.

**Cost.** Two more requests to each member. A frozen one delays the command by some seconds.
