# Lists were exact without the results of a slow peer

**Found by** a model that listed the limits of the promises, and one that tested the limits.

**How it showed.** `top` called its ranks exact while a peer that was passed over held a better result. Once, for 4 s after a wiped peer came back, it lacked two of that peer's results and counted nobody as unreachable.

**Cause.** No poll waits for a slow peer, so nobody knew what it held. A peer that was restoring its results answered polls like any other.

**Fix.** Twice a second, a slow peer tells three successors its best overdue result, and they answer for it. A restoring peer counts as unreachable for the 1.5 s after which no rank is exact anyway. Waiting for the slow peer again was rejected, since that had left [no list exact](../slow-machines.md).

**Test.** `tests/peer/test_slow_peers.py`. The second sighting was never reproduced, so that cause comes from reading.

**Cost.** Six datagrams a second from each slow peer.

**What is left.** Its word is as late as the peer is slow.
