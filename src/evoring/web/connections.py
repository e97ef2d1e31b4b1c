"""Accepts connections, tells TLS from plain HTTP, and bounds how many there are and how fast they are read.

One port serves both, since a wildcard listener gets local scripts as well as remote clients: the first byte says
which. A connection is a stranger until it has shown a token. Strangers spend the door's budget, never the clients'.

Clients that are kept waiting open more connections, and a handshake costs as much as many answers. So when they fill
the table, it keeps serving those in it, lets newcomers in only as fast as the door's budget allows, and closes the
connections that have waited too long before anything is spent on them.
"""

import asyncio
import contextlib
import functools
import logging
import socket
import ssl
import struct
import time
from collections.abc import Callable, Iterable
from typing import Any, cast

from evoring.web import late, limits
from evoring.web.access import is_loopback
from evoring.web.answers import overloaded
from evoring.web.budget import Budget
from evoring.web.session import Session

_log = logging.getLogger(__name__)

_TLS_HANDSHAKE = b"\x16"
_READ_BYTES = 16 * 1024  # bounds what one connection can have parsed before it waits for a turn
_RETRY_S = 0.05
_LAST_DATA_RECEIVED_MS = struct.Struct("52xI")  # in Linux's tcp_info
_ESTABLISHED = b"\x01"  # its first field


class Connection(asyncio.BufferedProtocol):
    """Stands between a socket and the HTTP parser. To the parser it is the transport."""

    def __init__(self, door: "Door", budget: Budget, http: asyncio.Protocol, waited_s: float) -> None:
        self.budget = budget
        self.private = False  # nobody on the network can read it
        self.tls: Session | None = None
        self.trusted = False
        self.is_new = True  # no request has ended
        self.busy = False  # a request with a token is being served
        self.quiet_since = time.monotonic()
        self.opening: asyncio.Task[None] | None = None
        self._door = door
        self._http = http
        self._transport: asyncio.Transport | None = None
        self._pauses: set[str] = set()
        self._opened_at = time.monotonic() - waited_s
        self._head_bytes: int | None = 0  # read since the last request ended; None during one
        self._deadline = asyncio.get_running_loop().call_later(limits.STRANGER_S, self.abort)

    def trust(self, budget: Budget) -> None:
        if not self.trusted:
            self.trusted, self.budget = True, budget
            self._deadline.cancel()

    async def turn(self) -> None:
        """A request's turn. Being refused takes none, since a connection can be refused only once in each wait."""
        try:
            await self.budget.turn(limits.REQUEST_PRICE_S, patience_s=limits.TURN_WAIT_S)
        except TimeoutError:
            raise overloaded("this peer gets more requests than it has time for") from None

    def sent_after(self) -> float:
        """How old this request may be, if the network has delayed it: as old as the last answer, or the connection."""
        came_at = time.monotonic() - _waited_s(self.get_extra_info("socket"))  # the earlier, if it was pipelined
        return self._opened_at if self.is_new else min(self.quiet_since, came_at)

    def is_established(self) -> bool:
        """Whether no hang-up has reached the machine. One may have that has not been read yet."""
        return bool(self.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _ESTABLISHED)

    def begin_request(self) -> None:
        self._head_bytes = None
        self._resume("head")

    def end_request(self, body_was_read: bool) -> None:
        if self.is_new:
            self._door.changed.set()
        self.busy = self.is_new = False
        self.quiet_since = time.monotonic()
        # The rest of a refused body is drained, or the client would see a reset and not the reason.
        self._head_bytes = 0 if body_was_read else None

    def abort(self) -> None:
        self._forget()
        if self._transport is not None:
            self._transport.abort()
        elif self.opening is not None:
            self.opening.cancel()

    def _forget(self) -> None:
        self._deadline.cancel()
        self._door.connections.discard(self)
        self._door.changed.set()

    # What the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._http.connection_made(cast(asyncio.Transport, self))

    def connection_lost(self, error: Exception | None) -> None:
        """The transport goes first: the parser answers with a `close`, and uvloop's may be closed without saying so."""
        self._forget()
        was_made, self._transport, self.tls = self._transport is not None, None, None
        if was_made:
            self._http.connection_lost(error)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._door.buffer

    def buffer_updated(self, nbytes: int) -> None:
        with self.budget.timing():
            text = bytes(self._door.buffer[:nbytes])
            if self.tls is not None:
                text = self.tls.open(text)
                if replies := self.tls.replies():
                    self._send([replies])
            if text:
                self._http.data_received(text)
            if self.tls is not None and self.tls.has_ended:
                self.close()
        self.budget.charge(limits.READ_PRICE_S + nbytes * limits.BYTE_PRICE_S)
        if self._head_bytes is not None:
            self._head_bytes += len(text)
            if self._head_bytes >= limits.HEAD_BYTES:
                self._pause("head")
        if "budget" not in self._pauses and not self.budget.is_open():
            self._pause("budget")
            self.budget.queue().add_done_callback(lambda _: self._resume("budget"))

    def pause_writing(self) -> None:
        """A client that does not take its answer in time loses its connection."""
        if self.trusted:
            self._deadline = asyncio.get_running_loop().call_later(limits.DOWNLOAD_S, self.abort)
        self._http.pause_writing()

    def resume_writing(self) -> None:
        if self.trusted:
            self._deadline.cancel()
        self._http.resume_writing()

    # What the parser calls.

    def write(self, text: bytes) -> None:
        self.writelines([text])

    def writelines(self, texts: Iterable[bytes]) -> None:
        self._send(texts if self.tls is None else self.tls.seal(texts))

    def close(self) -> None:
        if self.tls is not None:
            self._send([self.tls.farewell()])
        if self._transport is not None:
            self._transport.close()

    def pause_reading(self) -> None:
        self._pause("parser")

    def resume_reading(self) -> None:
        self._resume("parser")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transport, name)

    def _send(self, chunks: Iterable[bytes]) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.writelines(chunks)

    def _pause(self, reason: str) -> None:
        if not self._pauses and self._transport is not None and not self._transport.is_closing():
            self._transport.pause_reading()
        self._pauses.add(reason)

    def _resume(self, reason: str) -> None:
        if self._pauses == {reason} and self._transport is not None and not self._transport.is_closing():
            self._transport.resume_reading()
        self._pauses.discard(reason)


class Door:
    """The table of open connections."""

    def __init__(self, tls_for: Callable[[str], ssl.SSLContext], budget: Budget) -> None:
        self.connections: set[Connection] = set()
        self.buffer = memoryview(bytearray(_READ_BYTES))  # shared: each read is parsed before the next
        self.budget = budget
        self.changed = asyncio.Event()  # a connection has gone, or is new no longer
        self._places_wanted = 0
        self._is_crowded = False  # clients fill the table, or did when the last newcomer found it full
        self._tls_for = tls_for

    def takes_a_place_back(self) -> bool:
        """Whether the connection that is being answered has to close, for one that waits in the kernel's queue."""
        wanted, self._places_wanted = self._places_wanted, max(0, self._places_wanted - 1)
        return wanted > 0

    async def admit(self, listener: socket.socket, make_parser: Callable[[], asyncio.Protocol]) -> None:
        """Serve a listening, non-blocking socket until cancelled."""
        async with asyncio.TaskGroup() as openings:
            while True:
                # This one place stands for all who wait in the kernel's queue.
                await self.budget.turn(limits.ACCEPT_PRICE_S, ahead=True)
                try:
                    sock, (remote_ip, *_) = listener.accept()
                except BlockingIOError:
                    await _readable(listener)
                    continue
                except OSError:  # out of file descriptors, or the client has left
                    await asyncio.sleep(_RETRY_S)
                    continue
                with contextlib.ExitStack() as refused:
                    refused.enter_context(sock)
                    if not await self._make_room(time.monotonic() + limits.PLACE_WAIT_S - _waited_s(sock)):
                        continue
                    refused.pop_all()
                self.budget.charge(limits.OPEN_PRICE_S)
                connection = Connection(self, self.budget, make_parser(), _waited_s(sock))
                self.connections.add(connection)
                connection.opening = openings.create_task(self._open(connection, sock, remote_ip))
                connection.opening.add_done_callback(functools.partial(_close, sock))

    def abort_all(self) -> None:
        for connection in list(self.connections):
            connection.abort()

    async def _make_room(self, due: float) -> bool:
        """Only a table of clients is given up on, since one of strangers is soon cleared."""
        at_once = limits.CONNECTIONS // 16 + 4  # the search costs more than the eviction
        while len(self.connections) >= limits.CONNECTIONS:
            if self._is_crowded and time.monotonic() > due:
                return False
            cutoff = time.monotonic() - limits.EVICTABLE_AFTER_S
            quiet = [each for each in self.connections if not each.busy and each.quiet_since < cutoff]
            quiet.sort(key=lambda each: (each.trusted, each.quiet_since))
            for connection in quiet[:at_once]:
                connection.abort()
            self._is_crowded = not quiet and 2 * sum(each.trusted for each in self.connections) > len(self.connections)
            if not quiet:
                self._places_wanted = at_once - sum(each.is_new for each in self.connections)
                self.changed.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_RETRY_S):
                        await self.changed.wait()
        return True

    async def _open(self, connection: Connection, sock: socket.socket, remote_ip: str) -> None:
        try:
            with sock:  # the loop gets a duplicate, so that each closes its own whenever this is cancelled
                sock.setblocking(False)
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await _readable(sock)
                if sock.recv(1, socket.MSG_PEEK) == _TLS_HANDSHAKE:
                    await self.budget.turn(limits.HANDSHAKE_PRICE_S, patience_s=limits.TURN_WAIT_S)
                    await late.load("evoring.web.tls")
                    connection.tls = Session(self._tls_for(sock.getsockname()[0]))
                connection.private = connection.tls is not None or is_loopback(remote_ip)
                handed = sock.dup()
            await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, handed)
        except OSError:
            connection.connection_lost(None)
        except ImportError as error:  # the installation may be back for the next client
            _log.error("cannot serve TLS: %s", error)
            connection.connection_lost(None)
        except asyncio.CancelledError:  # uvloop then closes a transport that it has made, and tells nobody
            connection.connection_lost(None)
            raise
        finally:
            connection.opening = None


def _close(sock: socket.socket, opening: object) -> None:
    """For an opening that is cancelled before its first step."""
    sock.close()


def _waited_s(sock: socket.socket) -> float:
    """Since the client's last bytes, or since it connected."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED_MS.size)
    return float(_LAST_DATA_RECEIVED_MS.unpack(info)[0]) / 1000


async def _readable(sock: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    ready = asyncio.Event()
    loop.add_reader(sock.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(sock.fileno())
