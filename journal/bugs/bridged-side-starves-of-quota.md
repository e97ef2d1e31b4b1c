# A peer that the token passed by got no share of the budget

**Found by** a model that tested restarts and the finish.

**How it showed.** With `stop.evaluations`, a peer that reached only a bridge idled for 40 s, until the heal.

**Cause.** A peer renewed its quota only while it held the token.

**Fix.** Shares come from a hub, and a peer that no hub answers takes an even share of what it knows to be left. No peer needs the token in order to evaluate.

**Test.** `tests/peer/test_no_progress.py`, which was written after the fix.

**Cost.** Each side of a partition may spend what is left of the budget.
