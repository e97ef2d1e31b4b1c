# A restore to as many peers dropped leaders if `archive.disk_mb` was tight

**Found by** a model that read the code.

**How it showed.** One of 28 simulated restores from five peers to five lost a leader that fitted. And in 6 of 20 computed cases, five even segments had room for 2 to 5 fewer leaders than those of a ring that had grown from three peers to five.

**Cause.** The floor rises to the last leader before the first that overfills a segment. During an import, leaders between those two may be yet to come. Also, a restored ring has even segments, whatever the old one had.

**Fix.** While a restore imports, the segments pool their room, as in a ring that has shrunk. That does not help once the import has ended, so the loss on other segments is open. Pooling for good was not tried, since a restored ring would then never keep to its budget.

**Test.** The last of `tests/peer/test_imports_of_a_backup.py`. `tests/known_issues/test_tight_restore.py` is expected to fail.

**Cost.** During the import, leaders can take more than `archive.disk_mb`.
