"""A client's connections to one peer: where it is, and one exchange at a time on each.

Every connection is TLS, on loopback too: any process may have taken the port of a peer that has stopped, and only the
certificate shows that this is a peer of the run before the token is sent. A client that has only the token can reach
loopback alone, and has the server prove that it knows the token, and that it listens at that very address.
"""

import errno
import functools
import http.client
import math
import os
import secrets
import select
import socket
import ssl
import time
from collections import defaultdict, deque
from contextlib import closing, suppress
from typing import NamedTuple, Self
from urllib.parse import unquote, urlsplit

from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import Run
from evoring.web.access import PEER_NAME, RUN_HEADER, is_loopback, proof_at

_CONNECT_TIMEOUT_S = 3.0
_LONGEST_QUIET_S = 30
_SLOW_TIMEOUTS = 8


class Request(NamedTuple):
    method: str
    path: str
    body: bytes | None = None
    evaluates: bool = False
    commands: bool = False  # it is sent with the run's revision
    is_slow: bool = False  # like a command, it may wait for disks
    is_harmless: bool = False  # it is sent on, however many peers go down with it


class Dropped(Unsure):
    """The peer had the request, and went down before it answered."""


class Endpoint(NamedTuple):
    host: str
    port: int
    tls: bool  # whether a browser needs it

    @classmethod
    def parse(cls, address: str) -> Self:
        wrong = InvalidInput(f"a peer's address is HOST:PORT, not {address[:80]!r}")
        try:
            parts = urlsplit(address if "://" in address else f"//{address}")
            host, port = parts.hostname, parts.port
            (host or "").encode("idna")
        except ValueError:
            raise wrong from None
        if not host or not port or " " in host or not host.isprintable() or parts.scheme not in ("", "http", "https"):
            raise wrong
        # A name is never trusted to mean loopback, and a peer that listens everywhere is reached there.
        host = {"localhost": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
        if parts.scheme == "http" and not is_loopback(host):
            raise InvalidInput(f"{address} would send the token in clear text; leave out http://")
        return cls(host, port, parts.scheme == "https" or not is_loopback(host))

    @property
    def address(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    @property
    def url(self) -> str:
        return f"{'https' if self.tls else 'http'}://{self.address}"


class Link:
    """The connections to one peer."""

    def __init__(self, run: Run, endpoint: Endpoint, timeout_s: float) -> None:
        self.endpoint = endpoint
        self.run_id = ""  # of the last answer that had one
        self._run = run
        self._timeout_s = timeout_s
        self._headers = {"Authorization": f"Bearer {run.api_token}".encode(), "Content-Type": b"application/json"}
        self._idle_by_pid = defaultdict[int, deque[http.client.HTTPConnection]](deque)

    @property
    def _idle(self) -> deque[http.client.HTTPConnection]:
        """A fork that used its parent's connection could read the reply to another's request."""
        return self._idle_by_pid[os.getpid()]

    def exchange(self, request: Request) -> tuple[int, bytes]:
        """Raises Unsure if the peer fails, and InvalidInput if it is not of this run."""
        was_sent = False
        try:
            connection, was_sent = self._take_idle() or self._connect(), True
            try:
                status, body = self._send(connection, request)
            except OSError as error:
                if not _has_broken(error):
                    was_sent = request.evaluates  # any other may just be slow
                    raise
                status, body = self._send(self._connect(), request)
        except ssl.SSLCertVerificationError:
            raise InvalidInput("its certificate is not of this run, so the token was not sent") from None
        except (OSError, http.client.HTTPException) as error:
            raise (Dropped if was_sent and isinstance(error, OSError) else Unsure)(_reason(error)) from None
        if status == 401:
            raise InvalidInput("it refuses this api_token; is it a peer of another run?")
        return status, body

    def close(self) -> None:
        with suppress(IndexError):  # another thread may take the last
            while True:
                self._idle.pop().close()

    def _take_idle(self) -> http.client.HTTPConnection | None:
        """One that can be read has been closed by its peer."""
        with suppress(IndexError):
            while _can_be_read((connection := self._idle.pop()).sock, 0):
                connection.close()
            return connection
        return None

    def _connect(self) -> http.client.HTTPConnection:
        host, port, needs_tls = self.endpoint
        certificate = self._run.certificate or _derived(self._run)
        trust = _trust(certificate) if certificate or needs_tls else None
        sock = socket.create_connection((host, port), min(self._timeout_s, _CONNECT_TIMEOUT_S))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.settimeout(self._timeout_s)
        _keep_alive(sock, self._timeout_s)
        connection = http.client.HTTPConnection(host, port)
        connection.auto_open = 0  # it would open the new one without TLS
        connection.sock = trust.wrap_socket(sock, server_hostname=PEER_NAME) if trust else sock
        if not trust:
            try:
                self._demand_proof(connection)
            except BaseException:
                connection.close()
                raise
        return connection

    def _demand_proof(self, connection: http.client.HTTPConnection) -> None:
        challenge = secrets.token_hex()
        expected = f'"{proof_at(self._run.api_token, challenge, self.endpoint.host, self.endpoint.port)}"'.encode()
        connection.request("GET", f"/v1/proof?here&challenge={challenge}")
        if connection.getresponse().read(len(expected)) != expected:
            raise InvalidInput(
                "it does not know this api_token, so the token was not sent. Through a tunnel, "
                "use the file that `evoring client-file` writes"
            )

    def _send(self, connection: http.client.HTTPConnection, request: Request) -> tuple[int, bytes]:
        try:
            connection.request(request.method, request.path, request.body, self._headers)
            if request.evaluates:
                self._wait_while_alive(connection.sock)
            elif request.commands or request.is_slow:
                self._wait_for_slow_disks(connection.sock)
            response = connection.getresponse()
            body = response.read()
        except BaseException:
            connection.close()
            raise
        self.run_id = unquote(response.getheader(RUN_HEADER, "")) or self.run_id
        if not response.will_close:
            self._idle.append(connection)
        return response.status, body

    def _wait_while_alive(self, sock: socket.socket) -> None:
        """An evaluation may take minutes. Asking on the side tells that from a frozen peer."""
        while not _can_be_read(sock, self._timeout_s):
            try:
                self.exchange(Request("GET", "/v1/peer"))
            except Unsure as error:
                raise Dropped(str(error)) from None

    def _wait_for_slow_disks(self, sock: socket.socket) -> None:
        """A command takes several syncs, one after another. A frozen peer still gets no more than the timeout."""
        half_s, ends = self._timeout_s / 2, time.monotonic() + _SLOW_TIMEOUTS * self._timeout_s
        with closing(Link(self._run, self.endpoint, half_s)) as aside:
            while not _can_be_read(sock, half_s):
                try:
                    aside.exchange(Request("GET", "/v1/peer"))
                except Unsure:
                    ends = 0.0
                if time.monotonic() > ends and not _can_be_read(sock, 0):
                    raise TimeoutError


def _keep_alive(sock: socket.socket, timeout_s: float) -> None:
    """A peer that answers on the side may have lost this connection, by a reboot or at a firewall."""
    every_s = math.ceil(min(timeout_s / 3, _LONGEST_QUIET_S))
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, every_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, every_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 4000 * every_s)


def _can_be_read(sock: socket.socket, within_s: float) -> bool:
    readable = select.poll()
    readable.register(sock, select.POLLIN)
    return bool(readable.poll(within_s * 1000))


def _has_broken(error: OSError) -> bool:
    return isinstance(error, ConnectionError | ssl.SSLEOFError) or error.errno == errno.ETIMEDOUT


def _reason(error: OSError | http.client.HTTPException) -> str:
    if isinstance(error, ssl.SSLError):
        return f"it does not speak TLS as a peer does ({error.reason})"
    if isinstance(error, TimeoutError):
        return "no answer in time"
    return error.strerror or str(error) if isinstance(error, OSError) else "its answer was cut short or is not HTTP"


def _derived(run: Run) -> str:
    from evoring.web.tls import certificate_for  # slow to import

    return run.secret and certificate_for(run.secret, run.run_id)


@functools.lru_cache(8)
def _trust(certificate: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # trusts the run's authority and no other
    try:
        context.load_verify_locations(cadata=certificate)
    except (ssl.SSLError, ValueError, TypeError):
        raise InvalidInput(
            "the run file has no usable `certificate` to tell a peer by; `evoring client-file` writes one that has"
        ) from None
    return context
