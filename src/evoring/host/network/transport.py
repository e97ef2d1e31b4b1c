"""The Network port: small payloads as datagrams, and large ones by the reliable transport of `pieces`."""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Any, cast

from evoring.host.network.challenges import Challenges
from evoring.host.network.connections import SWEEP_S, Dialer, Listener
from evoring.host.network.envelope import SALT, WIRE_VERSION, Kind, Postmaster, derive
from evoring.host.network.handshake import Handshake
from evoring.host.network.packer import Packer
from evoring.host.network.pieces import Parcel, Pieces, Poll, decode, encode
from evoring.host.network.reach import Reach
from evoring.host.network.receiver import Receiver
from evoring.host.network.resolver import Resolver, Target
from evoring.host.network.sender import Sender
from evoring.host.network.sockets import BACKLOG, Endpoint
from evoring.host.network.terms import terms_of
from evoring.model import limits
from evoring.model.search import Run
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES, until_tick

BUNDLE_MARK = b"\xc1\xc1bundle"  # begins no MessagePack value, even behind the mark of `evaluate.samples`
DETOURS_PER_SWEEP = 10_000
ROOM_TO_GROW = 1000  # peers; a larger ring works too, but derives keys again more often


class SocketNetwork(asyncio.DatagramProtocol):
    """Use `open_network`. What arrives before `attach` is dropped."""

    _datagrams: asyncio.DatagramTransport

    def __init__(self, run: Run, endpoint: Endpoint, machine: str | None) -> None:
        self.address = str(endpoint.advertised)
        self.host = machine or endpoint.advertised.host
        self._loop = asyncio.get_running_loop()
        self._receive: Callable[[bytes], None] = lambda payload: None
        self._hung_up: Callable[[str], None] = lambda address: None
        key = derive(run.secret.encode(), b"ring", terms_of(run).fingerprint)
        self._postmaster = Postmaster(
            key, self.address, frozenset(endpoint.seeds), senders=2 * max(run.peers, ROOM_TO_GROW)
        )
        self.challenges = Challenges(self._postmaster.envelopes, self.address, endpoint.bound_at, self._transmit)
        self._family = endpoint.datagrams.family
        self._detours = 0
        self._resolver = Resolver(self._family)
        local_ip = endpoint.listener.getsockname()[0]
        self._dialer = Dialer(local_ip, self._postmaster, self._resolver, self._on_writable, self._on_disconnect)
        self.reach = Reach(run.secret, endpoint, self._resolver, self._transmit)
        self.dial_stream = self._dialer.dial_stream
        self.on_bundle_message: Callable[[memoryview], None] = lambda message: None
        self.sender, self.receiver = Sender(self.address, self._dialer, self._send_small), Receiver()
        self.packer = Packer(lambda to, payload, kind: self._send_small(to, payload, self.sender.copies_for(to), kind))
        self.listener = Listener(self._postmaster, self.challenges, self._hear)
        others = self._seeds = [seed for seed in endpoint.seeds if seed != self.address]
        self.handshake = Handshake(run, others, self._send_datagram, lambda: self._postmaster.has_heard_another_peer)
        self._sweeper = self._loop.call_later(SWEEP_S, self._sweep)
        self._is_closed = False

    def attach(self, receive: Callable[[bytes], None], hung_up: Callable[[str], None]) -> None:
        self._receive, self._hung_up = receive, hung_up

    def send(self, address: str, payload: bytes) -> bool:
        if len(payload) <= DATAGRAM_PAYLOAD_BYTES:
            self.packer.send(address, payload, is_lossy=address in self.sender.lossy)
            return True
        return len(payload) <= limits.MESSAGE_BYTES and not self._is_closed and self.sender.send(address, payload)

    def behind_seeds(self) -> list[str]:
        found = [each for seed in self._seeds for each in self._resolver.all_behind(seed) if each != self.address]
        self._postmaster.seeds = frozenset([*self._seeds, *found])
        return found

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._datagrams = cast(asyncio.DatagramTransport, transport)

    def datagram_received(self, data: bytes, addr: tuple[str | Any, int]) -> None:
        if data and data[0] != WIRE_VERSION:
            self.handshake.other_caller = addr
        if len(data) > 1 and data[1] <= Kind.ANSWER:
            if (reply := self.handshake.receive(data)) is not None:
                self._transmit(reply, addr)
        elif (payload := self._postmaster.open(data)) is not None:
            if not self._postmaster.is_own(data):
                self._resolver.heard(addr[0], data[SALT])
            self.handshake.last_caller = addr
            self.challenges.if_fresh(data, addr, partial(self._deliver, payload))
        elif (payload := self._postmaster.open(data, Kind.RELIABLE)) is not None:
            self.challenges.if_fresh(data, addr, partial(self._hear, payload))
        elif len(data) > 1 and data[1] in (Kind.CHALLENGE, Kind.RESPONSE):
            self.challenges.receive(data, addr)
        elif len(data) > 1 and data[1] == Kind.REACH:
            self.reach.receive(data, addr)

    def close(self) -> None:
        self._is_closed = True
        self._sweeper.cancel()
        self.challenges.close()
        self.reach.close()
        self._resolver.close()
        self.sender.close()
        self._dialer.close()
        self.listener.close()

    def _deliver(self, payload: bytes) -> None:
        """Reports a handler's bug as this protocol's, even if a stream brought the message."""
        try:
            if payload.startswith(BUNDLE_MARK):
                self.on_bundle_message(memoryview(payload)[len(BUNDLE_MARK) :])
            else:
                self._receive(payload)
        except Exception as error:
            self._loop.call_exception_handler(
                {"message": "a message handler failed", "exception": error, "protocol": self}
            )

    def _hear(self, encoded: bytes) -> None:
        """Takes a message of the reliable transport, from either carrier."""
        message = decode(encoded)
        if isinstance(message, Pieces):
            if (payload := self.receiver.take(message)) is not None:
                self._deliver(payload)
        elif isinstance(message, Parcel):
            for payload in message.payloads:
                self._deliver(payload)
        elif isinstance(message, Poll):
            if message.is_lossy:
                self.sender.lossy[message.reply_to] = 0
            answer = encode(self.receiver.answer(message))
            self._send_small(message.reply_to, answer, self.sender.copies_for(message.reply_to))
        else:
            self.sender.on_acknowledgement(message)

    def _on_writable(self, address: str) -> None:
        self.sender.on_writable(address)

    def _on_disconnect(self, address: str, has_hung_up: bool) -> None:
        self.sender.on_disconnect(address)
        if has_hung_up:
            self._hung_up(address)

    def _send_small(self, address: str, payload: bytes, copies: int, kind: Kind = Kind.RELIABLE) -> None:
        """The receiver opens one of the copies, and takes the others for replays."""
        datagram = self._postmaster.seal(address, payload, kind)
        for _ in range(copies):
            self._send_datagram(address, datagram)

    def _send_datagram(self, address: str, datagram: bytes) -> None:
        if (target := self._resolver.known(address)) is not None:
            self._transmit(datagram, target)
        else:
            self._resolver.when_known(address, partial(self._transmit, datagram))

    def _transmit(self, datagram: bytes, target: Target) -> None:
        if self._is_closed:
            return
        try:
            if not self._datagrams.get_write_buffer_size():  # type: ignore[attr-defined]
                self._datagrams.sendto(datagram, target)
            elif self._detours < DETOURS_PER_SWEEP:
                self._detour(datagram, target)
        except (OSError, ValueError):
            pass  # uvloop refuses some addresses outright, such as one with an unknown IPv6 zone

    def _detour(self, datagram: bytes, target: Target) -> None:
        """Send past a full buffer, from a socket of its own.

        A datagram for a machine of this subnet that has vanished stays in the buffer for the 3 s that the kernel asks
        for its hardware address. A few hundred of those would hold up everything for the living, heartbeats included.
        """
        self._detours += 1
        with socket.socket(self._family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as spare:
            spare.bind((self._dialer.local_ip, 0))
            spare.sendto(datagram, target)

    def _sweep(self) -> None:
        self._sweeper = self._loop.call_later(until_tick(time.time(), SWEEP_S, 1.0), self._sweep)
        self._detours = 0
        self._dialer.sweep()
        self.sender.sweep()
        self.receiver.sweep()
        self.listener.sweep()


@contextlib.asynccontextmanager
async def open_network(run: Run, endpoint: Endpoint, machine: str | None = None) -> AsyncIterator[SocketNetwork]:
    """Takes over the endpoint's sockets."""
    loop = asyncio.get_running_loop()
    with contextlib.ExitStack() as opened:
        network = SocketNetwork(run, endpoint, machine)
        opened.callback(network.close)
        datagrams, _ = await loop.create_datagram_endpoint(lambda: network, sock=endpoint.datagrams)
        opened.callback(datagrams.close)
        opened.callback(network.packer.flush)
        server = await loop.create_server(network.listener.new_connection, sock=endpoint.listener, backlog=BACKLOG)
        opened.callback(server.close)
        yield network
        await network.challenges.linger_for(network.packer.flush())
