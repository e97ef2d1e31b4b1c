# A resumed peer lacked a result that only unsaved migrants had outdone

**Found by** a campaign of random scenarios (seeds 42517681 and 42524569 on `35cc440`).

**How it showed** In simulation, a peer was killed and said `resumed`. A result that it counted was better than its island's worst member, and was not on the island (P2).

**Cause** An evaluator drops the weights of a result that would enter no island. That bar came from the islands in memory. Migrants raise it, and no spool has them.
A kill before the next commit took away the migrants, and the result that they had kept out. It was below the floor, so no leader was lost.

**Fix** The bar is the lower of the present one and that of the last commit.

**Test** `tests/peer/test_unsaved_migrants.py`.

**Cost** The bar rises about a second later, so a few more results bring their weights from the evaluator to the peer. Not measured.

**Tried and failed** Random kills did not show it in 9 short runs of 8 peers: it needs a result between the two bars within one second. The test sets those fitnesses.
