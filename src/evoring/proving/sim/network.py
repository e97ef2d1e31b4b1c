"""The simulated network.

A datagram takes its latency and may be lost, repeated or overtaken. A larger payload goes by stream: it queues for
the sender's bandwidth, and is refused if too much waits for its receiver. Loss makes it late instead of losing it: the
lost pieces are sent again, in rounds, as the real transport does. A short payload overtakes long ones, but for
what the kernel would have taken of them. A stream needs its link in both directions.
Across a cut it is sent again for a while, so a short partition ends in a burst of stale messages.
With `machines.tcp_window`, a stream also waits for its connection's window, unless so much is lost that the real
transport would leave TCP.
"""

import math
from collections import deque
from collections.abc import Callable
from random import Random

from evoring.host.network.connections import UNSENT_BYTES
from evoring.host.network.pieces import pieces_in
from evoring.host.network.sender import MOST_BURST
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES, QUEUE_BYTES, SHORT_PAYLOAD_BYTES
from evoring.proving.faults import BadNetwork
from evoring.proving.scenario import Machines, RingSettings
from evoring.proving.sim.cpu import BYTE_S, MESSAGE_S
from evoring.proving.sim.loop import Clock, Loop
from evoring.proving.sim.tcp import Connection

RETRANSMIT_S = 0.01  # beyond a round trip
LEAVES_TCP_AT_LOSS = 0.035  # the real transport stays with it at 2%, and does not at 5%
STREAM_GIVES_UP_S = 10.0
STREAM_IDLE_S = 60.0  # then the dialer closes it, and would not hear of a death
RECEIVE_BUFFER = 256  # datagrams that a socket holds for a process that is paused or behind

Tap = Callable[[float, int, int | None, bytes, str], None]
"""Sees every payload: time, sender, receiver (None if nobody has the address), payload, and its fate."""


class Network:
    def __init__(
        self, clock: Clock, machines: Machines, ring: RingSettings, rng: Random, tap: Tap | None = None
    ) -> None:
        peers = ring.places
        self.clock = clock
        self.machines = machines
        self.random = rng.random
        self.tap = tap
        self.sockets: dict[str, Socket] = {}  # the latest at each address, open or not
        self.sites = [ring.site_of(peer) for peer in range(peers)]
        self.cuts: list[list[frozenset[int]]] = [[] for _ in range(peers)]  # by sender: whom it cannot reach
        self.conditions: list[list[BadNetwork]] = [[] for _ in range(peers)]

    def is_cut(self, sender: int, receiver: int) -> bool:
        return any(receiver in cut for cut in self.cuts[sender])

    def faults(self, sender: int, receiver: int) -> list[BadNetwork]:
        own, other = self.conditions[sender], self.conditions[receiver]
        if not (own or other):
            return own
        harmful = [bad for bad in own if bad.harms(True, bad in other)]
        return harmful + [bad for bad in other if bad not in own and bad.harms(False, True)]

    def arriving(self, sender: int, receiver: int) -> float:
        """The share of packets."""
        return math.prod(1 - bad.loss for bad in self.faults(sender, receiver))

    def bytes_per_s(self, peer: int, *, up: bool) -> float:
        link = self.machines.link_of(peer) if self.machines.links else None
        return 1e6 * (self.machines.bandwidth_mb_s if link is None else link.up_mb_s if up else link.down_mb_s)

    def round_trip_s(self, one: int, other: int) -> float:
        added_s = sum(bad.delay_s + bad.jitter_s / 2 for bad in self.faults(one, other) + self.faults(other, one))
        return 2 * self.latency_s(one, other) + added_s

    def has_a_window(self, sender: int, receiver: int) -> bool:
        return self.machines.tcp_window and 1 - self.arriving(sender, receiver) < LEAVES_TCP_AT_LOSS

    def mend(self, peer: int, bad: BadNetwork) -> None:
        self.conditions[peer].remove(bad)
        for socket in self.sockets.values():
            socket.end_rounds()

    def latency_s(self, sender: int, receiver: int) -> float:
        machines = self.machines
        between_sites_s = machines.site_round_trip_s / 2 if self.sites[sender] != self.sites[receiver] else 0.0
        return machines.latency_s + machines.jitter_s * self.random() + between_sites_s


class Socket:
    """The Network port of one process."""

    def __init__(self, network: Network, loop: Loop, peer: int, address: str, host: str) -> None:
        self.address = address
        self.host = host
        self.peer = peer
        self.open = True
        self.refuses = False  # the process is gone but its machine answers
        self.serves: Callable[[bytes], bool] = lambda name: False  # a bundle
        self._downlink_free_at = 0.0  # of bundles, and on a link of its own of all streams
        self._network = network
        self._loop = loop
        self._receive: Callable[[bytes], None] = _ignore
        self._hung_up: Callable[[str], None] = _ignore
        self._dialers: dict[Socket, float] = {}  # when each last used its stream, or its last short payload arrives
        self._link_free_at = self._short_free_at = 0.0  # when all payloads will have left, and all short ones
        self._connections: dict[Socket, Connection] = {}
        self._rounds_end_at: dict[int, float] = {}  # by receiver, under loss
        # By receiver, the payloads that loss holds up: when each arrives, and how long one of its rounds takes.
        self._in_rounds: dict[Socket, dict[object, tuple[bytes, float, float]]] = {}
        self._queued: deque[tuple[float, Socket, int]] = deque()  # when each payload has left, its receiver, its bytes
        network.sockets[address] = self

    def attach(self, receive: Callable[[bytes], None], hung_up: Callable[[str], None]) -> None:
        def receive_at_a_cost(payload: bytes) -> None:
            self._loop.spend(MESSAGE_S + BYTE_S * len(payload))
            receive(payload)

        self._receive, self._hung_up = receive if self._loop.thread is None else receive_at_a_cost, hung_up

    def send(self, address: str, payload: bytes) -> bool:
        if not self.open:
            return True
        self._loop.spend(MESSAGE_S + BYTE_S * len(payload))
        network = self._network
        target = network.sockets.get(address)
        if len(payload) > DATAGRAM_PAYLOAD_BYTES:
            give_up_at = network.clock.now + STREAM_GIVES_UP_S
            fate = self._stream(target, payload, give_up_at) if self._has_room_for(target, payload) else "queue full"
        elif target is None or not target.open:
            fate = "nobody there"
        elif network.cuts[self.peer] and network.is_cut(self.peer, target.peer):
            fate = "cut"
        else:
            fate = self._datagram(target, payload)
        if network.tap:
            network.tap(network.clock.now, self.peer, target.peer if target else None, payload, fate)
        return fate != "queue full"

    def carry(self, target: "Socket", size_bytes: int) -> float | None:
        """How long a part of a bundle takes, on this link and on the target's. None if nothing moves."""
        network, now = self._network, self._network.clock.now
        arriving = network.arriving(self.peer, target.peer) * network.arriving(target.peer, self.peer)
        if not (self.open and arriving and self._reaches(target)) or self._loop.pauses:
            return None
        takes_s = size_bytes / network.bytes_per_s(self.peer, up=True)
        self._link_free_at = max(self._link_free_at, now) + takes_s / arriving
        return max(self._link_free_at, target._enter(size_bytes)) - now

    def waits_for_the_window_s(self, connection: Connection, target: "Socket", size_bytes: int) -> float:
        network, now = self._network, self._network.clock.now
        if not network.machines.tcp_window:
            return 0.0
        round_trip_s, loss = network.round_trip_s(self.peer, target.peer), 1 - network.arriving(self.peer, target.peer)
        return connection.send(size_bytes, now, round_trip_s, loss * network.has_a_window(self.peer, target.peer)) - now

    def _enter(self, size_bytes: int) -> float:
        """Queues bytes for this peer's downlink, and gives the time when they have passed it."""
        takes_s = size_bytes / self._network.bytes_per_s(self.peer, up=False)
        self._downlink_free_at = max(self._downlink_free_at, self._network.clock.now) + takes_s
        return self._downlink_free_at

    def call_soon(self, callback: Callable[[bytes], None], name: bytes) -> None:
        self._network.clock.post(self._network.clock.now, self._loop, callback, name)

    def _has_room_for(self, target: "Socket | None", payload: bytes) -> bool:
        network = self._network
        while self._queued and self._queued[0][0] <= network.clock.now:
            self._queued.popleft()
        free_at = self._short_free_at if len(payload) <= SHORT_PAYLOAD_BYTES else self._link_free_at
        all_bytes = (free_at - network.clock.now) * network.bytes_per_s(self.peer, up=True)
        return all_bytes < QUEUE_BYTES or sum(size for _, to, size in self._queued if to is target) < QUEUE_BYTES

    def _datagram(self, target: "Socket", payload: bytes) -> str:
        network = self._network
        at = network.clock.now + network.latency_s(self.peer, target.peer)
        if len(target._loop.held or (target._loop.thread.datagrams if target._loop.thread else ())) > RECEIVE_BUFFER:
            return "buffer full"
        for bad in network.faults(self.peer, target.peer):
            if network.random() < bad.loss:
                return "lost"
            at += bad.delay_s + bad.jitter_s * network.random()
            if network.random() < bad.duplicate:
                network.clock.post(at + bad.reorder_s * network.random(), target._loop, target._receive, payload)
            if network.random() < bad.reorder:
                at += bad.reorder_s * network.random()
        network.clock.post(at, target._loop, target._receive, payload)
        return "datagram"

    def _stream(self, target: "Socket | None", payload: bytes, give_up_at: float) -> str:
        network, now = self._network, self._network.clock.now
        if target is None or not self.open:
            return "nobody there"
        if not self._reaches(target):
            if target.open and now + 1.0 < give_up_at:
                network.clock.post(now + 1.0, self._loop, self._stream, target, payload, give_up_at)
            return "cut"
        if not target.open:
            if target.refuses:
                round_trip_s = 2 * network.latency_s(self.peer, target.peer)
                network.clock.post(now + round_trip_s, self._loop, self._hung_up, target.address)
            return "nobody there"
        arriving, answered = network.arriving(self.peer, target.peer), network.arriving(target.peer, self.peer)
        if not arriving * answered:
            return "lost"
        one_way_s = network.latency_s(self.peer, target.peer)
        one_way_s += sum(
            bad.delay_s + bad.jitter_s * network.random() for bad in network.faults(self.peer, target.peer)
        )
        at = self._depart(target, len(payload), arriving) + one_way_s
        if network.machines.links and network.machines.link_of(target.peer):
            at = max(at, target._enter(len(payload)) + one_way_s)
        if network.has_a_window(self.peer, target.peer):
            at = max(at, now + self._wait_for_the_window(target, len(payload)) + one_way_s)
        elif arriving * answered < 1:
            pieces = pieces_in(len(payload))
            at += self._further_rounds(pieces, arriving, answered) * (2 * one_way_s + RETRANSMIT_S)
            if len(payload) > SHORT_PAYLOAD_BYTES:  # all payloads for one receiver share one burst each round trip
                rounds_begin_at = max(self._rounds_end_at.get(target.peer, now), now)
                self._rounds_end_at[target.peer] = rounds_begin_at + pieces / arriving / MOST_BURST * 2 * one_way_s
                at = max(at, self._rounds_end_at[target.peer])
        if len(payload) <= SHORT_PAYLOAD_BYTES:
            at = target._dialers[self] = max(at, target._dialers.get(self, 0.0))
        else:
            target._dialers[self] = max(now, target._dialers.get(self, 0.0))
        if arriving * answered < 1:
            self._arrive_after_rounds(target, payload, at, 2 * one_way_s + RETRANSMIT_S)
        else:
            network.clock.post(at, target._loop, target._take_stream, self, payload)
        return "stream"

    def _wait_for_the_window(self, target: "Socket", size_bytes: int) -> float:
        network = self._network
        connection = self._connections.setdefault(target, Connection(network.random))
        wait_s = self.waits_for_the_window_s(connection, target, size_bytes)
        if size_bytes > SHORT_PAYLOAD_BYTES:
            return wait_s
        rounds = 2 + (UNSENT_BYTES + size_bytes) / connection.window_bytes
        return min(wait_s, rounds * network.round_trip_s(self.peer, target.peer))

    def _arrive_after_rounds(self, target: "Socket", payload: bytes, at: float, round_s: float) -> None:
        held, key = self._in_rounds.setdefault(target, {}), object()
        held[key] = payload, at, round_s
        self._network.clock.post(at, target._loop, self._arrive, target, key)

    def _arrive(self, target: "Socket", key: object) -> None:
        if held := self._in_rounds[target].pop(key, None):
            target._take_stream(self, held[0])

    def end_rounds(self) -> None:
        """A payload's rounds are drawn when it is sent. Once nothing is lost, it needs this round and one more."""
        network = self._network
        for target, held in self._in_rounds.items():
            if held and network.arriving(self.peer, target.peer) == network.arriving(target.peer, self.peer) == 1:
                due = max(network.clock.now, self._link_free_at) + 2 * max(round_s for *_, round_s in held.values())
                target._dialers[self] = min(target._dialers.get(self, 0.0), due)
                self._rounds_end_at.pop(target.peer, None)
                self._connections.pop(target, None)
                for key in [key for key, (_, at, _) in held.items() if at > due]:
                    network.clock.post(due, target._loop, self._arrive, target, key)

    def _depart(self, target: "Socket", size_bytes: int, arriving: float) -> float:
        """Queues a payload for the sender's bandwidth, and gives the time when it has left."""
        now, bytes_per_s = self._network.clock.now, self._network.bytes_per_s(self.peer, up=True) * arriving
        begins_at = max(self._link_free_at, now)
        left_at = self._link_free_at = begins_at + size_bytes / bytes_per_s
        if size_bytes <= SHORT_PAYLOAD_BYTES:
            begins_at = max(self._short_free_at, min(begins_at, now + UNSENT_BYTES / bytes_per_s))
            left_at = self._short_free_at = begins_at + size_bytes / bytes_per_s
        self._queued.append((left_at, target, size_bytes))
        return left_at

    def _further_rounds(self, pieces: int, arriving: float, answered: float) -> int:
        """Each round sends pieces that are lacking, and is over once an acknowledgement of it has come back."""
        random, rounds = self._network.random, 0
        while pieces := pieces - int(min(pieces, MOST_BURST) * arriving + random()):
            rounds += 1
            while random() >= answered:
                rounds += 1
        return rounds

    def _take_stream(self, sender: "Socket", payload: bytes) -> None:
        if sender.open or self._network.random() < 0.5:  # it may not have left the sender's buffers in time
            self._receive(payload)

    def _reaches(self, other: "Socket") -> bool:
        return not (self._network.is_cut(self.peer, other.peer) or self._network.is_cut(other.peer, self.peer))

    def close(self, *, silently: bool) -> None:
        """The kernel of a dead process closes its connections. A machine without power says nothing."""
        self.open, self.refuses = False, not silently
        network, now = self._network, self._network.clock.now
        for other, last_used in () if silently else self._dialers.items():
            if other.open and now - last_used < STREAM_IDLE_S and not network.is_cut(self.peer, other.peer):
                at = now + network.latency_s(self.peer, other.peer)
                network.clock.post(at, other._loop, other._hung_up, self.address)
        self._dialers = {}
        self._receive = self._hung_up = _ignore


def _ignore(_: object) -> None:
    pass
