"""Turns addresses into socket addresses without ever making a sender wait.

A name is looked up once for all its ports, and again after REFRESH_S unless a process that has long been at its IP
address is still heard from there. A host that moves falls silent at the old address, so it is followed within seconds.
A name that follows a fleet has many addresses, some dead and one perhaps our own. They are tried in turn.
"""

import asyncio
import math
import socket
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from evoring.host.network.addresses import Address, parse_address
from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.system.background import spawn

REFRESH_S = 30.0
RETRY_S = 2.0
REPLY_S = 5.0  # how long a look-up is put off, for the host to be heard from again
STALE_ANSWER_S = 60.0  # an answer this soon after a process appears may still be about the address's last holder
LONGEST_S = 600.0
WAITERS_PER_HOST = 256
PROCESSES_PER_HOST = 256
ADDRESSES = 4 * limits.PEERS

Target = tuple[str, int]


@dataclass(slots=True)
class _Host:
    name: str
    ip: str | None = None
    ips: list[str] = field(default_factory=list)  # all of the last answer
    answered_at: float = 0.0
    refresh_at: float = 0.0  # infinite during a look-up
    is_still_there: bool = False
    is_heard: bool = False  # since the last look-up
    first_heard: dict[bytes, float] = field(default_factory=dict)  # by process, at `ip`
    waiters: deque[tuple[int, Callable[[Target], None]]] = field(default_factory=lambda: deque(maxlen=WAITERS_PER_HOST))


class Resolver:
    """A name is looked up in the background, and its last answer serves until there is a new one."""

    def __init__(self, family: socket.AddressFamily) -> None:
        self._family = family
        self._loop = asyncio.get_running_loop()
        self._literals: dict[str, Target] = {}
        self._named: dict[str, tuple[_Host, int]] = {}  # by address, with the port
        self._hosts: dict[str, _Host] = {}
        self._hosts_by_ip: dict[str, _Host] = {}
        self._lookups: set[asyncio.Task[None]] = set()

    def known(self, address: str) -> Target | None:
        return self._literals.get(address) or self._known_name(address)

    def when_known(self, address: str, use: Callable[[Target], None]) -> None:
        """After `known` gave None. `use` is never called if the address is wrong or its look-up fails."""
        if address in self._named:
            host, port = self._named[address]
            if host.refresh_at == math.inf:
                host.waiters.append((port, use))

    def all_behind(self, address: str) -> list[str]:
        """The addresses of a name that has several. The one that answers for it may know of no ring."""
        self.known(address)
        host, port = self._named.get(address, (None, 0))
        return [str(Address(ip, port)) for ip in host.ips] if host and len(host.ips) > 1 else []

    def heard(self, ip: str, process: bytes) -> None:
        """An authentic datagram came from `ip`. `process` is the same for as long as its sender runs."""
        if (host := self._hosts_by_ip.get(ip)) is not None:
            if len(host.first_heard) >= PROCESSES_PER_HOST:
                host.first_heard.clear()
            since = host.first_heard.setdefault(process, self._loop.time())
            host.is_heard = True
            host.is_still_there |= since + STALE_ANSWER_S <= host.answered_at

    def close(self) -> None:
        for lookup in self._lookups:
            lookup.cancel()

    def _known_name(self, address: str) -> Target | None:
        if address not in self._named:
            self._learn(address)
            if address not in self._named:
                return self._literals.get(address)
        host, port = self._named[address]
        if host.refresh_at <= (now := self._loop.time()):
            if host.is_still_there and now < host.answered_at + LONGEST_S:
                host.refresh_at = now + REPLY_S
            else:
                host.refresh_at = math.inf
                lookup = spawn(self._look_up(host))
                self._lookups.add(lookup)
                lookup.add_done_callback(self._lookups.discard)
            host.is_still_there = False
        return None if host.ip is None else (host.ip, port)

    def _learn(self, address: str) -> None:
        try:
            parsed = parse_address(address)
        except InvalidInput:
            return
        if len(self._literals) + len(self._named) >= ADDRESSES:
            for table in (self._literals, self._named, self._hosts, self._hosts_by_ip):
                table.clear()
        if parsed.ip is None:
            self._named[address] = (self._hosts.setdefault(parsed.host, _Host(parsed.host)), parsed.port)
        elif (parsed.ip.version == 6) == (self._family == socket.AF_INET6):
            self._literals[address] = (parsed.host, parsed.port)

    async def _look_up(self, host: _Host) -> None:
        try:
            found = await self._loop.getaddrinfo(host.name, None, family=self._family, type=socket.SOCK_DGRAM)
        except (OSError, UnicodeError):
            host.refresh_at = self._loop.time() + RETRY_S
            host.waiters.clear()
            return
        ips = host.ips = [str(each[4][0]) for each in found]
        is_searching = len(set(ips)) > 1 and not (host.is_heard and host.ip in ips)
        if (ip := _choice(ips, host.ip, is_searching)) != host.ip:
            if self._hosts_by_ip.get(host.ip or "") is host:
                del self._hosts_by_ip[host.ip or ""]
            host.ip, host.first_heard, host.is_still_there = ip, {}, False
        self._hosts_by_ip[ip] = host
        host.answered_at, host.is_heard = self._loop.time(), False
        host.refresh_at = host.answered_at + (RETRY_S if is_searching else REFRESH_S)
        while host.waiters:
            port, use = host.waiters.popleft()
            use((ip, port))


def _choice(ips: list[str], last: str | None, moves_on: bool) -> str:
    """In sorted order after the first, since a name server may shuffle its answers."""
    if last not in ips:
        return ips[0]
    return min((ip for ip in ips if ip > last), default=min(ips)) if moves_on else last
