# A database that was deleted under its peer still counted as a copy

**Found by** a model that read the code for faults.

**How it showed.** The folders of an entry's three holders were emptied under their running peers, 35 s apart. Nothing was repaired, all seven peers exited 0, and after the restart the entry was a sure 404. On later code the entry came back in that script, though the three databases were lost as before.

**Cause.** SQLite goes on writing to a file that has lost its name, and reports nothing.

**Fix.** After each batch of writes, and before any is acknowledged, the database and its log must be the files at their paths. If not, the open connection still has everything, and is copied into a new file. The folder, its labels and the event log are made again too. If the copy fails, or another file has the name, the database counts as damaged: the peer answers nothing until it is rebuilt, so the ring replaces its copies. A peer that exits in that state exits 1.

A folder that was moved, or whose mount has gone, is waited for: a second one at the old path would make the moved one an old disk. If the folder above was deleted too, the user has deleted the ring, and the peer exits 2.

**Test.** `tests/host/test_trusted_database.py` deletes each file and the folder, moves the folder, and replaces the file.

**Cost.** Two `stat` calls for each batch of writes.

**Tried and failed.** At first every deletion counted as damage, and went through the rebuild. That lost nothing that was committed, but a SIGTERM just after the deletion exited 1, and said that results were lost. Exiting, so that the launcher starts the peer on an empty folder, was rejected: a ring of one would lose everything.
