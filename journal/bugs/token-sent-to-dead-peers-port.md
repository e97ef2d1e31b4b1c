# Clients sent the API token to whatever had a dead peer's port

**Found by** a model that tested the documented limits, and by an earlier check of `status --dir`.

**How it showed.** A mock that listened on a stopped peer's loopback port received the token in clear text.

**Cause.** Clients spoke plain HTTP on loopback. They had since been made to use TLS there too, which ended the reported case. A client with only the token still asked for a proof that any process could fetch from a live peer and pass on.

**Fix.** That proof now covers the address at which the peer was called, so one that is relayed does not match. `curl` on loopback works as before.

**Test.** `tests/web/test_tls.py`, and `test_a_stranger_cannot_get_the_token_by_relaying_a_live_peers_proof` in `tests/web/test_failing_peers.py`.

**Cost.** A client with only the token cannot go through a tunnel, and is told to use a client file. The dashboard [had the same fault](dashboard-key-goes-to-a-relay.md).
