# The simulator's watchdog took a garbage collection for a peer that spins

**Found by** a model that was fixing forks, when a test of a planted bug failed once.

**How it showed.** The simulator reported 5.7 s of CPU without a wait, and the same seed passed alone.

**Cause.** The collector runs seldom in a simulation, and one run of it freed the earlier simulations of that test process.

**Fix.** The watchdog leaves the collector's time out.

**Test.** `tests/proving/sim/test_watchdog.py`.

**Cost.** Two readings of a clock for each collection.

**Tried and failed.** Forgiving any interval that had a collection was rejected: a loop that allocates would never be caught.
