# A fork with the same settings drops acknowledged submits

**Found by** a model that tested the operator's tools.

**How it showed** With 300 leaders of 25 KB in a budget of 15 MB, 9 to 12 of 12 acknowledged submits were 404 in the fork, which exited 0 (3 of 3 runs).

**Cause** The finish marks every leader as archived. The import sent them, best first, through the submits' share of the budget. The real submits came last, found no room, and fell below the floor as ordinary results.

**Fix** No archived entry is left out any more. Before it reads a folder, a peer estimates the size of the whole old archive from it. If that is over 1.1 times the new ring's budget, the import waits, and `status` gives the `configure` command.

**Test** `test_what_was_archived_is_archived_again_...` and `test_an_old_archive_that_does_not_fit_...` in `tests/peer/test_imports.py`. The checker no longer excuses an entry for want of room.

**Cost** With the new leaders, a disk may hold up to twice its budget. A fork into much less room needs an operator.

**Tried and failed** Archiving whatever the budget, as after a drain: one random scenario then held 3.2 times its budget. Rejected: sending the poor entries first. The old leaders would then be only leaders, and better results would push out entries that had been acknowledged.
