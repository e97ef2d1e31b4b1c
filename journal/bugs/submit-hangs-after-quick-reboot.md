# A submit waited for ever after its peer's machine rebooted

**Found by** a model that tested the clients.

**How it showed.** The machine died without closing the connection, and was back within 15 s. The submit still waited 100 s later.

**Cause.** The client asked on another connection whether the peer lived, and never probed the one that it waited on.

**Fix.** Its connections have TCP keep-alive, and break after four thirds of `timeout_s` without an answer to the probes. A request whose connection broke is sent once more on a new one, where it joins the evaluation if that is still under way.

**Test.** `tests/web/test_failing_peers.py`, `test_a_submit_whose_connection_is_forgotten_is_sent_again`.

**Cost.** A probe every 5 s on an idle connection.
