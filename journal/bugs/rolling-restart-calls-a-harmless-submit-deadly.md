# A rolling restart made the client call a harmless submit deadly

**Found by** a model that tested the fixes for submits, commands and exports.

**How it showed.** Three peers got SIGTERM in turn, and exited with 0, while a submit of 40 s waited. The client gave up, and said that the structure may kill them.

**Cause.** A peer that stopped in good order closed its clients' connections without an answer, and the client [counts that as a crash](one-submit-crashes-every-peer.md). A restart in the order of the addresses follows the client from peer to peer.

**Fix.** Before the server closes, every request that it has not finished gets 503.

**Test.** `tests/ring/test_orderly_exit.py`.

**Cost.** A request under way has 0.25 s to end when its peer stops.
