"""Tells a peer's user that other machines cannot dial it, or that UDP does not pass. See journal/real-networks.md.

It asks a few peers on other machines to dial it back, and they report to wherever the datagram came from. If none
reports, but one takes a TCP connection, UDP is at fault. It asks until one has got through, and again whenever all
members on other machines seem to be down, or one has called this peer down.
Nothing but a warning depends on the outcome.
"""

import asyncio
import itertools
import random
from collections.abc import Callable
from contextlib import suppress

import msgspec

from evoring.host.network.addresses import Address
from evoring.host.network.connections import connect
from evoring.host.network.envelope import Envelopes, Kind, Replayed, derive
from evoring.host.network.resolver import Resolver, Target
from evoring.host.network.sockets import Endpoint
from evoring.peer.membership.members import Members
from evoring.peer.ports import EventLog
from evoring.system.background import spawn

ROUND_S = 4.0
DIAL_S = 2.5  # one lost SYN
ASKED, COPIES = 3, 4  # peers in a round, and datagrams to each
MOST_DIALS = 64  # at once, for others


class Probe(msgspec.Struct, array_like=True, tag=0):
    address: str  # the one that its sender gives to the ring


class Report(msgspec.Struct, array_like=True, tag=1):
    address: str
    source: str  # the IP address from which the probe came
    was_dialled: bool


class Reach:
    def __init__(
        self, secret: str, endpoint: Endpoint, resolver: Resolver, transmit: Callable[[bytes, Target], None]
    ) -> None:
        self._envelopes = Envelopes(derive(secret.encode(), b"reach"))
        self._address, self._local_ip = str(endpoint.advertised), endpoint.listener.getsockname()[0]
        self._own_hosts, self._seeds = (self._local_ip, endpoint.advertised.host), endpoint.seeds
        self._resolver, self._transmit = resolver, transmit
        self._dials: dict[str, asyncio.Task[None]] = {}
        self._reports: list[Report] = []

    def receive(self, datagram: bytes, source: Target) -> None:
        with suppress(Replayed, msgspec.DecodeError):
            message = msgspec.msgpack.decode(self._envelopes.open(datagram) or b"", type=Probe | Report)
            if isinstance(message, Report):
                self._reports += [message] * (message.address == self._address)
            elif message.address not in self._dials and len(self._dials) < MOST_DIALS:
                self._dials[message.address] = spawn(self._dial_back(message.address, source))

    def close(self) -> None:
        for each in self._dials.values():
            each.cancel()

    async def watch(self, members: Callable[[], Members], log: EventLog) -> None:
        """A fault is told once it has shown in two rounds in a row."""
        is_proven, last, told, version = False, "", "", 0
        while True:
            await asyncio.sleep(ROUND_S / 2)
            rows = members().rows  # with nobody to confirm it, a peer declares no other down
            is_proven &= any(self._is_elsewhere(rows[each].address) for each in members().alive())
            is_proven &= version == (version := members().mine.version)  # it rises to refute being called down
            while not is_proven and (asked := self._some_of([each.address for each in members().rows.values()])):
                fault = await self._fault(asked)
                if fault and last and told != (told := fault.partition(". ")[0]):
                    log("unreachable", message=fault)
                is_proven, last = any(each.was_dialled for each in self._reports), fault
                told *= not is_proven

    def _is_elsewhere(self, address: str) -> bool:
        return bool(address) and address.rpartition(":")[0].strip("[]") not in self._own_hosts

    def _some_of(self, members: list[str]) -> list[Target]:
        """The seeds only stand in for members, since one may be of another run."""
        others = [*filter(self._is_elsewhere, members)] or [*filter(self._is_elsewhere, self._seeds)]
        found = map(self._resolver.known, random.sample(others, min(len(others), ASKED)))
        return [each for each in found if each and each[0] not in self._own_hosts]

    async def _fault(self, asked: list[Target]) -> str:
        self._reports.clear()
        for _ in range(COPIES):
            for target in asked:
                self._send(Probe(self._address), target)
            await asyncio.sleep(ROUND_S / COPIES)
        if any(each.was_dialled for each in self._reports):
            return ""
        if self._reports:
            is_translated = (source := self._reports[0].source) not in self._own_hosts
            return f"other machines cannot dial this one at {self._address}. " + (
                f"Its packets reach them from {source}, so it is behind NAT. Give --host an address that they can "
                "reach, such as that of a VPN"
                if is_translated
                else "Open that port in its firewall, for TCP and UDP"
            )
        for target in itertools.compress(asked, await asyncio.gather(*map(self._connects, asked))):
            return (
                f"UDP is blocked between this machine and the ring. {Address(*target)} takes a TCP connection, but "
                f"answers no datagram, and peers need both. Open the peers' ports for UDP, there and at "
                f"{self._address}. A process that is paused there would look the same"
            )
        return ""

    async def _dial_back(self, address: str, source: Target) -> None:
        if target := self._resolver.known(address):  # or else a later probe finds it looked up
            self._send(Report(address, source[0], await self._connects(target)), source)
        del self._dials[address]

    async def _connects(self, target: Target) -> bool:
        with suppress(OSError):
            async with asyncio.timeout(DIAL_S):
                (await connect(self._local_ip, target)).close()
            return True
        return False

    def _send(self, message: Probe | Report, target: Target) -> None:
        self._transmit(self._envelopes.seal(Kind.REACH, msgspec.msgpack.encode(message)), target)
