# A seeded generator was reseeded in each evaluator

**Found by** a model that tested how problems are run.

**How it showed.** Three evaluators drew three validation sets, none that of the seed. Forks also shared any name that the constructor took from the clock.

**Cause.** Workers were forks of one load, and evoring guessed what they must not share.

**Fix.** Each worker loads a user's problem afresh.

**Test.** `tests/host/test_fork_server.py`.

**Cost.** A load after each failure. Seeded noise repeats in each evaluator.
