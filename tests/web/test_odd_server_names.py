"""A name in a TLS hello comes before any token, so it must not reach the peer's log."""

import contextlib
import ssl
import sys

from evoring.web.session import Session
from evoring.web.tls import Authority


def test_a_server_name_that_is_not_ascii_is_refused_without_a_traceback(monkeypatch):
    reported, sent = [], ssl.MemoryBIO()
    monkeypatch.setattr(sys, "unraisablehook", hook := reported.append)
    client = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="bxxcher")
    with contextlib.suppress(ssl.SSLWantReadError):
        client.do_handshake()
    session = Session(Authority("secret", "run").server_context("127.0.0.1"))
    assert not session.open(sent.read().replace(b"bxxcher", "bücher".encode()))
    assert session.has_ended and not reported and sys.unraisablehook is hook
