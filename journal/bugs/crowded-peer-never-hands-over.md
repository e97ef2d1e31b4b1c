# A peer on a full core offered no segment again

**Found by** a model that tested the fixes to the protocol. One of them caused it: before, it took a steady lag of over 50 ms.

**How it showed.** With loops that lagged by 20 to 50 ms:

- A drained peer was still there after 60 s, and one with notice exited as a member.
- After 25 s of packet loss, a fallback holder died, and the two other holders 60 s later. Acknowledged entries were lost, under "none is missing".
- A ring finished 62 s after `stop`, with 6 of 500 leaders not archived.

**Cause.** To spare its core, such a peer offered no segment again that a holder had once confirmed, as new entries come with all their copies. But some of those go to a fallback, and only an offer brings them to their holders. A hand-over also needs a confirmation of what the segment has now.

**Fix.** The exception is gone. A crowded peer offers a changed segment every 10 s like any other, and only does not hurry at the finish.

**Test.** `tests/peer/test_crowded_repair.py`.

**Cost.** Those offers, on a core that is full.

**Tried and failed.** The first fix excepted only leavers, and had the others wait for the audit, every 300 s.
