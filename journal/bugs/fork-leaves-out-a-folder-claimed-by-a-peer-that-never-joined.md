# An old folder is left out if its claimant never joins, is given up or is replaced

**Found by** a model that tested the operator's tools. Random scenarios had shown the claimant that is given up.

**How it showed** One of five launchers was preempted before `start --min-peers 4`. The fork finished with 4 of 5 folders, and said nothing (2 of 2 runs). By reading, a machine that was replaced in mid-import by one without the old folder waited for ever.

**Cause** A claim was a link that nothing ever released, and only the claimant knew that its folder was unfinished.

**Fix** Claims are gone. Each member says in its row which owed folders it can read and has begun, and the rest are shared out among members. See [What a fork owes](../what-a-fork-owes.md).

**Test** The two `test_others_import_the_folder_of_...` in `tests/peer/test_imports.py`. The checker now demands every folder at the finish; it had excused these cases.

**Cost** A folder that passes to another peer is read again from its beginning.
