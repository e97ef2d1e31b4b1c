# A submit waited for ever on a connection that a firewall forgot

**Found by** a model that read the code for faults.

**How it showed.** The entry was archived, and the command still waited 120 s later.

**Cause.** As [after a quick reboot](submit-hangs-after-quick-reboot.md).

**Fix.** The same. The probes also keep a firewall from taking the connection for idle.

**Test.** `tests/web/test_failing_peers.py`, `test_a_submit_whose_connection_is_forgotten_is_sent_again`, drops the socket's packets with a filter.

**Cost.** As there.
