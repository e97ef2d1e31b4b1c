# Forks and backups took a volume that was away for an empty one

**Found by** a model that tested the operator's tools.

**How it showed.** The old peers' `bundles/` were mounted 15 s late. The fork lacked 60 of 60 archived results, and every peer logged `imported`. With the old folders away for 5 s, it lacked 55 results and 170 of 175 rows.
A backup of a stopped ring whose mount was away for 3 s exited 0 with none of 517 rows.

**Cause.** The readers of stopped folders took "no such file" for proof that a file was lost, and an absent folder for an empty one.

**Fix.** An absence counts only if it is seen before and after the folder's database is seen in place. A fork also waits while a marked volume is not mounted, or while a disk that holds entries has no large weights at all, since 0.4.0 marked no volumes.

**Test.** `tests/ring/test_fork_of_absent_volumes.py`.

**Cost.** A fork waits for an old folder that has lost all its large weights for good, until `fork.without` gives that up.
