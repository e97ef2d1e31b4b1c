# The first copy of large weights shared a narrow link with the others

**Found by** [a reading of changed tests](../changed-tests.md#after-large-weights-and-fronts). The tests of narrow links use weights of 400 KB, which a real peer now carries as bundles. The simulator keeps them in their records, so those tests went on passing on a path that such weights no longer take.

**How it showed.** With bundles on a link of 0.4 MB/s, the newest copy of the islands became 17 s old. P2 allows 15 s.

**Cause.** A lender gave up to eight small bundles their turns at once, so priorities had no effect. All three copies arrived together, and three times as late as the first could have.

**Fix.** While a first copy is late, further copies of the islands get no turn. They get it back when the link's speed falls under three quarters of its highest, so a slow holder cannot keep the link idle.

| Simulated: the greatest age of each of 4 peers, with 4 seeds | Seconds | Evaluations of peer 0 |
|---|---|---|
| Weights in records | 7 to 15 | 10 to 12 |
| Bundles, before | 16 to 18 | 14 to 21 |
| Everything less urgent waits | 8 to 15 | 13 to 21 |
| Only further copies of the islands wait | 9 to 15 | 13 to 21 |

We chose the last, since leaders cannot starve under it. Ages are rounded, and neither path has any slack here: the six first results take 6 s to cross once, beside the leaders.

In `falcon-heavy` the goodput went from 87.0% to 87.6% with seed 0, and from 92.5% to 91.7% with seed 1. That seed fails either way: four leavers before, and three after, had too little time to hand over.

**Test.** Six cases of `tests/peer/test_narrow_uplinks.py` now run both ways.
