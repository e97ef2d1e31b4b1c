# Tests of real processes failed CI at random

**Found by** CI, which refused the same work twice, and by a model that looked for the causes.

**How it showed.** `test_twelve_peers_finish_a_pitch_search_through_crashes` got four holders where it wanted three. The example's test waited 90 s for a peer to evaluate.

**Cause.** Each was the test's own fault, and most came from one slow sync on a busy disk:

| The test assumed | But |
|---|---|
| Exactly three holders | After half a second a spare is asked, and all that finish together are named |
| Every peer gets a part of the budget | The others may spend it before a slow peer begins |
| An intact disk says `resumed` after a kill | A copy may be newer than that disk |
| An event is in the log once HTTP shows it | The log has its own writer |
| `get` names every holder | It leaves out one that is 80 ms slower than the first |
| Peers answer after the finish | They exit 5 s later |
| A peer exits within a grace of 1 s | One sync may take longer |
| No child has its parent's `x` | One that changes only another parameter does, in 2 of 24 searches |

**Fix.** Each assumption became a wait on an event, or the exact condition that the promise states. CI also fails on a skip that it does not expect.

**Test.** The tests themselves, run with every sync held for 1.5 to 2 s in each 5.3 s, and on starved cores.

**Cost.** None.

**Tried and failed.** Starving the cores alone showed none of them, so the tests had passed every run before CI.
