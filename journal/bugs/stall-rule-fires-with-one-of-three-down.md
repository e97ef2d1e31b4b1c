# The stall rule ended an improving run while one peer of three was down

**Found by** a model that tested restarts and the finish.

**How it showed.** With a limit of 400, one peer of three was down for 30 s. The run ended for a stall, though the longest true one was 95 evaluations.

**Cause.** The rule looked at the best, which moves only with all three copies.

**Fix.** A higher score on any peer is an improvement, with its copies or not. A peer whose check is evaluating a higher score again does not confirm a stall. See [how a stall is counted](../stall-rule.md).

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** The token carries one more count for each peer.
