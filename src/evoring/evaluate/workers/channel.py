"""The worker's end of its connection to the peer. `protocol` has the messages."""

import io
import os
import select
import socket
import threading
from collections.abc import Callable

import msgspec

from evoring.evaluate import protocol
from evoring.evaluate.protocol import (
    BEGUN,
    BREEDS,
    CALLED,
    CUT,
    EVALUATIONS,
    FLUSHES,
    FRAMES_SENT,
    ORDER,
    ROWS_WRITTEN,
    TICKET,
    URGENT,
)
from evoring.evaluate.workers.arena import Segments
from evoring.evaluate.workers.parents import ParentCache
from evoring.evaluate.workers.rows import RowWriter
from evoring.model.search import ProblemSettings
from evoring.system.framing import LENGTH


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
        self.progress = protocol.progress_in()
        self._outgoing = bytearray()
        self.stream = socket.socket(fileno=stream)
        self.doorbell = socket.socket(fileno=doorbell)
        self.is_fork = False
        self.before_waiting: Callable[[], None] = lambda: None
        self._frames_read = self._rows_told = 0
        self._writable = select.poll()
        self._writable.register(stream, select.POLLOUT)
        os.register_at_fork(after_in_child=self._disown)

    def _disown(self) -> None:
        """A fork made by user code comes back here if it raises or calls sys.exit(), and must not speak for us."""
        self.is_fork = True
        self.words = memoryview(bytearray(protocol.SHARED_BYTES)).cast("q")

    def note_made(self, when: float, score: float) -> None:
        """The peer then knows of the result, however long this process takes to hand it over (P8)."""
        if not self.is_fork:
            protocol.MADE_FIELDS.pack_into(self.progress, 8 * protocol.MADE, when, score)

    def has_request(self) -> bool:
        return self.words[FRAMES_SENT] > self._frames_read

    def read(self) -> protocol.Request:
        self.before_waiting()
        (length,) = LENGTH.unpack(_read_exactly(self.stream.fileno(), LENGTH.size))
        self._frames_read += 1
        return protocol.decode_request(_read_exactly(self.stream.fileno(), length))

    def add(self, reply: protocol.Reply | msgspec.Raw) -> None:
        """It goes with the next flush."""
        if (position := self.progress[ROWS_WRITTEN]) != self._rows_told:
            self._rows_told = position
            protocol.append_frame(self._outgoing, protocol.RowsUpTo(position))
        protocol.append_frame(self._outgoing, reply)

    def flush(self) -> None:
        if self.is_fork:
            os._exit(1)
        while self._outgoing:
            try:
                del self._outgoing[: self.stream.send(self._outgoing, socket.MSG_DONTWAIT)]
            except BlockingIOError:
                self.words[FLUSHES] += 1
                self.ring()
                self.before_waiting()
                self._writable.poll()
        self.words[FLUSHES] += 1

    def ring(self) -> None:
        self.doorbell.send(b"!")

    def tell(self, *replies: protocol.Reply) -> None:
        """After whatever has been added."""
        for reply in replies:
            self.add(reply)
        self.flush()
        self.ring()


class Taker:
    """Takes orders from the queue that all workers share; see `jobs`."""

    def __init__(self, channel: Channel, start: protocol.Start) -> None:
        self._segments = Segments()
        board = self._segments.view(start.board)
        self._posted, self.figures = board.cast("q"), board.cast("d")
        self.parents = ParentCache(self._segments)
        self.rows = RowWriter(rows := self._segments.view(start.rows))
        self._progress = channel.progress = protocol.progress_in(rows)
        self._words, self._fence, self._ring = channel.words, threading.Lock(), channel.ring
        self._seen = [0, 0]  # the counts of urgent and breeding posts at which their pipes were found empty
        self._ticket = channel.words.cast("B")[protocol.TICKET_AT : protocol.PRINTING_AT]
        self._readable = select.poll()
        self._readable.register(channel.stream, select.POLLIN)
        self._pipes = [io.FileIO(each) for each in socket.recv_fds(channel.doorbell, 1, 3)[1]]
        self._priorities = {self._pipes[each].fileno(): each for each in (URGENT, BREEDS)}
        for pipe in self._pipes:
            os.set_inheritable(pipe.fileno(), False)
            self._readable.register(pipe, select.POLLIN)

    def take(self) -> tuple[int, memoryview, int] | None:
        """The next order's priority, its content, and about how many orders to evaluate are queued behind it.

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

    def call(self) -> None:
        """Rings, unless the peer is about to collect from every worker anyway.

        If a worker stops between its word and its ring, the peer's next look clears the word.
        """
        with self._fence:
            if not self._posted[CALLED]:
                self._posted[CALLED] = 1
                self._ring()

    def wait(self) -> None:
        for descriptor, _ in self._readable.poll():
            if (priority := self._priorities.get(descriptor)) is not None:
                self._seen[priority] = -1  # a ticket comes before its count

    def may_begin(self, job: int) -> bool:
        """One that is not the first of its order.

        Each side writes its word before it reads the other's, so no job that the peer takes back is begun.
        """
        self._progress[BEGUN] = job
        self._fence.acquire()  # or the processor could read before it has written
        self._fence.release()
        return self._progress[CUT] != self._words[ORDER]
