# `lineages` left out a restarting peer in silence

**Found by** a model that tested the ring's core.

**How it showed.** In one record, a list lacked the lineages of a peer that had just restarted.

**Cause.** The peer answered before it had restored its islands.

**Fix.** It does not answer until then, and so counts as unreachable.

**Test.** `tests/peer/test_lineages_at_a_restart.py`.

**Cost.** The list waits a moment for such a peer.
