"""Large payloads, over pooled TCP connections that each carry frames one way.

A connection opens with a hello, an envelope that holds its key, and the listener never writes. The dialer keeps an idle
connection for IDLE_S and the listener forever, so a connection that ends from the far side means that the process there
has gone: that is `hung_up`. Silence is for the protocols to judge, so a timeout only
gives the payloads that may not have arrived to `stalled`.

Deadlines are counted in sweeps, not in seconds, so that a paused process does not wake up and drop everyone.
"""

import asyncio
import contextlib
import fcntl
import os
import socket
import sys
import termios
from collections import OrderedDict, deque
from collections.abc import Callable
from typing import cast

from evoring.host.network.envelope import OVERHEAD_BYTES, TAG_BYTES, Kind, Postmaster, StreamCipher
from evoring.host.network.resolver import Target
from evoring.model import limits
from evoring.peer.ports import QUEUE_BYTES
from evoring.system.background import spawn
from evoring.system.framing import LENGTH, Deframer, FrameTooLong

SWEEP_S = 2.0
STALLED_TIMEOUTS = 2  # in a row, of the kernel's; one will do while it dials, as that takes a second
CONNECT_S = 3.5  # two lost SYNs
UNACKNOWLEDGED_S = 8.0  # then a fresh connection beats TCP's back-off
HELLO_S = 6.0
STALLED_FRAME_S = 20.0
IDLE_S = 60.0
KEEPALIVE_S = 120  # finds connections whose dialer lost power

DIALED = 1024
ACCEPTED = 2 * limits.PEERS
UNAUTHENTICATED = 512
ALL_QUEUES_BYTES = limits.MESSAGE_BYTES
ALL_PARTIAL_FRAMES_BYTES = 2 * limits.MESSAGE_BYTES

HELLO_BYTES = OVERHEAD_BYTES + StreamCipher.KEY_BYTES
_IP_BIND_ADDRESS_NO_PORT = 24  # Python 3.11 has no name for it
_TCPI_RETRANSMITS = 2  # a byte of `struct tcp_info`


class Dialer:
    """All outgoing connections, least recently used first."""

    def __init__(
        self,
        local_ip: str,
        postmaster: Postmaster,
        hung_up: Callable[[str], None],
        stalled: Callable[[str, list[bytes]], None],
    ) -> None:
        self.local_ip = local_ip
        self.postmaster = postmaster
        self.hung_up = hung_up
        self.stalled = stalled
        self.links: OrderedDict[str, _Link] = OrderedDict()
        self.backlogged: set[_Link] = set()

    def link_to(self, address: str, target: Target) -> "_Link":
        if address in self.links:
            self.links[address].end_if_stalled()
        link = self.links.get(address)
        if link is None:
            if len(self.links) >= DIALED:
                next(iter(self.links.values())).drop()
            link = self.links[address] = _Link(self, address, target)
        self.links.move_to_end(address)
        return link

    def sweep(self) -> None:
        for link in list(self.links.values()):
            link.idle_s = 0.0 if link in self.backlogged else link.idle_s + SWEEP_S
            if link.idle_s > IDLE_S:
                link.drop()
            else:
                link.end_if_stalled()

    def close(self) -> None:
        for link in list(self.links.values()):
            link.drop()

    def has_room(self, link: "_Link", size_bytes: int) -> bool:
        if link in self.backlogged:
            if link.queued_bytes >= QUEUE_BYTES:
                return False
        elif size_bytes <= ALL_QUEUES_BYTES // DIALED:
            return True  # stalled connections must not starve the healthy ones
        return sum(other.queued_bytes for other in self.backlogged) < ALL_QUEUES_BYTES


class _Link(asyncio.Protocol):
    def __init__(self, dialer: Dialer, address: str, target: Target) -> None:
        self.idle_s = 0.0
        self._dialer = dialer
        self._address = address
        self._key = os.urandom(StreamCipher.KEY_BYTES)
        self._cipher = StreamCipher(self._key)
        self._transport: asyncio.Transport | None = None
        self._early = bytearray()
        self._sent_bytes = 0
        self._unacknowledged: deque[tuple[int, bytes]] = deque()  # payloads, each with where it ends
        self._is_dialing = True
        self._unconnected: socket.socket | None = None
        self._connecting = spawn(self._connect(target))

    @property
    def queued_bytes(self) -> int:
        return len(self._early) if self._transport is None else self._transport.get_write_buffer_size()

    @property
    def is_connected(self) -> bool:
        return self._transport is not None

    def end_if_stalled(self) -> None:
        """The kernel judges, so a process that is slow or paused, at either end, is no stall."""
        if self._unconnected is not None and _timeouts(self._unconnected):
            self.drop(TimeoutError())
        elif self._unacknowledged and self._transport is not None and not self._transport.is_closing():
            connection = self._transport.get_extra_info("socket")
            acknowledged = self._sent_bytes - self.queued_bytes - _unacknowledged_bytes(connection)
            while self._unacknowledged and self._unacknowledged[0][0] <= acknowledged:
                self._unacknowledged.popleft()
            if self._unacknowledged and _timeouts(connection) >= STALLED_TIMEOUTS:
                self.drop(TimeoutError())

    def send(self, payload: bytes) -> None:
        self.idle_s = 0.0
        frame = self._cipher.seal(payload)
        self._sent_bytes += LENGTH.size + len(frame)
        self._unacknowledged.append((self._sent_bytes, payload))
        if self._transport is None:
            self._early += LENGTH.pack(len(frame))
            self._early += frame
            self._dialer.backlogged.add(self)
        elif not self._transport.is_closing():
            self._transport.writelines((LENGTH.pack(len(frame)), frame))

    def drop(self, cause: Exception | None = None) -> None:
        self._end(cause)
        if self._is_dialing:  # later, uvloop and the socket object would each close the descriptor
            self._connecting.cancel()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._dialer.backlogged.discard(self)
        if not self._is_current:
            self._transport.abort()
            return
        hello = self._dialer.postmaster.seal(self._address, self._key, Kind.HELLO)  # only now, or it might be stale
        self._transport.writelines((hello, bytes(self._early)))
        self._early.clear()

    def pause_writing(self) -> None:
        if self._is_current:
            self._dialer.backlogged.add(self)

    def resume_writing(self) -> None:
        self._dialer.backlogged.discard(self)

    def data_received(self, data: bytes) -> None:
        """No peer writes back. This is another program, or a connection to a free local port that met itself."""
        self._end(ConnectionRefusedError())

    def eof_received(self) -> None:
        self._end(ConnectionResetError())

    def connection_lost(self, exc: Exception | None) -> None:
        self._end(exc)

    @property
    def _is_current(self) -> bool:
        return self._dialer.links.get(self._address) is self

    async def _connect(self, target: Target) -> None:
        loop = asyncio.get_running_loop()
        try:
            with contextlib.ExitStack() as opened:
                family = socket.AF_INET6 if ":" in target[0] else socket.AF_INET
                connection = opened.enter_context(socket.socket(family))
                _prepare_to_dial(connection, self._dialer.local_ip)
                self._unconnected = connection
                async with asyncio.timeout(CONNECT_S):
                    await loop.sock_connect(connection, target)
                opened.pop_all()
            self._is_dialing, self._unconnected = False, None
            await loop.create_connection(lambda: self, sock=connection)
        except OSError as error:
            self._end(error)

    def _end(self, cause: Exception | None) -> None:
        if not self._is_current:
            return
        del self._dialer.links[self._address]
        self._dialer.backlogged.discard(self)
        if self._transport is not None:
            self._transport.abort()  # what the kernel has taken is still delivered
        if isinstance(cause, ConnectionError):
            self._dialer.hung_up(self._address)
        elif isinstance(cause, TimeoutError):
            self._dialer.stalled(self._address, [payload for _, payload in self._unacknowledged])


def _unacknowledged_bytes(connection: socket.socket) -> int:
    return int.from_bytes(fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def _timeouts(connection: socket.socket) -> int:
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)[_TCPI_RETRANSMITS]


def _prepare_to_dial(connection: socket.socket, local_ip: str) -> None:
    connection.setblocking(False)
    # The port that the kernel picks may be the one that a restarting peer on this machine is about to listen on.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # Pick it at connect, when it need only be unique for the destination: 600 peers may share one address.
    connection.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(UNACKNOWLEDGED_S * 1000))
    connection.bind((local_ip, 0))


class Listener:
    """All incoming connections, oldest first. One that has not said hello holds at most HELLO_BYTES."""

    def __init__(self, postmaster: Postmaster, receive: Callable[[bytes], None]) -> None:
        self.postmaster = postmaster
        self.receive = receive
        self.strangers: dict[_Intake, None] = {}
        self.accepted: dict[_Intake, None] = {}
        self.partial_bytes = 0

    def new_connection(self) -> asyncio.Protocol:
        return _Intake(self)

    def sweep(self) -> None:
        for intake in (*self.strangers, *self.accepted):
            intake.sweep()

    def close(self) -> None:
        for intake in (*self.strangers, *self.accepted):
            intake.drop()


class _Intake(asyncio.Protocol):
    _transport: asyncio.Transport

    def __init__(self, listener: Listener) -> None:
        self._listener = listener
        self._hello = b""
        self._cipher: StreamCipher | None = None
        self._deframer = Deframer()
        self._counted_bytes = 0
        self._waited_s = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._enter(self._listener.strangers, UNAUTHENTICATED)

    def data_received(self, data: bytes) -> None:
        if self._cipher is None:
            missing = HELLO_BYTES - len(self._hello)
            self._hello, data = self._hello + data[:missing], data[missing:]
            if len(self._hello) < HELLO_BYTES:
                return
            if (key := self._listener.postmaster.open(self._hello, Kind.HELLO)) is None:
                self.drop()
                return
            self._cipher = StreamCipher(key)
            self._accept()
        self._waited_s = 0.0
        try:
            frames = self._deframer.feed(data, limits.MESSAGE_BYTES + TAG_BYTES)
        except FrameTooLong:
            self.drop()
            return
        self._count(self._deframer.buffered_bytes)
        for frame in frames:
            if (payload := self._cipher.open(frame)) is None:
                self.drop()
                return
            self._listener.receive(payload)
        if self._counted_bytes and self._listener.partial_bytes > ALL_PARTIAL_FRAMES_BYTES:
            self.drop()

    def connection_lost(self, exc: Exception | None) -> None:
        self._listener.strangers.pop(self, None)
        self._listener.accepted.pop(self, None)
        self._count(0)

    def sweep(self) -> None:
        if self._cipher is None or self._counted_bytes:
            self._waited_s += SWEEP_S
            if self._waited_s > (HELLO_S if self._cipher is None else STALLED_FRAME_S):
                self.drop()

    def drop(self) -> None:
        self.connection_lost(None)
        self._transport.abort()

    def _accept(self) -> None:
        self._listener.strangers.pop(self, None)
        self._enter(self._listener.accepted, ACCEPTED)
        connection = self._transport.get_extra_info("socket")
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_S)

    def _enter(self, group: dict["_Intake", None], limit: int) -> None:
        if len(group) >= limit:
            next(iter(group)).drop()
        group[self] = None

    def _count(self, partial_bytes: int) -> None:
        self._listener.partial_bytes += partial_bytes - self._counted_bytes
        self._counted_bytes = partial_bytes
