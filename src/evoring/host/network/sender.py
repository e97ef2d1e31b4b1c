"""The sending end of the protocol in `pieces`.

A channel leaves TCP when its connection ends, when the kernel waits out a timeout, or when it carries nothing though
the receiver answers. The change is cheap, since only pieces that are lacking are sent again. The channel goes back once
it has a sound connection and pieces are no longer lost. It also tries TCP every few seconds in spite of losses, because
its own bursts may be their cause.

Deadlines add up the waits between polls and never read the clock, so a process that was paused gives up on nobody.
"""

import asyncio
import itertools
import math
import os
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from evoring.host.network.connections import Dialer
from evoring.host.network.pieces import FRAME_PIECES, PIECE_BYTES, Acknowledgement, Pieces, Poll, encode, pieces_in
from evoring.model import limits
from evoring.peer.ports import QUEUE_BYTES, SHORT_PAYLOAD_BYTES, TICK_S, until_tick

ALL_QUEUES_BYTES = 2 * limits.MESSAGE_BYTES
RESERVED_BYTES = 2 * SHORT_PAYLOAD_BYTES  # for each channel's short payloads, however full the queues are
GIVES_UP_S = 20.0  # on an address that answers no poll
STANDSTILL_S = 4.0  # of a connection that the kernel finds sound, as one through a proxy may be
BUSY_POLL_S = 0.02  # while much is under way, since the queue could fill up within a tick
FIRST_RETRY_S = 0.002  # of a poll that ends a round, beyond two round trips
OFFERED_PAYLOADS = 16  # short ones, and as many long ones
LEAST_BURST, MOST_BURST = 16, 128  # pieces; more would overflow the usual receive buffer
QUEUEING_S = 0.025  # a round that takes this much longer than the quickest has filled the link
CLEAN_PIECES = 256  # in a row, which show that the loss is over
RETRIES_TCP_S = 10.0
LOSSY_SWEEPS = 5
COPIES_UNDER_LOSS = 3


class Sender:
    def __init__(self, own_address: str, dialer: Dialer, send_datagram: Callable[[str, bytes, int], None]) -> None:
        """`send_datagram` takes an address, a message and a number of copies."""
        self.own_address = own_address
        self.dialer = dialer
        self.send_datagram = send_datagram
        self.channels: dict[str, _Channel] = {}  # by address
        self.named: dict[bytes, _Channel] = {}
        self.queued_bytes = 0
        self.lossy: dict[str, int] = {}  # addresses to or from which pieces were lost, with the sweeps since

    def send(self, address: str, payload: bytes) -> bool:
        """Gives False if there is no room."""
        channel = self.channels.get(address) or _Channel(self, address)
        has_room = channel.queued_bytes < QUEUE_BYTES and self.queued_bytes < ALL_QUEUES_BYTES
        if not (has_room or (len(payload) <= SHORT_PAYLOAD_BYTES and channel.short.size_bytes < RESERVED_BYTES)):
            return False
        self.channels[address] = self.named[channel.name] = channel
        self.dialer.dial(address)
        channel.add(payload)
        return True

    def copies_for(self, address: str) -> int:
        """How often to send a small message. A large call is not soon repeated if its small half is lost."""
        return COPIES_UNDER_LOSS if address in self.lossy else 1

    def on_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        if channel := self.named.get(acknowledgement.channel):
            channel.on_acknowledgement(acknowledgement)

    def on_writable(self, address: str) -> None:
        if channel := self.channels.get(address):
            channel.write()

    def on_disconnect(self, address: str) -> None:
        if (channel := self.channels.get(address)) and channel.queued_bytes:
            channel.leave_tcp()

    def sweep(self) -> None:
        self.lossy = {address: sweeps + 1 for address, sweeps in self.lossy.items() if sweeps < LOSSY_SWEEPS}
        for address, channel in list(self.channels.items()):
            if not channel.queued_bytes and address not in self.lossy:
                channel.close()

    def close(self) -> None:
        for channel in list(self.channels.values()):
            channel.close()


@dataclass(slots=True)
class _Payload:
    number: int
    content: memoryview
    next_piece: int = 0  # for TCP. Every earlier one has arrived, or has been written to the present connection

    def encoded(self, channel: bytes, first: int, count: int) -> bytes:
        part = self.content[first * PIECE_BYTES : (first + count) * PIECE_BYTES]
        return encode(Pieces(channel, self.number, len(self.content), first, part))


class _Queue:
    """The payloads of one priority that have not been acknowledged, oldest first."""

    def __init__(self) -> None:
        self.payloads: dict[int, _Payload] = {}
        self.unwritten: deque[int] = deque()  # the numbers of those that TCP has not been given in full
        self.size_bytes = 0

    def next_frame(self, channel: bytes) -> bytes | None:
        while self.unwritten:
            payload = self.payloads.get(self.unwritten[0])
            if payload is not None and payload.next_piece < pieces_in(len(payload.content)):
                payload.next_piece += FRAME_PIECES
                return payload.encoded(channel, payload.next_piece - FRAME_PIECES, FRAME_PIECES)
            self.unwritten.popleft()
        return None

    def offers(self) -> list[tuple[int, int]]:
        return [(each.number, len(each.content)) for each in itertools.islice(self.payloads.values(), OFFERED_PAYLOADS)]


@dataclass(slots=True)
class _Rounds:
    """The state of a channel while datagrams carry its pieces."""

    retries_tcp_at: float
    burst: int = 2 * LEAST_BURST
    sent: frozenset[tuple[int, int]] = frozenset()  # payload and piece, in the last round
    is_lossy: bool = False
    clean_pieces: int = 0
    quickest_s: float = math.inf

    def note_end(self, wanted: frozenset[tuple[int, int]], took_s: float) -> None:
        """Loss says nothing of congestion here, so the delay alone sets the size of a burst."""
        self.is_lossy = not self.sent.isdisjoint(wanted)
        self.clean_pieces = 0 if self.is_lossy else self.clean_pieces + len(self.sent)
        self.quickest_s = min(self.quickest_s, took_s)
        if took_s > self.quickest_s + QUEUEING_S:
            self.burst = max(self.burst * 3 // 4, LEAST_BURST)
        elif len(self.sent) >= self.burst:
            self.burst = min(2 * self.burst, MOST_BURST)


class _Channel:
    """Its timer is set exactly while it has payloads."""

    def __init__(self, sender: Sender, address: str) -> None:
        self.name = os.urandom(8)
        self.short, self.long = _Queue(), _Queue()
        self.rounds: _Rounds | None = None  # None while TCP carries the pieces
        self._sender = sender
        self._address = address
        self._loop = asyncio.get_running_loop()
        self._numbers = itertools.count()
        self._short_lead_bytes = 0  # written since the last frame of a long payload
        self._round = 0
        self._round_trip_s = 0.0
        self._polled_by_tcp_at = -math.inf
        self._received_bytes = 0
        self._silent_s = self._still_s = 0.0  # since the last acknowledgement, and the last that showed progress
        self._timer: asyncio.TimerHandle | None = None

    @property
    def queued_bytes(self) -> int:
        return self.short.size_bytes + self.long.size_bytes

    def add(self, content: bytes) -> None:
        queue, number = self.short if len(content) <= SHORT_PAYLOAD_BYTES else self.long, next(self._numbers)
        queue.payloads[number] = _Payload(number, memoryview(content))
        self._count(queue, len(content))
        if self.rounds is None:
            queue.unwritten.append(number)
            was_idle = self._timer is None
            if was_idle or self.queued_bytes - len(content) <= SHORT_PAYLOAD_BYTES < self.queued_bytes:
                self._wait()
            self.write()
            if was_idle:
                self._poll_behind_the_pieces()
        elif self._timer is None:
            pieces = range(min(pieces_in(len(content)), self.rounds.burst))
            self._send_round(self.rounds, frozenset((number, piece) for piece in pieces))

    def write(self) -> None:
        """Fills the connection. Short payloads go first, but long ones get at least about half of it."""
        link = self._sender.dialer.links.get(self._address)
        while self.rounds is None and link is not None and link.is_writable:
            if self._short_lead_bytes < SHORT_PAYLOAD_BYTES and (frame := self.short.next_frame(self.name)):
                self._short_lead_bytes += len(frame)
            elif frame := self.long.next_frame(self.name) or self.short.next_frame(self.name):
                self._short_lead_bytes = 0
            else:
                return
            link.write(frame)

    def leave_tcp(self) -> None:
        """The first round sends nothing, and only learns what is lacking."""
        if self.rounds is None:
            self.rounds = _Rounds(self._loop.time() + RETRIES_TCP_S)
            self._send_round(self.rounds, frozenset())

    def on_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        self._round_trip_s, self._silent_s = self._loop.time() - acknowledgement.time, 0.0
        if acknowledgement.received_bytes != self._received_bytes:
            self._received_bytes, self._still_s = acknowledgement.received_bytes, 0.0
        for queue in (self.short, self.long):
            earlier = list(itertools.takewhile(acknowledgement.below.__gt__, queue.payloads))
            for number in queue.payloads.keys() & (*earlier, *acknowledgement.arrived):
                self._count(queue, -len(queue.payloads.pop(number).content))
        if acknowledgement.round == self._round:
            if self.rounds is not None:
                self._end_round(self.rounds, acknowledgement)
            elif self.queued_bytes:
                self._judge_tcp(acknowledgement)
        if not self.queued_bytes:
            self._stop_waiting()

    def close(self) -> None:
        self._stop_waiting()
        self._sender.queued_bytes -= self.queued_bytes
        del self._sender.channels[self._address], self._sender.named[self.name]

    def _judge_tcp(self, acknowledgement: Acknowledgement) -> None:
        """The receiver has answered, so it is not to blame for a standstill."""
        link = self._sender.dialer.links.get(self._address)
        if link is not None and self._still_s > STANDSTILL_S:
            link.drop()
        elif acknowledgement.lacked_room or link is None or (not link.is_connected and self._still_s > TICK_S / 2):
            self.leave_tcp()

    def _end_round(self, rounds: _Rounds, acknowledgement: Acknowledgement) -> None:
        wanted = frozenset((number, piece) for number, pieces in acknowledgement.wanted for piece in pieces)
        rounds.note_end(wanted, self._round_trip_s)
        rounds.sent, self._round = frozenset(), self._round + 1
        if rounds.is_lossy:
            self._sender.lossy[self._address] = 0
        link = self._sender.dialer.links.get(self._address)
        is_due = rounds.clean_pieces >= CLEAN_PIECES or self._loop.time() > rounds.retries_tcp_at
        if is_due and link is not None and link.is_writable and not link.is_stalled():
            self._return_to_tcp({number: pieces[0] for number, pieces in acknowledgement.wanted})
        elif self.queued_bytes and (wanted or acknowledgement.arrived):
            self._send_round(rounds, wanted)
        else:  # the receiver has no room
            self._wait(at_least_s=BUSY_POLL_S)

    def _return_to_tcp(self, first_lacking: dict[int, int]) -> None:
        self.rounds, self._still_s = None, 0.0
        for queue in (self.short, self.long):
            queue.unwritten = deque(queue.payloads)
            for number, payload in queue.payloads.items():
                payload.next_piece = first_lacking.get(number, 0)
        self.write()

    def _send_round(self, rounds: _Rounds, pieces: frozenset[tuple[int, int]]) -> None:
        rounds.sent, self._round = pieces, self._round + 1
        for number, piece in sorted(pieces):
            if payload := self.short.payloads.get(number) or self.long.payloads.get(number):
                self._sender.send_datagram(self._address, payload.encoded(self.name, piece, 1), 1)
        self._poll()

    def _poll(self) -> None:
        self._sender.send_datagram(self._address, encode(self._next_poll()), self._sender.copies_for(self._address))
        self._wait()

    def _poll_behind_the_pieces(self) -> None:
        """A lone payload is then acknowledged while both ends are awake, and the timer wakes neither."""
        link = self._sender.dialer.links.get(self._address)
        if link is not None and link.is_writable and self._loop.time() > self._polled_by_tcp_at + TICK_S:
            self._polled_by_tcp_at = self._loop.time()
            link.write(encode(self._next_poll()))

    def _next_poll(self) -> Poll:
        rounds, queues = self.rounds, (self.short, self.long)
        acknowledged = min(next(iter(queue.payloads)) for queue in queues if queue.payloads)
        head = self.name, self._sender.own_address, self._round, self._loop.time(), acknowledged
        if rounds is None:
            return Poll(*head, [], 0, False)
        first, second = queues if self._round % 3 else queues[::-1]  # or short payloads could starve long ones
        return Poll(*head, first.offers() + second.offers(), rounds.burst, rounds.is_lossy)

    def _wait(self, at_least_s: float = 0.0) -> None:
        """Each poll that is not answered doubles the wait, up to a tick."""
        if self.rounds is not None:
            wait_s = max(2 * self._round_trip_s + FIRST_RETRY_S, self._silent_s, at_least_s)
        else:
            wait_s = max(BUSY_POLL_S, self._silent_s) if self.queued_bytes > SHORT_PAYLOAD_BYTES else TICK_S
        wait_s = wait_s if wait_s < TICK_S else until_tick(time.time(), TICK_S)
        self._stop_waiting()
        self._timer = self._loop.call_later(wait_s, self._on_timer, wait_s)

    def _on_timer(self, waited_s: float) -> None:
        self._silent_s += waited_s
        self._still_s += waited_s
        link = self._sender.dialer.links.get(self._address)
        if self._silent_s > GIVES_UP_S:
            self.close()
        elif self.rounds is None and link is not None and link.is_stalled():
            self.leave_tcp()
        else:
            self._poll()

    def _stop_waiting(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _count(self, queue: _Queue, more_bytes: int) -> None:
        queue.size_bytes += more_bytes
        self._sender.queued_bytes += more_bytes
