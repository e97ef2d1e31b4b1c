# A machine that was wiped after the upgrade was not known again

**Found by** a model that tested the operator's tools.

**How it showed.** A ring of `ec17ae2` was launched with `--host NAME`, and upgraded. A machine whose folder was then wiped joined under a new id and said `new`. Its old id held up the finish. The same model read that a folder which is wiped after a takeover would fare alike, and a test confirmed it.

**Cause.** The ring knows a wiped peer by its *seat*, a hash of its machine and folder, and kept only the seat at which it had joined. The launcher now passes its host as the machine's name, which changed the hash. So does a takeover, or a move of the folder.

**Fix.** A member that runs at another seat than the config's says so in its row, and an applicant looks there too. For a machine that is wiped before it has run the new release, the applicant also tries the seat that it would have without a name.

**Test.** `tests/ring/test_changed_seats.py`.

**Cost.** A row is 1 byte longer, and 5 for a member that has moved.

**Tried and failed.** Considered and rejected: bringing the config's seats up to date. Each move would cost an epoch, and a machine that is wiped during the upgrade would still be missed.
