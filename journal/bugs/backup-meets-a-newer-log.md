# A backup that was copied over a crashed folder was damaged by that folder's log

**Found by** a model that tested the operator's tools.

**How it showed.** After `cp -a BACKUP/. DIR` on three killed peers, all three databases had to be rebuilt. Each peer lost 20 to 27 candidates, and some leaders' weights were gone. The peers said so.

**Cause.** SQLite deletes its log at a clean exit, so a backup has none. The crashed peer's `peer.db-wal` stayed, and was applied to the older database. Nothing ties a log to one version of a database.

**Fix.** A peer leaves an empty log when it exits. A backup has that file, and the copy overwrites the newer one. In two more runs no database was damaged.

**Test.** `tests/host/test_backup_over_a_folder.py`. The test of rebuilding now expects the empty log beside the database.

**Cost.** One empty file. A backup from an earlier release lacks it, so the manual still says to move the folder away first.
