# Without a hub, every peer took the last evaluation of a budget

**Found by** a campaign of random scenarios (seed 42520350 on `35cc440`).

**How it showed** In simulation, a run was continued with one more evaluation while 12 of 26 peers lost power. Twelve others each took a share of one.

**Cause** No hub answered within 6 s, so each peer took an even share of what was left, rounded up.

**Fix** The share is rounded down. The remainder goes to the peers with the lowest ids among those that are up.

**Test** `tests/peer/test_budget_with_absent_peers.py`.

**Cost** If the peer whose turn it is has just died, the last evaluations wait for a hub, or for another 7 s.
