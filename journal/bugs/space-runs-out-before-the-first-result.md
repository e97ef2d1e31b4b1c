# An endless space "ran out" before the first result

**Found by** a model that tested restarts and the finish.

**How it showed.** `random` raised `Infeasible` for all but 1 draw in 5,000. The run ended as exhausted with no evaluation, after 400 to 1,000 draws a peer.

**Cause.** A peer with empty islands was stuck after 100 fruitless draws, and an infeasible draw counted as a known structure.

**Fix.** A peer is stuck after 2,000, whatever its islands hold, and 25 infeasible draws count as one. With empty islands it still asks others for parents after 100, but does not rest for that.

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** A problem whose every draw is infeasible takes 50,000 draws a peer to end.

**Tried and failed.** The limit of 2,000 alone was rejected: three peers would miss 1 in 5,000 in about three runs of ten. Not counting infeasible draws would let a mistaken constraint run for ever.
