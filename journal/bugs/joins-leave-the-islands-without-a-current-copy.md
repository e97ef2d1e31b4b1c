# After a wave of joins, a peer's islands had no current copy

**Found by** a model that checked a record of clients' requests.

**How it showed.** A ring grew from 4 to 16. A founder with 120 MB of islands and an uplink of 100 Mbit/s lost its disk while it copied them to the newcomers. It recovered a state that was 22 s old, though all its holders were up.

**Cause.** All three displaced holders stopped getting deltas at one moment, before any new one had a first copy. The gap was three times the state over the uplink.

**Fix.** For each new holder that has confirmed nothing yet, one displaced holder is kept current.

**Test.** `tests/peer/test_narrow_uplinks.py`, `test_displaced_holders_are_kept_current_until_the_new_ones_have_the_islands`. Simulated, the newest copy was up to 29 s old before the fix.

**Cost.** Up to three more deltas every 3 s, while first copies are being made.

**The holder's side.** A displaced holder takes its copy for a cache. With a full cache it evicted one that was 7 s old, though the owner might still count on it. It now keeps each for 15 s after its last change (`tests/peer/test_cached_copies.py`).
