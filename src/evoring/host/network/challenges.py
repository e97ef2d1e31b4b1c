"""Keeps a process from taking an envelope that an earlier process at its address may have taken.

A replay window is lost at a restart. So the first envelopes of each sender are held, and the sender is challenged. Its
response opens only with this process's random salt, and gives a *floor*: the highest counter that it had used when
this process bound its port. Only envelopes above that are delivered. The first process that a sender meets at an
address gets a floor of 0, since none takes anything without a response.

No clocks are compared. The challenge says how long the port has been bound, and the sender counts back from when it
arrives. A delay therefore raises the floor, which is safe, and a further challenge may lower it again.
"""

import asyncio
import struct
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from evoring.host.network.envelope import HEADER, SALT, Envelopes, Kind, Replayed, port_in
from evoring.host.network.resolver import Target

# Between the challenges of one sender, who is given up after the last. A further envelope also brings one.
PAUSES_S = (0.05, 0.1, 0.2, 0.4, *[0.5] * 16)
RESPONSES = 8  # that may put a held envelope below the floor, before it is taken for a replay
LINGERING_TURNS = 10  # of the loop, which a starved process gets too
HELD_PER_SENDER, HELD = 256, 20_000

_CHALLENGE = struct.Struct(">d?")  # the uptime, and whether it returns one. The address follows
_FLOOR = struct.Struct(">Q")


@dataclass
class _Stranger:
    source: Target
    timer: asyncio.TimerHandle
    held: list[tuple[int, Callable[[], None]]] = field(default_factory=list)  # counters, and how to deliver each
    asked_at: float = 0.0
    responses: int = 0


class Challenges:
    def __init__(
        self, envelopes: Envelopes, address: str, bound_at: float, transmit: Callable[[bytes, Target], None]
    ) -> None:
        """`bound_at` is by the monotonic clock."""
        self._envelopes, self._address, self._bound_at, self._transmit = envelopes, address, bound_at, transmit
        self._loop = asyncio.get_running_loop()
        self._floors = {envelopes.salt: 0}  # by the sender's salt
        self._strangers: dict[bytes, _Stranger] = {}
        self._held = 0
        self._first_at: dict[bytes, bytes] = {}  # by address, the salt of the first process that was answered there

    def if_fresh(self, envelope: bytes, source: Target, deliver: Callable[[], None]) -> None:
        """Delivers an authentic envelope now, after its sender's response, or never. `source` is where it came from."""
        _, _, salt, counter = HEADER.unpack_from(envelope)
        if counter > self._floors.get(salt, counter):
            return deliver()
        if self._held >= HELD:
            return None
        if (stranger := self._strangers.get(salt)) is None:
            timer = self._loop.call_later(PAUSES_S[0], self._repeat, salt, 1)
            stranger = self._strangers[salt] = _Stranger(source, timer)
        if len(stranger.held) < HELD_PER_SENDER:
            stranger.held.append((counter, deliver))
            self._held += 1
        stranger.source = source
        if (now := time.monotonic()) - stranger.asked_at > PAUSES_S[0]:
            stranger.asked_at = now
            self._challenge(salt, source)
        return None

    def receive(self, datagram: bytes, source: Target) -> None:
        """Takes a challenge or a response."""
        try:
            payload = self._envelopes.open(datagram, self._envelopes.salt)
        except Replayed:
            return
        if payload is not None and datagram[1] == Kind.CHALLENGE:
            self._respond(datagram[SALT], payload, source)
        elif payload is not None:
            self._take_floor(datagram[SALT], *_FLOOR.unpack(payload))

    async def linger_for(self, addresses: Collection[str]) -> None:
        """Before this process exits: its last words to a stranger are held until it has responded."""
        for _ in range(LINGERING_TURNS):
            if all(each.encode() in self._first_at for each in addresses if each != self._address):
                return
            await asyncio.sleep(PAUSES_S[0] / LINGERING_TURNS)

    def close(self) -> None:
        for salt in list(self._strangers):
            self._forget(salt)

    def _challenge(self, salt: bytes, source: Target, is_a_return: bool = False) -> None:
        payload = _CHALLENGE.pack(time.monotonic() - self._bound_at, is_a_return) + self._address.encode()
        self._send(Kind.CHALLENGE, payload, salt, source)

    def _send(self, kind: Kind, payload: bytes, salt: bytes, source: Target) -> None:
        """A connection, or a datagram that took a detour, comes from another port than its sender listens at."""
        datagram = self._envelopes.seal(kind, payload, salt)
        for port in {source[1], port_in(salt)} - {0}:
            self._transmit(datagram, (source[0], port, *source[2:]))

    def _repeat(self, salt: bytes, number: int) -> None:
        if number == len(PAUSES_S):
            return self._forget(salt)
        self._strangers[salt].timer = self._loop.call_later(PAUSES_S[number], self._repeat, salt, number + 1)
        return self._challenge(salt, self._strangers[salt].source)

    def _respond(self, salt: bytes, challenge: bytes, source: Target) -> None:
        (uptime_s, is_a_return), address = _CHALLENGE.unpack_from(challenge), challenge[_CHALLENGE.size :]
        is_first = self._first_at.setdefault(address, salt) == salt
        floor = 0 if is_first else self._envelopes.counter_at(time.monotonic() - uptime_s)
        self._send(Kind.RESPONSE, _FLOOR.pack(floor), salt, source)
        if salt not in self._floors and salt not in self._strangers and not is_a_return:
            self._challenge(salt, source, is_a_return=True)  # so that its reply need not wait

    def _take_floor(self, salt: bytes, floor: int) -> None:
        floor = self._floors[salt] = min(floor, self._floors.get(salt, floor))
        if len(self._floors) > self._envelopes.most_senders:
            del self._floors[next(each for each in self._floors if each != self._envelopes.salt)]
        if (stranger := self._strangers.get(salt)) is None:
            return
        fresh = [deliver for counter, deliver in stranger.held if counter > floor]
        stranger.held = [each for each in stranger.held if each[0] <= floor]
        stranger.responses += 1
        self._held -= len(fresh)
        if stranger.held and stranger.responses < RESPONSES:
            self._challenge(salt, stranger.source)
        else:
            self._forget(salt)
        for deliver in fresh:
            deliver()

    def _forget(self, salt: bytes) -> None:
        (stranger := self._strangers.pop(salt)).timer.cancel()
        self._held -= len(stranger.held)
