# An export passed over an unreadable disk, and exited with 0

**Found by** a model that fixed backups.

**How it showed.** `export`, `history` and `report` of a stopped ring named a disk that gave an error, wrote what the others had, and exited with 0. A script could then delete the run.

**Cause.** The error was only one of the notes.

**Fix.** A source keeps its failed reads apart. The commands refuse before they write, unless they have `--partial`.

**Test.** `tests/ring/test_unreadable_disks.py`.

**Cost.** A script that exports past a failed disk needs `--partial`.
