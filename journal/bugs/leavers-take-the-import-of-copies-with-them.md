# Peers that left a fork took the import of copies with them

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** One old folder of four was damaged. The three peers that had read the other folders got notice while they imported the copies of its islands. Three others stayed, logged `imported`, and finished without 84 of its 85 members. With that folder deleted and given up, 82 were missing.

**Cause.** Only the reader's own state knew of the copies in a folder. The ring had the folder as read, so nobody opened it again.

**Fix.** The run state now says which folder holds a copy of whose islands, until that peer's own folder has been read whole or a copy has been imported. If the peer's folder is damaged or given up, the folders with its copies are owed again, and are shared out like any other. If nobody can read them, the run waits and `status` names them.

**Test.** `tests/peer/test_imports_of_copies.py`.

**Cost.** Two more fields in the run state. During an import it holds up to three pairs of ids for each old folder that is not read yet.

**Tried and failed.** Letting heirs adopt the pending copies was rejected: an heir may not see the folder, and would finish without them in the same silence.
