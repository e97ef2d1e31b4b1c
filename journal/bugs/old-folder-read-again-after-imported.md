# A peer read an old folder again after another had said that it may go

**Found by** `test_imported_is_logged_only_when_no_folder_is_needed`, when an unrelated change shifted the timing. It then failed with 4 of 8 seeds.

**How it showed** In simulation, peer 0 read a folder and logged `imported` at 4.8 s. Peer 1 imported the same folder at 5.9 s. Nothing was lost.

**Cause** A peer that has read a folder no longer names it in its row. That row reached the other peer before the run state, which says that the folder is read. So the folder seemed free.

**Fix** A peer catches up with the run state before it takes a folder that is not its own, as it did before it took a copy.

**Test** `tests/peer/test_import_once.py`.

**Cost** One quorum round for each such folder.
