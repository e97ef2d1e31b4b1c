"""The worker's end of what `protocol` describes."""

import io
import os
import select
import socket
from collections import OrderedDict

import msgspec

from evoring.evaluate import protocol
from evoring.evaluate.arena import Segments
from evoring.evaluate.problem import Parent
from evoring.evaluate.protocol import BREEDS, EVALUATIONS, FLUSHES, FRAMES_SENT, TICKET, URGENT, ParentName
from evoring.model.record import Record
from evoring.model.search import ProblemSettings
from evoring.system.framing import LENGTH

PARENT_CACHE_BYTES = 4 * 1024 * 1024
PARENT_OVERHEAD_BYTES = 1024


def read_settings(stream: int) -> ProblemSettings:
    """They come first on a worker's stream, and count as no frame."""
    (length,) = LENGTH.unpack(_read_exactly(stream, LENGTH.size))
    return msgspec.msgpack.decode(_read_exactly(stream, length), type=ProblemSettings)


def _read_exactly(stream: int, size: int) -> bytearray:
    data = bytearray()
    while len(data) < size:
        if not (more := os.read(stream, size - len(data))):
            raise ConnectionResetError
        data += more
    return data


class Channel:
    """What is between one worker and the ring process."""

    def __init__(self, stream: int, doorbell: int, shared: int) -> None:
        self.words = protocol.shared_words(shared)
        self.outgoing = bytearray()
        self.stream = socket.socket(fileno=stream)
        self.doorbell = socket.socket(fileno=doorbell)
        self.is_fork = False
        self._frames_read = 0
        self._writable = select.poll()
        self._writable.register(stream, select.POLLOUT)
        os.register_at_fork(after_in_child=self._disown)

    def _disown(self) -> None:
        """A fork made by user code comes back here if it raises or calls sys.exit(), and must not speak for us."""
        self.is_fork = True
        self.words = memoryview(bytearray(protocol.SHARED_BYTES)).cast("q")

    def has_request(self) -> bool:
        return self.words[FRAMES_SENT] > self._frames_read

    def read(self) -> protocol.Request:
        (length,) = LENGTH.unpack(_read_exactly(self.stream.fileno(), LENGTH.size))
        self._frames_read += 1
        return protocol.decode_request(_read_exactly(self.stream.fileno(), length))

    def flush(self) -> None:
        if self.is_fork:
            os._exit(1)
        while self.outgoing:
            try:
                del self.outgoing[: self.stream.send(self.outgoing, socket.MSG_DONTWAIT)]
            except BlockingIOError:
                self.ring()
                self._writable.poll()
        self.words[FLUSHES] += 1

    def ring(self) -> None:
        self.doorbell.send(b"!")

    def tell(self, *replies: protocol.Reply) -> None:
        """After whatever is in `outgoing`."""
        for reply in replies:
            protocol.append_frame(self.outgoing, reply)
        self.flush()
        self.ring()


class Taker:
    """Takes orders from the queue that all workers share; see `jobs`."""

    def __init__(self, channel: Channel, start: protocol.Start) -> None:
        self._segments = Segments()
        segment, begin, end = start.board
        self._posted = self._segments[segment][begin:end].cast("q")
        self.figures = self._segments[segment][begin:end].cast("d")
        self._seen = [0, 0]  # the counts of urgent and breeding posts at which their pipes were found empty
        self._ticket = channel.words.cast("B")[protocol.TICKET_AT :]
        self._readable = select.poll()
        self._readable.register(channel.stream, select.POLLIN)
        self._pipes = [io.FileIO(each) for each in socket.recv_fds(channel.doorbell, 1, 3)[1]]
        for pipe in self._pipes:
            os.set_inheritable(pipe.fileno(), False)
            self._readable.register(pipe, select.POLLIN)
        self._cache: OrderedDict[bytes, tuple[object, int, Parent]] = OrderedDict()  # by id, with version and size
        self._room_bytes = PARENT_CACHE_BYTES

    def take(self) -> tuple[int, memoryview, int] | None:
        """The next order's priority, its content, and about how many evaluations are queued behind it.

        The kernel puts the ticket where the ring process finds it, so none is lost with a worker.
        """
        posted, seen = self._posted, self._seen
        for priority in (URGENT, BREEDS):
            if (count := posted[priority]) != seen[priority]:
                if self._pipes[priority].readinto(self._ticket):
                    break
                seen[priority] = count
        else:
            if not self._pipes[priority := EVALUATIONS].readinto(self._ticket):
                return None
        _, evaluations, segment, begin, end = TICKET.unpack(self._ticket)
        return priority, self._segments[segment][begin:end], posted[EVALUATIONS] - evaluations

    def wait(self) -> None:
        self._readable.poll()
        self._seen = [-1, -1]  # a ticket comes before its count

    def parents(self, names: list[ParentName]) -> list[Parent]:
        cache, found = self._cache, []
        for id, fitness, checksum, digest, (segment, begin, end) in names:
            if (cached := cache.get(id)) is None or cached[0] != (checksum, digest):
                size = end - begin + PARENT_OVERHEAD_BYTES
                self._room_bytes += (cached[1] if cached else 0) - size
                body: bytes = self._segments[segment][begin:end]  # type: ignore[assignment]  # decoded, not kept
                cached = cache[id] = (checksum, digest), size, Parent(Record(id, fitness, checksum, body, digest))
            cache.move_to_end(id)
            found.append(cached[2])
        while self._room_bytes < 0 and len(cache) > len(names):
            self._room_bytes += cache.popitem(last=False)[1][1]
        return found
