"""Carries a bundle's file from one peer to another, from any offset. The receiver checks it, so the sender need not.

The usual carrier is a TCP connection of its own, with a thread at each end. The receiver sends one `Ask`. The sender
answers with a salt for its key, and then with frames up to the file's end. TCP all but stops under heavy loss. So when
it stalls, the receiver asks for one part after another by the network's reliable messages, and tries TCP again later.
"""

import asyncio
import contextlib
import io
import itertools
import os
import queue
import random
import socket
import struct
import threading
import time
from collections.abc import Callable, Generator, Iterator
from pathlib import Path

import msgspec

from evoring.host.network.connections import STREAM_SEGMENT_BYTES, UNACKNOWLEDGED_S, Dialed
from evoring.host.network.envelope import SALT_BYTES, TAG_BYTES, StreamCipher, derive
from evoring.host.network.sender import GIVES_UP_S, RETRIES_TCP_S
from evoring.host.network.transport import BUNDLE_MARK, SocketNetwork
from evoring.model.record import Bundle
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES, SHORT_PAYLOAD_BYTES
from evoring.system.bundles.format import open_any
from evoring.system.framing import LENGTH

FRAME_BYTES = 512 * 1024
FRAMES_AHEAD = 4
PART_BYTES = SHORT_PAYLOAD_BYTES  # with its fields it is a long payload, and so overtakes nothing
SENDERS = 32  # at once; a further receiver is turned away
STALLED_S = 1.0
STALLED_BYTES = 16 * 1024  # a connection that carries less in that time has stalled
LOOK_S = 0.1
QUEUE_S = 0.008  # that transfers may add to a round trip
ROUND_TRIP_KEPT_S = 60.0
FIRST_BYTES_PER_S = 3e6
LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES = 3 * STREAM_SEGMENT_BYTES, 2**30

_TCP_INFO = struct.Struct("=148xI")  # tcpi_min_rtt
_PADDING = bytes(DATAGRAM_PAYLOAD_BYTES)  # the network repeats only what is larger than a datagram


class Ask(msgspec.Struct, array_like=True, tag=True):
    name: bytes
    offset: int
    reply_to: str = ""
    ticket: int = 0
    padding: bytes = b""


class Part(msgspec.Struct, array_like=True, tag=True):
    ticket: int
    content: bytes | None  # None if the sender is busy, or lacks the bundle


class Doubt(msgspec.Struct, array_like=True, tag=True):
    """What the receiver of this has sent of that bundle was wrong."""

    bundle: Bundle
    padding: bytes = _PADDING


class Interrupted(Exception):
    """The source is gone, busy or without the bundle, or the fetch is no longer wanted."""


class Carrier:
    """Serves the bundles of a folder, and passes messages to the downloads. It lives on the loop."""

    def __init__(
        self, network: SocketNetwork, folder: Path, has: Callable[[bytes], bool], doubt: Callable[[Bundle], None]
    ) -> None:
        self.network = network
        self.loop = asyncio.get_running_loop()
        self.awaited: dict[int, queue.SimpleQueue[Part]] = {}  # by ticket
        self.round_trips: dict[str, tuple[int, float]] = {}  # by address: the least, and until when it is believed
        self.retries_tcp_at: dict[str, float] = {}  # by address, so that not every download waits for the stall
        self.undialed: set[str] = set()  # addresses to which the last connection failed
        self.tickets = itertools.count(random.getrandbits(62))
        self._folder, self._has, self._doubt = folder, has, doubt
        self._senders = threading.Semaphore(SENDERS)
        network.listener.on_stream, network.on_bundle_message = self._on_stream, self._on_message

    def call(self, callback: Callable[..., object], *arguments: object) -> None:
        """From any thread, which may outlive the loop."""
        with contextlib.suppress(RuntimeError):
            self.loop.call_soon_threadsafe(callback, *arguments)

    def tell(self, address: str, message: Ask | Part | Doubt) -> None:
        self.call(self.network.send, address, BUNDLE_MARK + msgspec.msgpack.encode(message))

    def _on_message(self, payload: memoryview) -> None:
        match message := _decode(payload):
            case Doubt():
                self._doubt(message.bundle)
            case Part() if parts := self.awaited.get(message.ticket):
                parts.put(message)
            case Ask() if not self._start(self._send_part, message):
                self.tell(message.reply_to, Part(message.ticket, None))

    def _on_stream(self, connection: socket.socket, key: bytes) -> None:
        if not self._start(self._send_frames, connection, key):
            connection.close()

    def _start(self, send: Callable[..., None], *arguments: object) -> bool:
        def work() -> None:
            send(*arguments)
            self._senders.release()

        if has_room := self._senders.acquire(blocking=False):
            threading.Thread(target=work, name="bundle sender", daemon=True).start()
        return has_room

    def _send_part(self, ask: Ask) -> None:
        self.tell(ask.reply_to, Part(ask.ticket, next(self._parts(ask, PART_BYTES), None)))

    def _send_frames(self, connection: socket.socket, key: bytes) -> None:
        with connection, contextlib.suppress(OSError):
            _make_blocking(connection, UNACKNOWLEDGED_S)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(UNACKNOWLEDGED_S * 1000))
            connection.sendall(salt := os.urandom(SALT_BYTES))
            asks, frames = _ciphers(key, salt)
            ask = msgspec.msgpack.decode(_receive_frame(connection, asks, lambda count: None), type=Ask)
            for part in self._parts(ask, FRAME_BYTES):
                connection.sendall(_framed(frames, part))

    def _parts(self, ask: Ask, size: int) -> Iterator[bytes]:
        """Nothing if the bundle is not had. Otherwise the last is empty: the file has ended, or cannot be read."""
        if self._has(ask.name):
            with contextlib.suppress(OSError), open_any(self._folder, ask.name) or io.BytesIO() as file:
                file.seek(ask.offset)
                yield from iter(lambda: file.read(size), b"")
            yield b""


class Download:
    """Another peer's file, for one thread to read. It ends where that file does, and else raises Interrupted.

    A second thread receives and decrypts a few frames ahead, which takes as long as hashing and writing them.
    """

    def __init__(self, carrier: Carrier, address: str, name: bytes, progress: Callable[[int], None]) -> None:
        self.is_wanted = True
        self.is_awaited = False  # its reader waits for the next part
        self._carrier, self._address, self._name, self._progress = carrier, address, name, progress
        self._offset = 0  # of the next byte to ask for
        self._parts, self._rest = queue.SimpleQueue[bytes | None](), memoryview(b"")
        self._room, self._telling, self._is_closed = threading.Semaphore(FRAMES_AHEAD), threading.Lock(), False
        self._untold_bytes, self._told_at = 0, 0.0

    def stream_from(self, offset: int) -> "Download":
        self._offset = offset
        threading.Thread(target=self._read_ahead, name="bundle receiver", daemon=True).start()
        return self

    def read(self, size: int, /) -> bytes:
        parts = []
        while size:
            if not self._rest:
                self.is_awaited = True
                part, self.is_awaited = self._parts.get(), False
                if part is None:
                    raise Interrupted
                if not part:
                    self._parts.put(part)
                    break
                self._rest = memoryview(part)
                self._room.release()
            parts.append(self._rest[:size])
            self._rest = self._rest[size:]
            size -= len(parts[-1])
        return b"".join(parts)

    def note(self, count: int = 0) -> None:
        """So many bytes have arrived. The loop hears of them only now and then."""
        if self._is_closed or not self.is_wanted:
            raise Interrupted
        self._tell_progress(count, LOOK_S)

    def close(self) -> None:
        self._is_closed, self._rest = True, memoryview(b"")  # thousands may be waiting for a sync
        self._room.release()
        if self._untold_bytes:
            self._tell_progress(0, 0.0)

    def _tell_progress(self, count: int, every_s: float) -> None:
        with self._telling:
            self._untold_bytes += count
            if time.monotonic() >= self._told_at + every_s:
                self._carrier.call(lambda untold: self.is_wanted and self._progress(untold), self._untold_bytes)
                self._untold_bytes, self._told_at = 0, time.monotonic()

    def _read_ahead(self) -> None:
        try:
            with contextlib.closing(self._by_either_carrier()) as parts:
                for part in parts:
                    self._offset += len(part)
                    self._parts.put(part)
                    if not (part and self._room.acquire()) or self._is_closed:
                        return
        except Interrupted:
            self._parts.put(None)

    def _by_either_carrier(self) -> Generator[bytes, None, None]:
        retries_at = self._carrier.retries_tcp_at
        while True:
            while time.monotonic() < retries_at.get(self._address, 0.0):
                yield self._by_message()
            began_at = self._offset
            try:
                yield from self._by_tcp()
            except (TimeoutError, BlockingIOError):
                retries_at[self._address] = time.monotonic() + RETRIES_TCP_S
            except OSError:
                if self._offset == began_at:
                    raise Interrupted from None

    def _by_tcp(self) -> Iterator[bytes]:
        dialed = queue.SimpleQueue[Dialed]()
        self._carrier.call(self._carrier.network.dial_stream, self._address, STALLED_S, dialed.put)
        if isinstance(outcome := dialed.get(), OSError):
            # A first failure mostly means that the source has gone. If it is still asked, a firewall may be the cause.
            is_repeated = self._address in self._carrier.undialed
            self._carrier.undialed.add(self._address)
            raise TimeoutError if is_repeated else outcome
        self._carrier.undialed.discard(self._address)
        connection, key = outcome
        with connection:
            _make_blocking(connection, STALLED_S)
            asks, frames = _ciphers(key, _receive(connection, SALT_BYTES, lambda count: None))
            self._limit_window(connection, FIRST_BYTES_PER_S)
            connection.sendall(_framed(asks, msgspec.msgpack.encode(Ask(self._name, self._offset))))
            while True:
                began = time.monotonic()
                frame = _receive_frame(connection, frames, self.note)
                self._limit_window(connection, len(frame) / (time.monotonic() - began + 1e-6))
                yield frame

    def _limit_window(self, connection: socket.socket, bytes_per_s: float) -> None:
        """TCP would fill the link's queue, in which every vote and probe then waits.

        This window grows while the queue is shorter than QUEUE_S and a bare round trip, and shrinks while it is longer.
        A connection that begins behind others never sees a bare round trip, so it goes by what those have seen.
        """
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        (least_us,), now = _TCP_INFO.unpack(info), time.monotonic()
        bare_us, until = self._carrier.round_trips.get(self._address, (0, 0.0))
        if least_us < bare_us or now > until:
            self._carrier.round_trips[self._address] = (bare_us := least_us), now + ROUND_TRIP_KEPT_S
        window = max(LEAST_WINDOW_BYTES, int(bytes_per_s * (2 * bare_us / 1e6 + QUEUE_S)))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, min(window, MOST_WINDOW_BYTES))

    def _by_message(self) -> bytes:
        carrier, ticket = self._carrier, next(self._carrier.tickets)
        parts = carrier.awaited[ticket] = queue.SimpleQueue()
        carrier.tell(self._address, Ask(self._name, self._offset, carrier.network.address, ticket, _PADDING))
        part, waited_s = None, 0.0
        while part is None and self.is_wanted and (waited_s := waited_s + LOOK_S) < GIVES_UP_S:
            with contextlib.suppress(queue.Empty):
                part = parts.get(timeout=LOOK_S)
        del carrier.awaited[ticket]
        if part is None or part.content is None:
            raise Interrupted
        self.note(len(part.content))
        return part.content


def _ciphers(key: bytes, salt: bytes) -> tuple[StreamCipher, StreamCipher]:
    """The sender's salt makes a recorded connection useless, even at a process that has not seen its hello."""
    return StreamCipher(derive(key, b"ask", salt)), StreamCipher(derive(key, b"bundle", salt))


def _make_blocking(connection: socket.socket, timeout_s: float) -> None:
    """With the kernel's timeout in place of Python's, a frame takes one call, and so one wait for the GIL."""
    connection.setblocking(True)
    timeout = struct.pack("ll", *divmod(int(timeout_s * 1e6), 1_000_000))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def _framed(cipher: StreamCipher, content: bytes) -> bytes:
    return LENGTH.pack(len(content) + TAG_BYTES) + cipher.seal(content)


def _receive_frame(connection: socket.socket, cipher: StreamCipher, note: Callable[[int], None]) -> bytes:
    (size,) = LENGTH.unpack(_receive(connection, LENGTH.size, note))
    if size > FRAME_BYTES + TAG_BYTES or (content := cipher.open(_receive(connection, size, note))) is None:
        raise ConnectionAbortedError
    return content


def _receive(connection: socket.socket, size: int, note: Callable[[int], None]) -> bytes:
    parts = []
    while size:
        began = time.monotonic()
        parts.append(part := connection.recv(size, socket.MSG_WAITALL))
        if not part:
            raise ConnectionResetError
        note(len(part))
        if (size := size - len(part)) and len(part) < STALLED_BYTES and time.monotonic() > began + STALLED_S / 2:
            raise TimeoutError
    return b"".join(parts)


_decode = msgspec.msgpack.Decoder[Ask | Part | Doubt](Ask | Part | Doubt).decode
