# A fork with the same settings drops acknowledged submits

**Found by** a model that tested the operator's tools.

**How it showed** With 300 leaders of 25 KB in a budget of 15 MB, 9 to 12 of 12 acknowledged submits were 404 in the fork, which exited 0 (3 of 3 runs).

**Cause** The finish marks every leader as archived. The import sent them, best first, through the submits' share of the budget. The real submits came last, found no room, and fell below the floor as ordinary results.

**Fix** What the old run acknowledged is archived again whatever the budget, as after a drain. The check for room is gone from the import.

**Test** `test_what_was_archived_is_archived_again_whatever_the_room` in `tests/peer/test_imports.py`. The checker no longer excuses an entry for want of room.

**Cost** A fork onto fewer peers, or with a smaller `archive.disk_mb`, can exceed that budget by the size of the old archive. It then refuses submits until the budget is raised.

**Tried and failed** Rejected: sending the poor entries first. The old leaders would then be only leaders, and better results would push out entries that had been acknowledged. Also rejected: waiting for room, which would stall a fork with unchanged settings whenever its segments are cut differently.
