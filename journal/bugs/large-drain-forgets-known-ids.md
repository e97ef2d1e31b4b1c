# A large drain made the ring forget what it had evaluated

**Found by** a model that tested the ring's controls.

**How it showed.** After 15 of 18 peers were drained at once, 36 of 1,000 structures were evaluated again.

**Cause.** The known ids were no part of the hand-over. An heir fetched them from its next three neighbours, however many segments it took.

**Fix.** Whoever loses keys through a departure offers them to their new replicas, and a drain waits for that. A peer with notice does not, since a repeat costs less than a missed notice.

**Test.** `tests/peer/test_agreed_rules.py`.

**Cost.** A few offers for each leaver.
