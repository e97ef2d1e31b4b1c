"""Typed calls between peers, over a network that may lose, repeat or reorder them.

Each part declares its requests beside the code that serves them; a request's class name is its name on the
wire. Every handler must be safe to run twice. A call that gets no answer gives None: that is a result, not an error.
Every timeout is lengthened by the slack (see `health`).

A call does not wait out its timeout for a message that a full queue has refused. If the refused message is the reply,
or if the receiver has too many handlers waiting, the caller is sent a reply without a body, which fits a datagram.

Every message names its sender's config. One from a later config is the cue to fetch that. One from another ring, which
was founded apart with the same run file, is dropped.
"""

import asyncio
import functools
import typing
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from dataclasses import dataclass
from random import Random
from typing import Any, ClassVar, Generic, Literal, Protocol, TypeVar

import msgspec

from evoring.model.errors import Unsure
from evoring.peer.membership.config import Version
from evoring.peer.membership.members import Members
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES, Network
from evoring.peer.rpc.clock import RingClock
from evoring.peer.rpc.health import Health
from evoring.peer.waiting import AutoResetEvent, Spawn, now, resolve

Reply = TypeVar("Reply")
Traffic = Literal["deltas", "repair", "archive", "control", "pushes"]

MAX_HANDLERS_WAITING = 4096  # of each kind, so that a flood of one keeps no other out
HANDLER_BYTES = 8192  # a larger request counts as several, which bounds their memory whatever the number of senders
HELD_BACK_S = 0.5
REFUSED_S = 0.05  # a refused call fails after this pause, so that a caller which tries again cannot spin
SLACK_PER_QUEUE = 2
ANYONE = -1


class Stranger(int):
    """A sender without an id. It equals ANYONE, and a handler can call it back like any other."""

    address: str

    def __new__(cls, address: str) -> "Stranger":
        stranger = super().__new__(cls, ANYONE)
        stranger.address = address
        return stranger


class Message(msgspec.Struct, array_like=True, frozen=True):
    pass


class Request(Message, Generic[Reply], frozen=True):
    traffic: ClassVar[Traffic] = "control"
    spans_generations: ClassVar[bool] = False
    gives_way: ClassVar[bool] = False  # it comes again and again, so a reserved link refuses its large replies


class Bare(Request[None], frozen=True):
    """Nobody serves it. Its envelope shows a caller of another ring or generation this one, and an address in it."""


Asked = TypeVar("Asked", bound=Request[Any])


class Envelope(Message, frozen=True):
    kind: str  # empty in a reply
    call: int  # 0 if no reply is wanted
    sender: int
    receiver: int  # an address may have passed to another peer
    reply_to: str
    ring: int
    generation: int
    version: Version
    sent_ms: int  # by the caller's clock; a reply adds the time that its handler took
    table: int  # a digest of the sender's table of members
    era: int  # these two are the ring's `clock`
    ring_ms: int
    body: msgspec.Raw


@functools.cache
def reply_decoder(kind: type[Request[Any]]) -> Callable[[msgspec.Raw], Any]:
    (reply_type,) = typing.get_args(kind.__orig_bases__[0])  # type: ignore[attr-defined]
    return msgspec.msgpack.Decoder(reply_type).decode


@functools.cache
def request_decoder(kind: type[Request[Any]]) -> Callable[[msgspec.Raw], Any]:
    return msgspec.msgpack.Decoder(kind).decode


def raw(value: object) -> msgspec.Raw:
    return msgspec.Raw(_encode(value))


def transfer_timeout_s(size_bytes: int) -> float:
    """Generous, because calls to a peer end as soon as it is found to be down."""
    return 5.0 + size_bytes / 200_000


class Watcher(Protocol):
    """The failure detector."""

    def hung_up(self, address: str) -> None: ...

    def doubt(self, peer: int) -> None:
        """It is believed to be up, and has not answered."""

    def probe(self, peer: int) -> None:
        """It is believed to be down, and has sent something."""


@dataclass(slots=True, init=False)
class _Call:
    address: str
    body: msgspec.Raw
    follows: bool  # the peer, if that moves between two tries
    future: asyncio.Future[Any]
    kind: type[Request[Any]]
    peer: int
    sent: float
    timeout_s: float
    timer: asyncio.TimerHandle
    tries: int
    unrefused: int  # tries that were sent, and may still be answered


def _is_large(call: int) -> bool:
    """Requests that need a stream have odd numbers, so that a reply shows this even after its call has ended."""
    return call % 2 == 1


class Rpc:
    def __init__(
        self,
        network: Network,
        members: Members,
        health: Health,
        spawn: Spawn[None],
        rng: Random,
        monotonic: Callable[[], float] = now,
    ) -> None:
        self.clock = RingClock(monotonic)
        self.kinds: dict[str, type[Request[Any]]] = {}
        self.sent_bytes: dict[str, int] = dict.fromkeys(typing.get_args(Traffic), 0)
        self.sent_messages = 0
        self.disagreements = 0  # messages in a row from peers with another table of members
        self.ahead: tuple[Version, str] = ((0, 0), "")  # the latest config heard of, and an address that has it
        self.heard_ahead = AutoResetEvent()
        self.other_ring = "", 0.0  # an address in it, and when that was last heard
        self.turned_away_by: list[str] = []  # the last member of another ring to which this process has applied
        self.proposed_generation: int | None = None  # of the next config, if this peer has accepted one
        self.other_generations: dict[int, str] = {}  # that are yet to be met, each with an address in it
        self.heard_another_generation = AutoResetEvent()
        self.given_up: set[Version] = set()  # configs that must become another generation; see `consensus.generations`
        self.without_majority: set[int] = set()  # generations that had none when they were last met
        self.last_caller: str | None = None  # a member of a started ring
        self.is_reserved: Callable[[], bool] = bool  # whether the link is full, and this peer's results need it
        self.holds_back_copies: Callable[[], bool] = lambda: False  # other than the changes of islands
        self._watcher: Watcher | None = None
        self._answered = self.kinds
        self._network = network
        self._members = members
        self._health = health
        self._spawn = spawn
        self._handlers: dict[type[Request[Any]], Callable[[Any, int], Any]] = {}
        self._handlers_waiting: Counter[type[Request[Any]]] = Counter()
        self._in_hand: set[int] = set()  # others' calls
        self._unbegun: set[Awaitable[object]] = set()  # handlers' work, until its task has begun
        self._calls: dict[int, _Call] = {}
        self._last_call = self._first_call = rng.getrandbits(62)  # a reply to an earlier incarnation matches nothing
        self._open = False
        members.listeners.append(self._abandon_calls_to)

    @property
    def is_behind(self) -> bool:
        """Whether a later config has been heard of, and not fetched yet."""
        return self.ahead[0] > self._members.config.version or self.hears_a_rival

    @property
    def hears_a_rival(self) -> bool:
        """Whether another generation has been heard from that may have a majority."""
        return bool(self.other_generations.keys() - self.without_majority - {self._members.config.generation})

    def serve(self, kind: type[Asked], handler: Callable[[Asked, int], object]) -> None:
        """`handler(request, sender)` gives the reply, or an awaitable of it. None sends no reply."""
        self.kinds[kind.__name__] = kind
        self._handlers[kind] = handler

    def open(self, watcher: Watcher) -> None:
        self._watcher, self._answered = watcher, self.kinds
        self._attach()

    def open_only(self, *kinds: type[Request[Any]]) -> None:
        self._answered = {kind.__name__: kind for kind in kinds}
        self._attach()

    def _attach(self) -> None:
        self._open = True
        self._network.attach(self._receive, lambda address: self._watcher.hung_up(address) if self._watcher else None)

    def close(self) -> None:
        """As the node's tasks are cancelled."""
        self._open, self._watcher = False, None
        for call in self._calls.values():
            call.timer.cancel()
        self._calls.clear()
        for work in self._unbegun:
            if isinstance(work, Coroutine):
                work.close()

    def call(
        self, peer: int, request: Request[Reply], timeout_s: float, tries: int = 1, address: str | None = None
    ) -> asyncio.Future[Reply | None]:
        """Send up to `tries` times, `timeout_s` apart.

        Patience is counted in tries, not read off the clock, so a peer that was paused does not wake up to find
        that everyone has timed out.
        """
        future: asyncio.Future[Reply | None] = asyncio.get_running_loop().create_future()
        if isinstance(peer, Stranger):
            address, peer = peer.address, ANYONE
        follows = not address
        if address is None:
            if peer == self._members.me:
                self._handle(request, peer, 0, 1, functools.partial(resolve, future))
                return future
            if (row := self._members.rows.get(peer)) is None:
                future.set_result(None)
                return future
            address = row.address
        body = raw(request)
        self._last_call += 1
        self._last_call += _is_large(self._last_call) != self._needs_a_stream(peer, type(request), body)
        call = self._calls[self._last_call] = _Call()
        call.peer, call.address, call.kind, call.future = peer, address, type(request), future
        call.timeout_s, call.tries, call.unrefused, call.body, call.follows = timeout_s, tries, 0, body, follows
        self._try(self._last_call)
        return future

    def ask(
        self, peer: int, request: Request[Reply], timeout_s: float, then: Callable[[Reply | None], None], tries: int = 1
    ) -> None:
        """A call whose outcome goes to a callback, in a later turn of the loop, unless the node has stopped by then."""
        call = self.call(peer, request, timeout_s, tries)
        call.add_done_callback(lambda _: then(call.result()) if self._open else None)

    def tell(self, peers: Iterable[int], request: Request[Any]) -> None:
        """Send once to each of the other peers, wanting no reply."""
        payload = self._wrap(type(request).__name__, 0, ANYONE, 0, request)
        for peer in peers:
            if peer != self._members.me and (row := self._members.rows.get(peer)):
                self._send(row.address, payload, request.traffic)

    def doubt(self, peer: int) -> None:
        """Has the failure detector check a peer that is slow to answer."""
        if self._watcher:
            self._watcher.doubt(peer)

    def _needs_a_stream(self, peer: int, kind: type[Request[Any]], body: msgspec.Raw) -> bool:
        """Near the limit, its envelope decides."""
        if not DATAGRAM_PAYLOAD_BYTES / 2 < len(body) <= DATAGRAM_PAYLOAD_BYTES:
            return len(body) > DATAGRAM_PAYLOAD_BYTES
        return len(self._wrap(kind.__name__, self._last_call, peer, round(now() * 1000), body)) > DATAGRAM_PAYLOAD_BYTES

    def _try(self, number: int) -> None:
        call = self._calls[number]
        if call.kind.traffic in ("repair", "archive") and self.holds_back_copies() and not call.future.done():
            call.timer = call.future.get_loop().call_later(HELD_BACK_S, self._try, number)
            return
        if call.follows and (row := self._members.rows.get(call.peer)):
            call.address = row.address
        call.tries -= 1
        call.unrefused += 1
        call.sent = now()
        call.timer = call.future.get_loop().call_later(call.timeout_s, self._allow_slack, number)
        payload = self._wrap(call.kind.__name__, number, call.peer, round(call.sent * 1000), call.body)
        if not self._send(call.address, payload, call.kind.traffic):
            self._note_refusal(number)

    def _note_refusal(self, number: int) -> None:
        """The call goes on while an earlier try is under way, since that try may be what fills the queue."""
        call = self._calls[number]
        call.unrefused -= 1
        if call.unrefused == 0:
            call.timer.cancel()
            call.timer = call.future.get_loop().call_later(REFUSED_S, self._end, number, None)

    def _allow_slack(self, number: int) -> None:
        """The slack is that of now, since a load may have begun after the call."""
        call = self._calls[number]
        slack_s = max(self._health.slack_for(call.peer), _is_large(number) * SLACK_PER_QUEUE * self._health.queue_s)
        call.timer = call.future.get_loop().call_later(slack_s, self._time_out, number)

    def _time_out(self, number: int) -> None:
        call = self._calls[number]
        is_wanted = not call.future.done()
        is_counted = is_wanted and call.peer != ANYONE and self._members.is_alive(call.peer)
        is_doubtful = is_counted and self._health.note_timeout(call.peer)
        if is_doubtful and not call.tries and not self._health.has_answered(call.peer, call.sent):
            self.doubt(call.peer)
        if call.tries and is_wanted:
            self._try(number)
        else:
            self._end(number, None)

    def _abandon_calls_to(self, peer: int) -> None:
        if not self._members.is_alive(peer):
            self._health.forget(peer)
            for number in [number for number, call in self._calls.items() if call.peer == peer]:
                self._end(number, None)

    def _end(self, number: int, reply: object) -> None:
        call = self._calls.pop(number)
        call.timer.cancel()
        resolve(call.future, reply)

    def _wrap(self, kind: str, call: int, receiver: int, sent_ms: int, body: object) -> bytes:
        reply_to = self._network.address if (kind and call) or isinstance(body, Bare) else ""
        members, config = self._members, self._members.config
        head = kind, call, members.me, receiver, reply_to, config.ring, config.generation, config.version, sent_ms
        return _encode((*head, members.digest & 0xFFFF, self.clock.era, int(self.clock.read() * 1000), body))

    def _send(self, address: str, payload: bytes, traffic: Traffic) -> bool:
        """Gives False if the network refuses the payload. A member that was never heard of has no address."""
        if address and not self._network.send(address, payload):
            return False
        self.sent_bytes[traffic] += len(payload)
        self.sent_messages += 1
        return True

    def _receive(self, payload: bytes) -> None:
        if not self._open:
            return
        envelope = _decode_envelope(payload)
        if envelope.receiver not in (ANYONE, self._members.me) or not self._is_of_this_ring(envelope):
            return
        self.clock.hear(envelope.era, envelope.ring_ms / 1000)
        if envelope.reply_to and envelope.version[0] and envelope.sender != ANYONE:
            self.last_caller = envelope.reply_to
        self.disagreements = 0 if envelope.table == self._members.digest & 0xFFFF else self.disagreements + 1
        if not envelope.kind:
            # A reply that comes too late for its call tells the most about the load. One from an address that the
            # table does not have says nothing of the one that it has.
            call, row = self._calls.get(envelope.call), self._members.rows.get(envelope.sender)
            is_mine = self._first_call < envelope.call <= self._last_call and len(payload) <= DATAGRAM_PAYLOAD_BYTES
            if is_mine and row and (call is None or call.address == row.address):
                took_s, is_large = now() - envelope.sent_ms / 1000, _is_large(envelope.call)
                if not is_large:
                    self._health.note_datagram(row.peer, took_s)
                if row.is_slow:
                    self._health.note_slow_answer(row.peer)
                else:
                    self._health.note_answer(row.peer, took_s, is_large and not self._members.is_sibling(row.peer))
            if call is not None and envelope.body == _REFUSAL:
                self._note_refusal(envelope.call)
            elif call is not None:
                self._end(envelope.call, reply_decoder(call.kind)(envelope.body))
        elif (kind := self._answered.get(envelope.kind)) is not None and envelope.call not in self._in_hand:
            reply = functools.partial(self._reply, envelope, now(), kind)
            places = 1 + len(payload) // HANDLER_BYTES
            sender = Stranger(envelope.reply_to) if envelope.sender == ANYONE else envelope.sender
            self._handle(request_decoder(kind)(envelope.body), sender, envelope.call, places, reply)
        if self._watcher and not self._members.is_alive(envelope.sender):
            self._watcher.probe(envelope.sender)

    def _is_of_this_ring(self, envelope: Envelope) -> bool:
        """A process that knows of no ring hears any, until it has a config."""
        config = self._members.config
        if envelope.version == config.version or not envelope.version[0] or not config.epoch:
            return True
        call, row = self._calls.get(envelope.call), self._members.rows.get(envelope.sender)
        address = envelope.reply_to or (call.address if call else row.address if row else None)
        if envelope.ring != config.ring:
            self._note_another_ring(envelope, address or self.other_ring[0])
        elif envelope.generation != config.generation and not self._is_kin(envelope):
            return self._spans_generations(envelope, call, address)
        elif envelope.version in self.given_up:
            return False
        elif envelope.version > config.version and envelope.version >= self.ahead[0] and address:
            self.ahead = envelope.version, address
            self.heard_ahead.set()
        return envelope.ring == config.ring

    def _note_another_ring(self, envelope: Envelope, address: str) -> None:
        """A member shows itself to an applicant, which may know its own ring only from its disk."""
        self.other_ring = address, now()
        if envelope.kind == Bare.__name__:
            self.turned_away_by = [address]
        elif envelope.kind == "Apply" and self._members.me in self._members.config.by_id:
            self._show_the_envelope(envelope)

    def _show_the_envelope(self, to: Envelope) -> None:
        if to.reply_to and to.call:
            self._send(to.reply_to, self._wrap(Bare.__name__, 0, to.sender, 0, Bare()), Bare.traffic)

    def _is_kin(self, envelope: Envelope) -> bool:
        """Whether one of the two configs is known to have led to the other."""
        is_earlier = self._members.config.has_inherited(envelope.generation, envelope.version[0])
        return is_earlier or envelope.generation == self.proposed_generation

    def _spans_generations(self, envelope: Envelope, call: _Call | None, address: str | None) -> bool:
        """Notes the sender's generation, so that `consensus.generations` meets it. Only that meeting gets through."""
        if address:
            self.other_generations.setdefault(envelope.generation, address)
            self.heard_another_generation.set()
        kind = self.kinds.get(envelope.kind) if envelope.kind else call.kind if call else None
        if kind and kind.spans_generations:
            return True
        self._show_the_envelope(envelope)
        return False

    def _reply(self, to: Envelope, received: float, kind: type[Request[Any]], reply: object) -> None:
        if to.call and reply is not None and self._open:
            sent_ms = to.sent_ms + int((now() - received) * 1000)
            payload = self._wrap("", to.call, to.sender, sent_ms, reply)
            gives_way = kind.gives_way and len(payload) > DATAGRAM_PAYLOAD_BYTES and self.is_reserved()
            if gives_way or not self._send(to.reply_to, payload, kind.traffic):
                self._send(to.reply_to, self._wrap("", to.call, to.sender, sent_ms, _REFUSAL), kind.traffic)

    def _handle(self, request: Request[Any], sender: int, call: int, places: int, reply: Callable[[Any], None]) -> None:
        kind = type(request)
        if self._handlers_waiting[kind] >= MAX_HANDLERS_WAITING:
            reply(_REFUSAL if call else None)
        elif hasattr(result := self._handlers[kind](request, sender), "__await__"):
            self._handlers_waiting[kind] += places
            if call:
                self._in_hand.add(call)  # so that a retry does not start the work again
            self._unbegun.add(result)
            self._spawn(self._reply_later(kind, call, places, result, reply))
        else:
            reply(result)

    async def _reply_later(
        self, kind: type[Request[Any]], call: int, places: int, result: Awaitable[object], reply: Callable[[Any], None]
    ) -> None:
        self._unbegun.discard(result)
        try:
            reply(await result)
        except Unsure:  # a failed read, for one: silence is the only answer that claims nothing
            reply(None)
        self._handlers_waiting[kind] -= places
        self._in_hand.discard(call)


_encode = msgspec.msgpack.Encoder().encode
_decode_envelope = msgspec.msgpack.Decoder(Envelope).decode
_REFUSAL = raw(None)  # no handler's reply is None
