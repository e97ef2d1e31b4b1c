# After a stop and a `continue`, a finite space ran out early

**Found by** a model that reviewed the design.

**How it showed.** A simulated run ended with "the search space has run out" after 278 of 300 structures, and the checker passed it.

**Cause.** A granted child that was given up at the stop was deleted. Its claim then counted as settled, so its owner marked it as known.

**Fix.** A stop puts such children off, and they are evaluated after the `continue`. The checker demands a kept result for every structure of a space that has run out.

**Test.** The scenario `stopped-early-then-runs-out`.

More is in [Scenarios that could not fail](../harder-scenarios.md).
