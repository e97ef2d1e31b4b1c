# Peers that waited for a first result bred and claimed 2,000 repeats at a time

**Found by** a campaign of random scenarios (seed 51000266). It was never released.

**How it showed** In simulation, 30 peers with 8 evaluators each had all of a space of 150 structures under way. They refused each other 23,000 claims within a twentieth of a second, and the scenario did not end in 150 s.

**Cause** A peer with empty islands used to rest after 100 repeats. That was raised to 2,000, so that a space with few feasible points is neither slowed nor called exhausted. It also took the rest from peers that only had to wait.

**Fix** With empty islands, a peer rests for a second if most of its last 100 repeats are being evaluated, here or elsewhere. It does not count as stuck for that.

**Test** `tests/peer/test_rest_when_stuck.py`. The seed now passes.

**Cost** None beyond the released behaviour.
