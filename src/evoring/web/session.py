"""The peer's end of one TLS connection, as bytes in and bytes out.

The event loop's own TLS gives every connection 256 KiB to read into, and keeps a buffer as large as the largest answer
that it has sent. Here all connections read into one small buffer, and nothing larger than a record is kept.
"""

import contextlib
import ssl
import sys
from collections.abc import Iterable, Iterator

_RECORD_BYTES = 16 * 1024


class Session:
    def __init__(self, context: ssl.SSLContext) -> None:
        self.has_ended = False  # by the client, or by a fault
        self._has_failed = self._has_shaken_hands = False
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)

    def open(self, received: bytes) -> bytes:
        """The text that is now complete, if any. Reading also drives the handshake, so send `replies` afterwards."""
        self._incoming.write(received)
        text = b""
        try:
            if not self._has_shaken_hands:
                with _without_undecodable_names():
                    self._tls.do_handshake()
                self._has_shaken_hands = True
            while record := self._tls.read(_RECORD_BYTES):
                text += record
        except ssl.SSLWantReadError:
            return text
        except ssl.SSLError:
            text, self._has_failed = b"", True
        self.has_ended = True
        return text

    def replies(self) -> bytes:
        """What TLS itself has to say: its part of the handshake, or an alert."""
        return self._outgoing.read()

    def seal(self, texts: Iterable[bytes]) -> list[bytes]:
        records = []
        for text in texts:
            for start in range(0, len(text), _RECORD_BYTES):
                self._tls.write(memoryview(text)[start : start + _RECORD_BYTES])
                records.append(self._outgoing.read())
        return records

    def farewell(self) -> bytes:
        """Tells the client that nothing was cut off. Its own farewell is not awaited."""
        if not self._has_failed:  # OpenSSL forbids a shutdown after a fatal error
            with contextlib.suppress(ssl.SSLError):
                self._tls.unwrap()
        return self._outgoing.read()


@contextlib.contextmanager
def _without_undecodable_names() -> Iterator[None]:
    """Python refuses a server name that is not ASCII, but also prints a traceback, which anyone could so cause."""
    usual = sys.unraisablehook
    sys.unraisablehook = lambda error: None if error.exc_type is UnicodeDecodeError else usual(error)
    try:
        yield
    finally:
        sys.unraisablehook = usual
