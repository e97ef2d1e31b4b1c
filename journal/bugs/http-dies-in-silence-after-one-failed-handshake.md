# HTTP died in silence after one failed handshake

**Found by** a model that read the code for faults.

**How it showed.** The first TLS client came while the installation could not be read. The peer went on evaluating, never answered again, and logged nothing.

**Cause.** The failed import ended the task that accepts connections, and nobody watched that task. The same held for the evaluators' tasks, the dialers, name lookups and every thread.

**Fix.** A failed import costs that one connection, and is logged. If the accepting task fails, so does the server, and the peer saves and exits. Any other task or thread that dies raises its error in a callback of the loop, which ends the peer as a crash does (`host/background.py`).

**Test.** The last two in `tests/web/test_failing_peers.py`, and `test_a_thread_or_a_task_that_dies_stops_its_peer` in `tests/ring/test_bad_requests.py`.

**Cost.** A bug in a thread now costs a restart.
