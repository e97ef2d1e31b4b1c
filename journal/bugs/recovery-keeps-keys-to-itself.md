# A recovery kept the keys that it learnt of to itself

**Found by** `late-recount` in `tests/peer/test_mended_seeds.py`, once the run finished 2 s after its `recover`.

**How it showed.** 20 s after `recover`, `lost_entries` was 3, where members knew of 5. It was two short on three commits with different timing. On the last, the cause was [another one](../catalogue.md#what-cannot-be-counted), which is open.

**Cause.** The peer that counts a loss for `recover` or `retire` adds keys to its catalogue as published, and told nobody. The others learnt of them by reconciling, which takes two censuses, and a finished run takes none.
A trace showed 60 keys on that peer and 56 on others for 20 s. The holders of those four keys' segments so had no doubt, and nobody looked for them. 0.5.0 has the same code.

**Fix.** That peer broadcasts the keys that are new to it. All had 60 a second later.

**Test.** `tests/peer/test_recounts.py`.

**Not chosen.** Marking them as fresh for the next census. If the peer that takes it has published them already, they stay fresh for ever.
