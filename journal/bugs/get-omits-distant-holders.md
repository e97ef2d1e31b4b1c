# `get` left out healthy holders in other sites

**Found by** a model that reviewed the design.

**How it showed.** With sites of 72, 9 and 9 simulated peers, 100 ms apart, 467 of 985 answers named fewer than three holders. A test on real processes had met the same on a busy machine, and had been changed to retry.

**Cause.** Once one holder had answered, the others got a fixed 80 ms.

**Fix.** A find waits for every holder that is not suspected, for two tries and [that holder's distance](../waits-by-round-trip.md).

**Test.** `tests/peer/test_reads_across_sites.py`. `tests/ring/test_run.py` no longer retries.

**Cost.** While a holder has vanished and is not yet suspected, a `get` takes 240 ms and not 80.
