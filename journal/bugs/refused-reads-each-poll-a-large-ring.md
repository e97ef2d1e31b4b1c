# While a large ring waited for an absent voter, every reader polled all of it

**Found by** a model that profiled a slow simulation: `--elastic --peers 200-600`, seed 41000100, in which many of 505 peers restart together.

**How it showed.** No promise was breached. The simulator had over four times the events for each peer and second of a usual run at 600, and much of its time went to quorum rounds. In a ring of 36, about 50 refused reads had 26 peers poll 431 times.

**Cause.** A reader whose hub is not sure reads for itself, since the hub may be behind a bad link. After a power cut no hub is sure until every voter has answered. So each read, and each retry of it, polled the ring, until the cores were full.

**Fix.** In a ring of over 32, only a reader that has itself caught up polls in the hub's place.

**Test.** `tests/peer/test_refused_reads_in_a_large_ring.py`.

**Cost.** A peer that has just restarted refuses reads until it has caught up, if its hub is behind a bad link. Peers that did not restart with the rest still poll for their readers.
