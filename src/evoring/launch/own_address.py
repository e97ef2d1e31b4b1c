"""Follows this machine's address, which a new DHCP lease or another network may change."""

import ipaddress
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from evoring.launch.addresses import PEERS_ASKED, own_address, port_of
from evoring.model.errors import EvoringError

AWAY_S = 10.0  # a link that flaps is no move
NAME_CHARACTERS = 64


class OwnAddress:
    def __init__(self, given: str | None, option: str, peers: Callable[[], Sequence[str]]) -> None:
        """`given` is a name or an address, and `peers` gives those of others. Raises InvalidInput or OSError."""
        self._given, self._option, self._peers = given, option, peers
        found = given or _towards(peers()) or socket.gethostname()
        self.last = self._first = own_address(found, option, peers())
        self._seen_at = time.monotonic()

    def name(self) -> str:
        """Of this machine in the ring. A former address is none, since another machine may get it."""
        name = self._given or self.last
        return (self.last if self.last != self._first and _is_an_address(name) else name)[:NAME_CHARACTERS]

    def now(self, asks_by_name: bool = True) -> str:
        """The last one, while no other can be found. A name is always looked up once its address has gone."""
        if is_here(self.last):
            self._seen_at = time.monotonic()
        with suppress(EvoringError, OSError):  # the name server may be away
            if self._given and not _is_an_address(self._given):
                if asks_by_name or not is_here(self.last):
                    self.last = own_address(self._given, self._option, self._peers())
            elif self._given and is_here(self._first):
                self.last = self._first
            elif time.monotonic() - self._seen_at > AWAY_S and self._may_move_to(found := _towards(self._peers())):
                self.last = found
        return self.last

    def _may_move_to(self, found: str) -> bool:
        """A peer that was put on a private network never listens on a public one."""
        if not found or (new := ipaddress.ip_address(found)).is_loopback or new.is_link_local:
            return False
        return not (self._given and new.is_global and not ipaddress.ip_address(self._first).is_global)


def is_here(ip: str) -> bool:
    with suppress(OSError), socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind((ip, 0))
        return True
    return False


def _is_an_address(host: str) -> bool:
    with suppress(ValueError):
        return bool(ipaddress.ip_address(host))
    return False


def _towards(peers: Sequence[str]) -> str:
    """The address from which this machine reaches the first of them that it has a route to. Nothing is sent."""
    for peer in peers[:PEERS_ASKED]:
        with suppress(OSError, ValueError):
            found = socket.getaddrinfo(peer.rpartition(":")[0].strip("[]"), port_of(peer), type=socket.SOCK_DGRAM)
            family, *_, target = min(found, key=lambda each: each[0] != socket.AF_INET)
            with socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(target)
                return str(probe.getsockname()[0])
    return ""
