"""Turns addresses into socket addresses without ever making a sender wait."""

import asyncio
import math
import socket
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from evoring.host.network.addresses import Address, parse_address
from evoring.model import limits
from evoring.model.errors import InvalidInput

REFRESH_S = 30.0
RETRY_S = 2.0
WAITERS_PER_NAME = 32
ADDRESSES = 4 * limits.PEERS

Target = tuple[str, int]


@dataclass(slots=True)
class _Name:
    address: Address
    target: Target | None = None
    refresh_at: float = 0.0
    waiters: deque[Callable[[Target], None]] = field(default_factory=lambda: deque(maxlen=WAITERS_PER_NAME))


class Resolver:
    """A name is looked up in the background, and its last answer serves until there is a new one."""

    def __init__(self, family: socket.AddressFamily) -> None:
        self._family = family
        self._loop = asyncio.get_running_loop()
        self._literals: dict[str, Target] = {}
        self._names: dict[str, _Name] = {}
        self._lookups: set[asyncio.Task[None]] = set()

    def known(self, address: str) -> Target | None:
        return self._literals.get(address) or self._known_name(address)

    def when_known(self, address: str, use: Callable[[Target], None]) -> None:
        """After `known` gave None. `use` is never called if the address is wrong or its look-up fails."""
        if (name := self._names.get(address)) is not None and name.refresh_at == math.inf:
            name.waiters.append(use)

    def close(self) -> None:
        for lookup in self._lookups:
            lookup.cancel()

    def _known_name(self, address: str) -> Target | None:
        name = self._names.get(address)
        if name is None:
            try:
                parsed = parse_address(address)
            except InvalidInput:
                return None
            if len(self._literals) + len(self._names) >= ADDRESSES:
                self._literals.clear()
                self._names.clear()
            if parsed.ip is not None:
                if (parsed.ip.version == 6) != (self._family == socket.AF_INET6):
                    return None
                self._literals[address] = (parsed.host, parsed.port)
                return self._literals[address]
            name = self._names[address] = _Name(parsed)
        if name.refresh_at <= self._loop.time():
            name.refresh_at = math.inf
            lookup = self._loop.create_task(self._look_up(name))
            self._lookups.add(lookup)
            lookup.add_done_callback(self._lookups.discard)
        return name.target

    async def _look_up(self, name: _Name) -> None:
        try:
            found = await self._loop.getaddrinfo(*name.address, family=self._family, type=socket.SOCK_DGRAM)
        except (OSError, UnicodeError):
            name.refresh_at = self._loop.time() + RETRY_S
            name.waiters.clear()
            return
        name.target = (str(found[0][4][0]), name.address.port)
        name.refresh_at = self._loop.time() + REFRESH_S
        while name.waiters:
            name.waiters.popleft()(name.target)
