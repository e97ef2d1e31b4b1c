"""Which machine runs which peer, and at which addresses. Every machine works out the same layout by itself."""

import socket
from contextlib import ExitStack
from dataclasses import dataclass
from random import SystemRandom

from evoring.model.errors import InvalidInput
from evoring.proving.scenario import RingSettings
from evoring.system import exclusive

# Each peer has a few seats, so that it can move to a new address or be started twice. A port belongs to one peer
# in the whole ring, so the port alone tells whom an address stands for.
SEATS = 3
_PORTS_PER_PEER = 2 * SEATS
_LOCAL_PORTS = (10_000, 32_768)  # below those that Linux gives to outgoing connections
_TRIES = 20


@dataclass(frozen=True)
class Layout:
    ring: RingSettings
    base_port: int
    hosts: tuple[str, ...] = ()  # empty: all on this machine
    machine: int = 0
    subnet: int = 0  # on one machine, each of the scenario's hosts is an address in 127.SUBNET.0.0/16

    def __post_init__(self) -> None:
        if not 0 <= self.machine < self.machines:
            raise InvalidInput(f"--index is {self.machine}, but the hosts are numbered 0 to {self.machines - 1}")
        if self.machines > self.ring.places:
            raise InvalidInput(f"{self.machines} hosts are too many for {self.ring.places} peers")
        if len(set(self.hosts)) < len(self.hosts) or not all(host and ":" not in host for host in self.hosts):
            raise InvalidInput("--hosts takes different names or IPv4 addresses, without ports, between commas")
        ports = _PORTS_PER_PEER * self.ring.places
        if not 1024 <= self.base_port <= 65536 - ports:
            raise InvalidInput(f"{ports} ports are needed, so the base port lies between 1024 and {65536 - ports}")

    @property
    def machines(self) -> int:
        return len(self.hosts) or 1

    @property
    def own_peers(self) -> list[int]:
        return self.peers_on(self.machine)

    def peers_on(self, machine: int) -> list[int]:
        return [peer for peer in range(self.ring.places) if self.machine_of(peer) == machine]

    def machine_of(self, peer: int) -> int:
        return peer * self.machines // self.ring.places

    def host(self, peer: int) -> str:
        if self.hosts:
            return self.hosts[self.machine_of(peer)]
        high, low = divmod(self.ring.host_of(peer), 250)
        return f"127.{self.subnet}.{high}.{low + 1}"

    def address(self, peer: int, seat: int) -> str:
        return f"{self.host(peer)}:{self._port(peer, seat)}"

    def http_address(self, peer: int, seat: int = 0) -> str:
        return f"{self.host(peer)}:{self._port(peer, SEATS + seat)}"

    def peer_at(self, address: str) -> int:
        return (int(address.rpartition(":")[2]) - self.base_port) // _PORTS_PER_PEER

    def _port(self, peer: int, slot: int) -> int:
        return self.base_port + peer * _PORTS_PER_PEER + slot


def own_subnet(held: ExitStack) -> int:
    """An N for which no other caller gets 127.N.0.0/16 until `held` closes."""
    for subnet in SystemRandom().sample(range(1, 255), 254):  # a killed drill may have left peers in the last one
        if exclusive.take(f"subnet-127.{subnet}", held):
            return subnet
    raise InvalidInput("other drills on this machine have all the loopback addresses")


def on_this_machine(ring: RingSettings, held: ExitStack) -> Layout:
    """A layout on loopback addresses that are its own until `held` closes, so that drills can run side by side."""
    rng, subnet = SystemRandom(), own_subnet(held)
    lowest, highest = _LOCAL_PORTS[0], _LOCAL_PORTS[1] - _PORTS_PER_PEER * ring.places
    for _ in range(_TRIES):
        layout = Layout(ring, rng.randint(min(lowest, highest), highest), subnet=subnet)
        firsts = (address(peer, 0) for peer in layout.own_peers for address in (layout.address, layout.http_address))
        if all(map(_is_free, firsts)):
            return layout
    raise InvalidInput(f"found no free ports on loopback for {ring.places} peers")


def _is_free(address: str) -> bool:
    host, _, port = address.rpartition(":")
    try:
        socket.create_server((host, int(port))).close()
    except OSError:
        return False
    return True
