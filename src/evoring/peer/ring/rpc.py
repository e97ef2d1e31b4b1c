"""Typed calls between peers, over a network that may lose, repeat or reorder them.

Each part declares its requests beside the code that serves them; a request's class name is its name on the
wire. Every handler must be safe to run twice. A call that gets no answer gives None: that is a result, not an error.
"""

import asyncio
import functools
import typing
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from random import Random
from typing import Any, ClassVar, Generic, Literal, TypeVar

import msgspec

from evoring.model.errors import Unsure
from evoring.peer.ports import Network
from evoring.peer.ring.members import Members
from evoring.peer.waiting import Spawn, resolve

Reply = TypeVar("Reply")
Traffic = Literal["deltas", "repair", "archive", "control"]

MAX_HANDLERS_WAITING = 4096
ANYONE = -1


class Message(msgspec.Struct, array_like=True, frozen=True):
    pass


class Request(Message, Generic[Reply], frozen=True):
    traffic: ClassVar[Traffic] = "control"


Asked = TypeVar("Asked", bound=Request[Any])


class Envelope(Message, frozen=True):
    kind: str  # empty in a reply
    call: int  # 0 if no reply is wanted
    sender: int
    receiver: int  # an address may have passed to another peer
    reply_to: str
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


class _Call:
    __slots__ = ("address", "future", "kind", "payload", "peer", "timeout_s", "timer", "tries")
    address: str
    future: asyncio.Future[Any]
    kind: type[Request[Any]]
    payload: bytes
    peer: int
    timeout_s: float
    timer: asyncio.TimerHandle
    tries: int


class Rpc:
    def __init__(self, network: Network, members: Members, spawn: Spawn[None], rng: Random) -> None:
        self.kinds: dict[str, type[Request[Any]]] = {}
        self.sent_bytes: dict[str, int] = dict.fromkeys(typing.get_args(Traffic), 0)
        self.sent_messages = 0
        self.recently_answered: deque[int] = deque(maxlen=8)
        self.on_sign_of_life: Callable[[int], None] = lambda peer: None  # from a peer believed down
        self._network = network
        self._members = members
        self._spawn = spawn
        self._handlers: dict[type[Request[Any]], Callable[[Any, int], Any]] = {}
        self._handlers_waiting = 0
        self._calls: dict[int, _Call] = {}
        self._last_call = rng.getrandbits(62)  # so that a reply to an earlier boot matches nothing
        self._open = False
        members.listeners.append(self._abandon_calls_to)

    def serve(self, kind: type[Asked], handler: Callable[[Asked, int], object]) -> None:
        """`handler(request, sender)` gives the reply, or an awaitable of it. None sends no reply."""
        self.kinds[kind.__name__] = kind
        self._handlers[kind] = handler

    def open(self, hung_up: Callable[[str], None]) -> None:
        self._open = True
        self._network.attach(self._receive, lambda address: hung_up(address) if self._open else None)

    def close(self) -> None:
        self._open = False
        for call in self._calls.values():
            call.timer.cancel()
        self._calls.clear()

    def call(
        self, peer: int, request: Request[Reply], timeout_s: float, tries: int = 1, address: str | None = None
    ) -> asyncio.Future[Reply | None]:
        """Send up to `tries` times, `timeout_s` apart.

        Patience is counted in tries, not read off the clock, so a peer that was paused does not wake up to find
        that everyone has timed out.
        """
        future: asyncio.Future[Reply | None] = asyncio.get_running_loop().create_future()
        if address is None:
            if peer == self._members.me:
                self._handle(request, peer, functools.partial(resolve, future))
                return future
            if (row := self._members.rows[peer]) is None:
                future.set_result(None)
                return future
            address = row.address
        self._last_call += 1
        call = self._calls[self._last_call] = _Call()
        call.peer, call.address, call.kind, call.future = peer, address, type(request), future
        call.timeout_s, call.tries = timeout_s, tries
        call.payload = self._wrap(call.kind.__name__, self._last_call, peer, request)
        self._try(self._last_call)
        return future

    def ask(self, peer: int, request: Request[Reply], timeout_s: float, then: Callable[[Reply | None], None]) -> None:
        """A call whose outcome goes to a callback, in a later turn of the loop, unless the boot has ended by then."""
        self.call(peer, request, timeout_s).add_done_callback(lambda call: then(call.result()) if self._open else None)

    def tell(self, peers: Iterable[int], request: Request[None]) -> None:
        """Send once to each of the other peers, wanting no reply."""
        payload = self._wrap(type(request).__name__, 0, ANYONE, request)
        for peer in peers:
            if peer != self._members.me and (row := self._members.rows[peer]):
                self._send(row.address, payload, request.traffic)

    def _try(self, number: int) -> None:
        call = self._calls[number]
        if call.tries and not call.future.done():
            call.tries -= 1
            call.timer = call.future.get_loop().call_later(call.timeout_s, self._try, number)
            self._send(call.address, call.payload, call.kind.traffic)
            return
        del self._calls[number]
        if not call.future.done() and call.peer != ANYONE:
            self._members.on_doubt(call.peer)
        resolve(call.future, None)

    def _abandon_calls_to(self, peer: int) -> None:
        if not self._members.is_alive(peer):
            for number in [number for number, call in self._calls.items() if call.peer == peer]:
                self._end(number, None)

    def _end(self, number: int, reply: object) -> None:
        call = self._calls.pop(number)
        call.timer.cancel()
        resolve(call.future, reply)

    def _wrap(self, kind: str, call: int, receiver: int, body: object) -> bytes:
        reply_to = self._network.address if kind and call else ""
        return _encode((kind, call, self._members.me, receiver, reply_to, body))

    def _send(self, address: str, payload: bytes, traffic: Traffic) -> None:
        self.sent_bytes[traffic] += len(payload)
        self.sent_messages += 1
        self._network.send(address, payload)

    def _receive(self, payload: bytes) -> None:
        if not self._open:
            return
        envelope = _decode_envelope(payload)
        if envelope.receiver not in (ANYONE, self._members.me):
            return
        if not envelope.kind:
            if (call := self._calls.get(envelope.call)) is not None:
                self.recently_answered.append(envelope.sender)
                self._end(envelope.call, reply_decoder(call.kind)(envelope.body))
        elif (kind := self.kinds.get(envelope.kind)) is not None:
            request = request_decoder(kind)(envelope.body)
            self._handle(request, envelope.sender, functools.partial(self._reply, envelope, kind.traffic))
        if not self._members.is_alive(envelope.sender):
            self.on_sign_of_life(envelope.sender)

    def _reply(self, to: Envelope, traffic: Traffic, reply: object) -> None:
        if to.call and reply is not None and self._open:
            self._send(to.reply_to, self._wrap("", to.call, to.sender, reply), traffic)

    def _handle(self, request: Request[Any], sender: int, reply: Callable[[Any], None]) -> None:
        if self._handlers_waiting >= MAX_HANDLERS_WAITING:
            reply(None)
            return
        result = self._handlers[type(request)](request, sender)
        if hasattr(result, "__await__"):
            self._handlers_waiting += 1
            self._spawn(self._reply_later(result, reply))
        else:
            reply(result)

    async def _reply_later(self, result: Awaitable[object], reply: Callable[[Any], None]) -> None:
        try:
            reply(await result)
        except Unsure:  # a failed read, for one: silence is the only answer that claims nothing
            reply(None)
        self._handlers_waiting -= 1


_encode = msgspec.msgpack.Encoder().encode
_decode_envelope = msgspec.msgpack.Decoder(Envelope).decode
