# One failed read dropped a killed peer's last results

**Found by** a model that tested the operator's tools.

**How it showed.** After a kill, one EIO from a spool file made `export` call a wrong best exact, `backup` exit 0, and a fork log `imported` without those results. Other read errors ended commands with a traceback.

**Cause.** An error without a file name was taken for a spool with gaps, and a failed `read` names no file. Errors were also passed over in reading the folder's id, its `check.passes` and the history beside the spool.

**Fix.** A spool with gaps has its own exception. Every other error goes into `Sealed.errors`, and no rank is then exact. `export` refuses without `--partial`, a fork tries again, and a backup with any such error is incomplete. An `OSError` that reaches the command line is one sentence and status 1.

**Test.** `tests/results/test_killed_folders.py` and `tests/results/test_plain_errors.py`.

**Cost.** A backup of stopped folders of which one stays unreadable is whole only if `--data` names the others.
