# A run could finish before a retired peer's state was adopted

**Found by** a model that tested the core, by reading.

**How it showed.** In the simulator, two peers were retired 0.4 s apart, and the operator's peer was made to do no more after it had written the second retirement. The finish came 2.6 to 3.9 s before the adoption (12 of 12). Peers may exit by then, and the retired peer's outbox may hold leaders. The adoption won in all of 310 runs with plain faults, and of 30 with that halt but only one retirement.

**Cause.** The finish stops waiting for a peer once it is retired, but its holders count as busy only once a config has removed it. Whoever retires a peer proposes that config at once, which hid the gap.

**Fix.** A peer counts as busy while it knows of a retired member.

**Test.** `tests/peer/test_adoption_before_the_finish.py`.

**Cost.** In that case the finish waits about 3 s for the removal.
