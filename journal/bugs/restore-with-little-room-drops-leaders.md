# A restore to as many peers dropped leaders if `archive.disk_mb` was tight

**Found by** a model that read the code.

**How it showed.** One of 28 simulated restores from five peers to five lost a leader that fitted. And in 6 of 20 computed cases, five even segments had room for 2 to 5 fewer leaders than those of a ring that had grown from three peers to five.

**Cause.** The floor rises to the last leader before the first that overfills a segment. During an import, leaders between those two may be yet to come. Also, a restored ring has even segments, whatever the old one had.

**Fix.** While a restore imports, the segments pool their room, as in a ring that has shrunk. That did not help once the import had ended. So a restored ring now pools for good, and so does any ring that a member has left: a leave and a join also draw segments anew, at the same number of peers.
We had guessed that such a ring would never keep to its budget. It does as a whole, since pooling keeps no more leaders than the floor had, and no more than fit into all segments together.
Pooling in every ring is one character shorter. It was not chosen, since a ring that has only grown would then overfill single disks with no leader at stake.

**Test.** The last of `tests/peer/test_imports_of_a_backup.py`. `tests/peer/test_tight_restore.py` has the computed cases.

**Cost.** In such a ring, the leaders on one disk can take more than `archive.disk_mb`.
