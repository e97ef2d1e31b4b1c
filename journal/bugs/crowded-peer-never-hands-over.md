# A peer on a full core never handed over

**Found by** a model that tested the fixes to the protocol. One of them caused it.

**How it showed.** A peer whose loop lagged by 20 to 50 ms was still there 60 s after its drain. With notice it exited as a member. Before, that took a steady lag of over 50 ms.

**Cause.** To spare its core, such a peer offered no segment again that a holder had once confirmed. A hand-over needs a confirmation of what the segment has now.

**Fix.** A peer that is leaving offers at once, whatever its load. One that stays waits for the next audit, and no longer for ever.

**Test.** `tests/peer/test_crowded_leaver.py`.

**Cost.** None seen.
