# Migrants that were dropped had displaced a peer's own results

**Found by** a campaign of random scenarios (seeds 850000066 and 850000154 with `--zones`, on `5dd78638`).

**How it showed.** A restart reported that it had kept a result which its islands lacked, though no whole population had outdone it (P2).

**Cause.** On [a congested link](congested-link-starves-the-other-zone.md#sending-less), a peer dropped the migrants that the other zone lacked. What those had displaced, or kept out, did not come back.

**Fix.** No migrants are dropped. To put the displaced members back would not do, since an evaluator discards the weights of a result that the islands would refuse.

**Test.** `test_no_island_loses_members_to_a_congested_link` in `tests/peer/test_shared_link.py`.

**Cost.** On a link that narrows to a fifth of the new results, the other zone's copy gets about 2 s older (simulated).
