# The bulletin starved the copies of the islands

**Found by** a model that had not written it, on real peers.

**How it showed.** Ten peers with `islands.parents = 8` made results of 15 KB in 0.5 s (slept), on uplinks of 5 Mbit/s. After 35 s the peer with the lowest id lost its disk. It resumed from a state that was over 15 s older than its last evaluation, which breaks P2.

| Run | Its uplink, Mbit/s | Its evaluations, and those of another | Age of the state |
|---|---|---|---|
| Two parents, and so no bulletin | 1.0 | 71, 71 | 1.3 s |
| Before the fix, twice | 4.7 and 5.0 | 20 and 14, about 64 | 24 s and 27 s |
| After it, twice | 4.0 and 4.0 | 62 and 62, about 66 | 1.4 s and 0.7 s |

**Cause.** The root of the tree sends every result to each peer below it, and pages need no credit. Each result also enters the open island, and is copied three times with it. Admission slows only the peer's own evaluations, which were not what filled the link.

**Fix.** A peer adds up what the results that it has swapped cost its uplink, since the oldest copy at a healthy holder was taken. It puts swaps off while that is over 3 s of the uplink's measured speed. The notes wait in the bulletin.

Pulling the results under credit was weighed, and not built. It would bound the pages, but not the migrants that have to be copied.

**Cost.** On such a link the peers learn only a part of each other's results, and the lines of the rungs wait with them.

**What is left.** Nine such peers in two zones, with 10 Mbit/s between them, made 473 evaluations against 631 without the bulletin (one run each). A lost zone resumed within 3 s of its last work.
Putting swaps off while that link is congested gave only 493 and 515, and was not kept.

**Test.** `tests/peer/test_bulletin.py`, `test_results_that_would_fill_the_uplinks_wait_for_the_copies_of_the_islands`. Simulated, the third copy was up to 66 s old before the fix, and 5 s after it.
