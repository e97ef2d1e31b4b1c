# A TLS server name that was not ASCII printed a traceback

**Found by** a model that read the code for faults.

**How it showed.** Each such hello put a traceback in the peer's log (5 of 5), and needed no token.

**Cause.** Python decodes the name before it calls the server's callback. It refuses the handshake, and reports the error as unraisable.

**Fix.** That one report is dropped during a handshake.

**Test.** `tests/web/test_odd_server_names.py`.

**Cost.** None.
