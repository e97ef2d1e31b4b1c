# One slow disk idled the other peers of a smaller side

**Found by** a model that tested the core.

**How it showed.** 3 of 7 real peers were cut off, one of them with syncs of 8 s (slept). The two others stopped after 110 evaluations each, and idled for the last 38 s of a cut of 50 s (P7). Nearly every result was a leader of 50 KB.

**Cause.** The fix for [stalled deliveries](finish-waits-for-a-backlog-of-leaders.md#when-deliveries-stall) let a peer go on only if it saw too few holders. A side of three has enough, so it did not count as cut off.

**Fix.** A peer that sees no majority is never held back by its outbox. In two runs of the same case the longest gap was 1.7 s.

**Test.** `tests/peer/test_stalled_deliveries.py`.

**Cost.** Such a side can build a larger backlog, for which [the finish waits](finish-waits-for-a-backlog-of-leaders.md#what-is-left). Here it was 480 results a peer. With the disk mended, the run finished 6 s after a stop that came 3 s after the heal.
