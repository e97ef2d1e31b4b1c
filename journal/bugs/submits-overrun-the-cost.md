# Submits overran `stop.cost`

**Found by** a model that checked records of clients.

**How it showed.** With clients that kept submitting, a budget of 200 was billed 708, and the bill grew until they stopped.

**Cause.** The cost limited only breeding. Submits went ahead of the paid children, and the rule is met only once none of those waits.

**Fix.** A submit takes the place of a child in the peer's share, and counts as owed while it runs. One that the share does not cover waits, and holds up no child. Where evaluations are free, nothing changes.

**Test.** `test_submits_do_not_overrun_the_cost` in `tests/peer/test_paid_work.py`, which spent 511 of 150.

**What the fix broke.** While a peer with a paid child was down, the cost was never spent, and a submit at another got no answer at all. A model that tested the fix found that. Such a submit now gets 503 after 5 s (`test_a_submit_that_the_cost_does_not_cover_is_refused_in_time`).
