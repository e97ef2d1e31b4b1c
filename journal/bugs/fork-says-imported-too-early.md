# `imported` is logged after each folder, so following the docs deletes unread ones

**Found by** a model that tested the operator's tools.

**How it showed** 24 peers were forked into 3, and the old folder was deleted once each had logged `imported`. The fork finished without 271 to 286 of 766 entries (4 of 4 runs).

**Cause** The event was logged for each folder, and nobody missed a folder that vanished before it was claimed.

**Fix** A peer holds its `imported` events back until every folder that it has seen is read, by whichever peer, and it needs no copy any more. `import_read` tells of each folder. One that is deleted too early stays owed. See [What a fork owes](../what-a-fork-owes.md).

**Test** `test_imported_is_logged_only_when_no_folder_is_needed` in `tests/peer/test_imports.py`.

**Cost** None.
