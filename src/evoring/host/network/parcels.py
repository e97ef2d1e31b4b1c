"""Large payloads in datagrams, for an address to which TCP has stalled.

TCP takes every loss for congestion, so where a fifth of the packets are lost it carries next to nothing. A *parcel* is
such a payload in pieces. Its sender sends a burst of them and asks which are lacking, and the answer names the next
burst. Only the question is repeated on a timer, so a slow link is never sent a piece twice, nor more than one burst.

An address goes back to TCP once that is connected and pieces are no longer lost, however many payloads wait: a burst
for each round trip may be less than its load. Deadlines are counted in tries and sweeps, as in `streams`.
"""

import asyncio
import itertools
import math
import os
from collections import deque
from collections.abc import Callable, Iterable

import msgspec

from evoring.host.network.streams import (
    ALL_PARTIAL_FRAMES_BYTES,
    ALL_QUEUES_BYTES,
    IDLE_S,
    STALLED_FRAME_S,
    SWEEP_S,
)
from evoring.peer.ports import QUEUE_BYTES

PIECE_BYTES = 1070  # with its header, within DATAGRAM_PAYLOAD_BYTES
BURST_PIECES = 32
CLEAN_PIECES = 256  # in a row, which show that the loss is over
FIRST_TRY_S = 0.002  # beyond two round trips
LONGEST_TRY_S = 0.25
TRIES = 40
LOSSY_SWEEPS = 5
COPIES_UNDER_LOSS = 3
PARCELS_REMEMBERED = 4096


class _Message(msgspec.Struct, array_like=True, frozen=True):
    parcel: bytes


class Piece(_Message, frozen=True, tag=0):
    count: int  # of the parcel's pieces
    number: int
    content: bytes


class Question(_Message, frozen=True, tag=1):
    count: int
    burst: int
    time: float
    reply_to: str
    is_lossy: bool  # the burst before was


class Answer(_Message, frozen=True, tag=2):
    burst: int
    time: float  # the question's
    lacking: list[int]  # the first few


class Parcels:
    def __init__(
        self, own_address: str, send: Callable[[str, bytes, int], None], receive: Callable[[bytes], None]
    ) -> None:
        self.own_address = own_address
        self.routes: dict[str, _Route] = {}  # by address
        self.sending: dict[bytes, _Route] = {}  # by parcel
        self.queued_bytes = 0
        self.lossy: dict[str, int] = {}  # addresses to or from which pieces were lost, with the sweeps since
        self._send = send
        self._receive = receive
        self._arriving: dict[bytes, _Arrival] = {}
        self._arriving_bytes = 0
        self._arrived: dict[bytes, None] = {}  # oldest first

    def take_over(self, address: str, payloads: Iterable[bytes] = ()) -> None:
        self.routes.setdefault(address, _Route(self, address)).clean_pieces = 0
        for payload in payloads:
            self.routes[address].add(payload)

    def is_needed_for(self, address: str, has_tcp: bool) -> bool:
        return address in self.routes and not (has_tcp and self.routes[address].clean_pieces >= CLEAN_PIECES)

    def give_back(self, address: str) -> list[bytes]:
        """The payloads that have not begun. One that has goes on, since TCP may stall again before it is through."""
        return self.routes[address].give_back() if address in self.routes else []

    def send(self, address: str, payload: bytes) -> bool:
        route = self.routes[address]
        if has_room := not route.queue or (route.queued_bytes < QUEUE_BYTES and self.queued_bytes < ALL_QUEUES_BYTES):
            route.add(payload)
        return has_room

    def post(self, address: str, message: _Message) -> None:
        self._send(address, _encode(message), 1 if isinstance(message, Piece) else self.copies_for(address))

    def copies_for(self, address: str) -> int:
        """Of a small message. A call for or with a large payload is not soon repeated if its small half is lost."""
        return COPIES_UNDER_LOSS if address in self.lossy else 1

    def hear(self, datagram: bytes) -> None:
        message = _decode(datagram)
        if isinstance(message, Piece):
            self._on_piece(message)
        elif isinstance(message, Question):
            if message.is_lossy:
                self.lossy[message.reply_to] = 0
            arrival = self._arriving.get(message.parcel) or _Arrival()
            lacking = [] if message.parcel in self._arrived else arrival.lacking(message.count)
            if self._arriving_bytes < ALL_PARTIAL_FRAMES_BYTES or arrival.pieces or not lacking:
                self.post(message.reply_to, Answer(message.parcel, message.burst, message.time, lacking))
        elif route := self.sending.get(message.parcel):
            route.on_answer(message)

    def sweep(self) -> None:
        self.lossy = {address: sweeps + 1 for address, sweeps in self.lossy.items() if sweeps < LOSSY_SWEEPS}
        for route in list(self.routes.values()):
            route.idle_s = 0.0 if route.queue else route.idle_s + SWEEP_S
            if route.idle_s > IDLE_S:
                route.drop()
        for parcel, arrival in list(self._arriving.items()):
            arrival.waited_s += SWEEP_S
            if arrival.waited_s > STALLED_FRAME_S:
                self._forget(parcel)

    def close(self) -> None:
        for route in list(self.routes.values()):
            route.drop()

    def _on_piece(self, piece: Piece) -> None:
        """A parcel that has room has it for all its pieces."""
        if piece.parcel not in self._arriving:
            if piece.parcel in self._arrived or self._arriving_bytes >= ALL_PARTIAL_FRAMES_BYTES:
                return
            self._arriving[piece.parcel] = _Arrival(piece.count * PIECE_BYTES)
            self._arriving_bytes += piece.count * PIECE_BYTES
        arrival = self._arriving[piece.parcel]
        arrival.pieces[piece.number], arrival.waited_s = piece.content, 0.0
        if len(arrival.pieces) == piece.count:
            self._forget(piece.parcel)
            self._arrived[piece.parcel] = None
            if len(self._arrived) > PARCELS_REMEMBERED:
                del self._arrived[next(iter(self._arrived))]
            self._receive(b"".join(map(arrival.pieces.__getitem__, range(piece.count))))

    def _forget(self, parcel: bytes) -> None:
        self._arriving_bytes -= self._arriving.pop(parcel).size_bytes


class _Arrival:
    def __init__(self, size_bytes: int = 0) -> None:
        self.size_bytes = size_bytes
        self.pieces: dict[int, bytes] = {}  # by number
        self.waited_s = 0.0
        self._first_lacking = 0

    def lacking(self, count: int) -> list[int]:
        while self._first_lacking in self.pieces:
            self._first_lacking += 1
        numbers = (number for number in range(self._first_lacking, count) if number not in self.pieces)
        return list(itertools.islice(numbers, BURST_PIECES))


class _Route:
    """The parcels for one address, of which the first is under way."""

    def __init__(self, parcels: Parcels, address: str) -> None:
        self.queue: deque[bytes] = deque()
        self.queued_bytes = 0
        self.clean_pieces = 0
        self.idle_s = 0.0
        self._parcels = parcels
        self._address = address
        self._loop = asyncio.get_running_loop()
        self._parcel = b""
        self._count = self._bursts = 0
        self._burst: list[int] = []
        self._is_lossy = False
        self._round_trip_s = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def add(self, payload: bytes) -> None:
        self.queue.append(payload)
        self._count_bytes(len(payload))
        if len(self.queue) == 1:
            self._begin()

    def on_answer(self, answer: Answer) -> None:
        self._round_trip_s = self._loop.time() - answer.time
        if answer.burst != self._bursts:
            return
        self._is_lossy = not set(self._burst).isdisjoint(answer.lacking)
        self.clean_pieces = 0 if self._is_lossy else self.clean_pieces + len(self._burst)
        if self._is_lossy:
            self._parcels.lossy[self._address] = 0
        if answer.lacking:
            self._send_burst(answer.lacking)
        else:
            self._end()
            if self.queue:
                self._begin()

    def give_back(self) -> list[bytes]:
        waiting = [self.queue.pop() for _ in range(len(self.queue) - 1)][::-1]
        self._count_bytes(-sum(map(len, waiting)))
        if not self.queue:
            self.drop()
        return waiting

    def drop(self) -> None:
        while self.queue:
            self._end()
        del self._parcels.routes[self._address]

    def _begin(self) -> None:
        self._parcel, self._count = os.urandom(8), math.ceil(len(self.queue[0]) / PIECE_BYTES)
        self._parcels.sending[self._parcel] = self
        self._send_burst(list(range(min(self._count, BURST_PIECES))))

    def _end(self) -> None:
        self._stop_asking()
        self._parcels.sending.pop(self._parcel, None)
        self._count_bytes(-len(self.queue.popleft()))

    def _send_burst(self, numbers: list[int]) -> None:
        self._burst, self._bursts = numbers, self._bursts + 1
        for number in numbers:
            content = self.queue[0][number * PIECE_BYTES : (number + 1) * PIECE_BYTES]
            self._parcels.post(self._address, Piece(self._parcel, self._count, number, content))
        self._stop_asking()
        self._ask(vain_tries=0)

    def _ask(self, vain_tries: int) -> None:
        if vain_tries == TRIES:
            self.drop()
            return
        question = Question(
            self._parcel, self._count, self._bursts, self._loop.time(), self._parcels.own_address, self._is_lossy
        )
        self._parcels.post(self._address, question)
        wait_s = min(2 * self._round_trip_s + FIRST_TRY_S * 2**vain_tries, LONGEST_TRY_S)
        self._timer = self._loop.call_later(wait_s, self._ask, vain_tries + 1)

    def _stop_asking(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _count_bytes(self, more: int) -> None:
        self.queued_bytes += more
        self._parcels.queued_bytes += more


_encode = msgspec.msgpack.Encoder().encode
_decode: Callable[[bytes], Piece | Question | Answer] = msgspec.msgpack.Decoder(Piece | Question | Answer).decode
