# One frozen peer counted as three crashes

**Found by** a model that tested the clients.

**How it showed.** A harmless submit raised `Deadly` after 19 s of a patience of 200 s.

**Cause.** Each idle connection that broke was counted, though it does not show that the peer was up when the request was sent.

**Fix.** After a drop the client closes all its idle connections, so each further drop follows a handshake.

**Test.** `test_old_connections_to_one_frozen_peer_are_not_three_crashes` in `tests/web/test_failing_peers.py`.

**Cost.** A handshake for each of those connections.

**Rejected.** Counting different addresses. One peer that its launcher restarts could then be killed without end.
