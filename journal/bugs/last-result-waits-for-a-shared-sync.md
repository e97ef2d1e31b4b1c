# The last results of a run waited for a sync to share

**Found by** the simulated tests, after several fixes were merged.

**How it showed.** A run on links of 10 Mbit/s finished after 45.007 s, where its test allows 45 s.

**Cause.** Holders put off the commit of a new leader for 0.3 s, so that it shares the sync of their next results. After a stop, no further evaluation begins.
That was half of the 0.6 s between the last evaluation and the finish. It showed once the first results were
[paced by their copies](busy-peer-outruns-the-copies-of-its-islands.md), since the peers' evaluations of 5 s then no longer begin together.

**Fix.** Once a run has a reason to stop, new leaders are committed at once.

**Test.** `tests/peer/test_slow_links.py`. Its limit of 45 s was wrong: the stop comes at 40 s, and on 7 of 12 seeds an evaluation of 5 s begins at 39.7 s or later.
On six seeds, it now demands that none begins after the stop has spread, and that the finish follows the last within 0.5 s. That takes 0.2 to 0.4 s.

**Cost.** Each result that ends after the stop may cost its holders a sync of its own.
