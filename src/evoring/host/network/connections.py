"""Pooled TCP connections that each carry frames one way: the usual carrier of `pieces`.

A connection opens with a hello, an envelope that holds its key, and the listener never writes. The dialer keeps an idle
connection for IDLE_S and the listener forever, so a connection that ends from the far side means that the process there
has gone. Nothing here queues or repeats a frame: whatever a connection loses, `sender` sends again.
A *stream* opens with another kind of hello, and is then handed to `host.bundles` at both ends.

Deadlines are counted in sweeps, not in seconds, so that a paused process does not wake up and drop everyone.
"""

import asyncio
import contextlib
import os
import socket
import struct
from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from typing import TypeAlias, cast

from evoring.host.network.challenges import Challenges
from evoring.host.network.envelope import OVERHEAD_BYTES, Kind, Postmaster, StreamCipher
from evoring.host.network.pieces import FRAME_BYTES
from evoring.host.network.resolver import Resolver, Target
from evoring.model import limits
from evoring.system.background import spawn
from evoring.system.framing import LENGTH, Deframer, FrameTooLong

SWEEP_S = 2.0
STALLED_S = 0.1  # more than TCP delays an acknowledgement, and less than its shortest timeout
CONNECT_S = 3.5  # two lost SYNs
UNACKNOWLEDGED_S = 8.0  # then a fresh connection beats TCP's back-off
HELLO_S = 6.0
STALLED_FRAME_S = 20.0
IDLE_S = 60.0
KEEPALIVE_S = 120  # finds connections whose dialer lost power

DIALED = 1024
ACCEPTED = 2 * limits.PEERS
UNAUTHENTICATED = 512
UNSENT_BYTES = 512 * 1024  # that the kernel takes. A short payload waits behind them, and a busy loop needs them
STREAM_SEGMENT_BYTES = 4096  # its window is a few segments at least, and should be small on a slow link

HELLO_BYTES = OVERHEAD_BYTES + StreamCipher.KEY_BYTES
_IP_BIND_ADDRESS_NO_PORT = 24  # Python 3.11 has no name for it
_TCP_NOTSENT_LOWAT = 25  # conda-forge's Python has no name for it
_TCP_INFO = struct.Struct("=2xB21xI16xI20xI")  # tcpi_retransmits, tcpi_unacked, tcpi_last_data_sent and tcpi_rtt

Dialed: TypeAlias = tuple[socket.socket, bytes] | OSError  # a stream and its key


class Dialer:
    """All outgoing connections, least recently used first."""

    def __init__(
        self,
        local_ip: str,
        postmaster: Postmaster,
        resolver: Resolver,
        writable: Callable[[str], None],
        ended: Callable[[str, bool], None],
    ) -> None:
        """Both callbacks get an address. `ended` also gets whether the far side closed or refused the connection."""
        self.local_ip = local_ip
        self.postmaster = postmaster
        self.writable = writable
        self.ended = ended
        self.links: OrderedDict[str, Link] = OrderedDict()
        self._resolver = resolver

    def dial(self, address: str) -> None:
        """Begins a connection, unless there is one."""
        if address in self.links:
            self.links.move_to_end(address)
        elif (target := self._resolver.known(address)) is None:
            self._resolver.when_known(address, lambda target: self.dial(address))
        else:
            if len(self.links) >= DIALED:
                next(iter(self.links.values())).drop()
            self.links[address] = Link(self, address, target)

    def dial_stream(self, address: str, within_s: float, take: Callable[[Dialed], None]) -> None:
        dialing = spawn(self._open_stream(address, within_s))
        dialing.add_done_callback(lambda _: take(ConnectionAbortedError() if dialing.cancelled() else dialing.result()))

    async def _open_stream(self, address: str, within_s: float) -> Dialed:
        try:
            with contextlib.ExitStack() as opened:
                async with asyncio.timeout(within_s):
                    while (target := self._resolver.known(address)) is None:
                        await asyncio.sleep(within_s / 50)
                    connection = opened.enter_context(await connect(self.local_ip, target, STREAM_SEGMENT_BYTES))
                key = os.urandom(StreamCipher.KEY_BYTES)
                connection.send(self.postmaster.seal(address, key, Kind.STREAM))
                opened.pop_all()
                return connection, key
        except OSError as error:
            return error

    def sweep(self) -> None:
        for link in list(self.links.values()):
            link.idle_s += SWEEP_S
            if link.idle_s > IDLE_S:
                link.drop()

    def close(self) -> None:
        for link in list(self.links.values()):
            link.drop()


class Link(asyncio.Protocol):
    def __init__(self, dialer: Dialer, address: str, target: Target) -> None:
        self.idle_s = 0.0
        self._dialer = dialer
        self._address = address
        self._key = os.urandom(StreamCipher.KEY_BYTES)
        self._cipher = StreamCipher(self._key)
        self._transport: asyncio.Transport | None = None
        self._is_paused = False
        self._is_dialing = True
        self._connecting = spawn(self._connect(target))

    @property
    def is_connected(self) -> bool:
        return self._transport is not None and not self._transport.is_closing()

    @property
    def is_writable(self) -> bool:
        return self.is_connected and not self._is_paused

    def is_stalled(self) -> bool:
        """Whether TCP has timed out, or is waiting to. A process that is slow or paused, at either end, is no cause."""
        if self._transport is None or self._transport.is_closing():
            return False
        info = self._transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        timeouts, unacknowledged, silent_ms, round_trip_us = _TCP_INFO.unpack(info)
        return bool(timeouts or (unacknowledged and silent_ms / 1e3 > STALLED_S + 4 * round_trip_us / 1e6))

    def write(self, content: bytes) -> None:
        assert self._transport is not None
        self.idle_s = 0.0
        frame = self._cipher.seal(content)
        self._transport.writelines((LENGTH.pack(len(frame)), frame))

    def drop(self) -> None:
        self._end(None)
        if self._is_dialing:  # later, uvloop and the socket object would each close the descriptor
            self._connecting.cancel()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if not self._is_current:
            self._transport.abort()
            return
        hello = self._dialer.postmaster.seal(self._address, self._key, Kind.HELLO)  # only now, or it might be stale
        self._transport.write(hello)
        self._dialer.writable(self._address)

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        self._dialer.writable(self._address)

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
            async with asyncio.timeout(CONNECT_S):
                connection = await connect(self._dialer.local_ip, target)
            self._is_dialing = False
            await loop.create_connection(lambda: self, sock=connection)
        except OSError as error:
            self._end(error)

    def _end(self, cause: Exception | None) -> None:
        if not self._is_current:
            return
        del self._dialer.links[self._address]
        if self._transport is not None:
            self._transport.abort()  # what the kernel has taken is still delivered
        self._dialer.ended(self._address, isinstance(cause, ConnectionError))


async def connect(local_ip: str, target: Target, segment_bytes: int = 0) -> socket.socket:
    with contextlib.ExitStack() as opened:
        connection = opened.enter_context(socket.socket(socket.AF_INET6 if ":" in target[0] else socket.AF_INET))
        _prepare_to_dial(connection, local_ip)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
        await asyncio.get_running_loop().sock_connect(connection, target)
        opened.pop_all()
    return connection


def _prepare_to_dial(connection: socket.socket, local_ip: str) -> None:
    connection.setblocking(False)
    # The port that the kernel picks may be the one that a restarting peer on this machine is about to listen on.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # Pick it at connect, when it need only be unique for the destination: 600 peers may share one address.
    connection.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(UNACKNOWLEDGED_S * 1000))
    connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, UNSENT_BYTES)
    connection.bind((local_ip, 0))


class Listener:
    """All incoming connections, oldest first. One that has not said hello holds at most HELLO_BYTES."""

    def __init__(self, postmaster: Postmaster, challenges: Challenges, receive: Callable[[bytes], None]) -> None:
        self.postmaster = postmaster
        self.challenges = challenges
        self.receive = receive
        self.on_stream: Callable[[socket.socket, bytes], None] = lambda connection, key: connection.close()
        self.strangers: dict[_Intake, None] = {}
        self.accepted: dict[_Intake, None] = {}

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
        self._waited_s = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._enter(self._listener.strangers, UNAUTHENTICATED)

    def data_received(self, data: bytes) -> None:
        if self._cipher is None:
            self._take_hello(data)
            return
        self._waited_s = 0.0
        try:
            frames = self._deframer.feed(data, FRAME_BYTES)
        except FrameTooLong:
            self.drop()
            return
        for frame in frames:
            if (payload := self._cipher.open(frame)) is None:
                self.drop()
                return
            self._listener.receive(payload)

    def connection_lost(self, exc: Exception | None) -> None:
        self._listener.strangers.pop(self, None)
        self._listener.accepted.pop(self, None)

    def sweep(self) -> None:
        if self._cipher is None or self._deframer.buffered_bytes:
            self._waited_s += SWEEP_S
            if self._waited_s > (HELLO_S if self._cipher is None else STALLED_FRAME_S):
                self.drop()

    def drop(self) -> None:
        self.connection_lost(None)
        self._transport.abort()

    def _take_hello(self, data: bytes) -> None:
        missing = HELLO_BYTES - len(self._hello)
        self._hello, data = self._hello + data[:missing], data[missing:]
        if len(self._hello) < HELLO_BYTES:
            return
        postmaster, source = self._listener.postmaster, self._transport.get_extra_info("peername")
        if source and (key := postmaster.open(self._hello, Kind.HELLO)) is not None:
            go_on = partial(self._read_frames, key, data)
        elif source and (key := postmaster.open(self._hello, Kind.STREAM)) is not None:
            go_on = partial(self._hand_over, key)
        else:
            self.drop()
            return
        self._transport.pause_reading()  # until the hello is known to be no replay
        self._listener.challenges.if_fresh(self._hello, (source[0], 0), go_on)

    def _read_frames(self, key: bytes, data: bytes) -> None:
        if not self._transport.is_closing():
            self._cipher = StreamCipher(key)
            self._accept()
            self._transport.resume_reading()
            self.data_received(data)

    def _hand_over(self, key: bytes) -> None:
        if not self._transport.is_closing():
            with contextlib.suppress(OSError):  # its dialer sends no more until it is answered
                descriptor = os.dup(self._transport.get_extra_info("socket").fileno())
                self._listener.on_stream(socket.socket(fileno=descriptor), key)
            self.drop()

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
