# A fork drops a dead machine's islands, though the imported folders hold copies

**Found by** a model that tested the documented limits.

**How it showed** Of four machines one died with its disk. The fork of the other three lacked 125 of its 125 members, and said nothing (3 of 3 runs).

**Cause** A peer could not know whether another machine had that folder, so it took a copy only if the old ring had run in one folder, or had retired the peer.

**Fix** Members tell each other which folders they can read. Once none can read an old member's, its holders import their copies. The folder stays owed, since the copies may be seconds behind and three missing neighbours leave gaps. `status` gives the command that gives it up. See [What a fork owes](../what-a-fork-owes.md).

**Test** `test_a_dead_machine_is_imported_from_its_copies_and_owed_until_it_is_given_up` in `tests/peer/test_imports.py`. The script then found 0 of 80 members missing.

**Cost** Such a fork does not finish until an operator runs `evoring configure 'fork.without=[ID]'`. If a machine merely joins late, its islands are imported by its holders too.

A damaged folder had the same fault: what could not be read was left out, though its holders had it. Their copies are now imported too (`test_the_copies_make_up_for_a_folder_that_is_damaged`). Both held only [while the holders stayed](leavers-take-the-import-of-copies-with-them.md).

The finder also missed 38 of 119 members of a peer that had been retired first. That is selection. In a rerun, 23 of the 24 missing were on the old islands that were imported, and each new open island was full, with 200 members. A full island drops only its worst.
