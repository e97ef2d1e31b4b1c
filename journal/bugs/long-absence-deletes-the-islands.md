# Peers deleted their islands' weights once a volume was back after over two minutes

**Found by** a model that tested the core.

**How it showed.** `bundles/` of all three peers was away for 135 s. After its return, 24 of 26 members of islands and 15 of 16 lineages' bests were gone, and their intact files were deleted. A backup during the outage exited with 0, and shrank the good one from 72 results to 17.

**Cause.** After two minutes every peer said that it lacked the files. The makers then forgot those results, so nothing named the files. A seal listed no result that was set aside.

**Fix.** That verdict now only lets the run go on. Members, lineages' bests and the outbox's results are set aside in the saved state, and return with their files. Those that count as lost are sought in turns, one every 5 s, since each search asks the whole ring.

A seal lists them, so a backup keeps those that it has, and is incomplete without the others. It does without one only if every member lacked it, and its maker saw it absent from a folder that was in place. A backup that lacks a lineage's best is now incomplete too.

**What failed.** At first every result that returned was offered as a lineage's best. Leaders that other peers had made then displaced the peer's own bests. Staying unsure for as long as a folder is away was not tried: after a restart, a plain folder that was moved looks like one that was deleted.

**Test.** `tests/peer/test_long_absence.py`.

**Cost.** Results whose weights are really gone stay in the state, up to 1,000 more than twice the islands and the leaders, and `status` shows `lost_weights` after a restart too. If only another peer's copies come back, the first may be found only in its turn. Backups are incomplete while a member that may have such weights is down. Weights pass for gone, though they still return, if the maker has restarted without its files and no mark says that a volume is missing.
