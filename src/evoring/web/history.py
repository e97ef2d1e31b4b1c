"""The routes of the history and of failures. Any peer fetches another's files for a client."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TYPE_CHECKING

from msgspec.structs import replace

from evoring.model import causes, views
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.history import FAILURES, NAME, fullest_tables
from evoring.web import limits
from evoring.web.budget import Budget

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi

FRESH_S = 2.0  # and longer in a large ring
FRESH_PER_PEER_S = 0.02
PEERS_AT_ONCE = 32
GATHER_S = 10.0


async def largest_copies(api: "PeerApi", peers: list[int]) -> tuple[dict[str, tuple[int, int]], int]:
    """The size and a holder of each file that these peers have, and how many of them did not say."""
    copies: dict[str, tuple[int, int]] = {}

    async def fails(peer: int) -> bool:
        with suppress(Unsure):
            for name, size in (await api.history_sizes(peer)).items():
                copies[name] = max(copies.get(name, (0, peer)), (size, peer))
            return False
        return True

    return copies, sum(await asyncio.gather(*map(fails, peers)))


def _without_output(failure: views.Failure) -> views.Failure:
    """Output is quoted, line by line."""
    runs = itertools.groupby(failure.traceback.splitlines(keepends=True), lambda line: line.startswith("> "))
    parts = ("(`evoring failures` shows it)\n" if is_quoted else "".join(lines) for is_quoted, lines in runs)
    return replace(failure, traceback="".join(parts))


class HistoryReader:
    def __init__(self, api: "PeerApi", budget: Budget) -> None:
        self._api = api
        self._budget = budget
        self._gathering: asyncio.Task[views.Failures] | None = None
        self._stale_at = 0.0

    async def names(self, peer: int) -> views.HistoryFiles:
        sizes = await self._api.history_sizes(peer)
        self._budget.charge(limits.LOOKUP_PRICE_S)
        return views.HistoryFiles(list(sizes), list(sizes.values()))

    async def file(self, peer: int, name: str) -> bytes:
        if not NAME.fullmatch(name):
            raise InvalidInput(f"{name[:80]!r} is not the name of a file of the history")
        if (content := (await self._find(peer, name)).get(name)) is None:
            raise NotFound(f"peer {peer} does not have {name}")
        return content

    async def failures(self, with_output: bool) -> views.Failures:
        """Clients share a gathering, since each asks every peer."""
        clock = asyncio.get_running_loop().time
        if self._gathering is None or (self._gathering.done() and clock() > self._stale_at):
            self._stale_at = 0.0
            self._gathering = asyncio.create_task(self._gather(clock))
        found = await asyncio.shield(self._gathering)
        return found if with_output else replace(found, causes=list(map(_without_output, found.causes)))

    async def _gather(self, clock: Callable[[], float]) -> views.Failures:
        status = await self._api.status(read_best=False, of_a_member=True)
        tables: list[dict[str, bytes]] = []
        unheard, waiting = set(status.members), iter(status.members)

        async def ask_in_turn() -> None:
            for peer in waiting:
                with suppress(Unsure):
                    tables.append(await self._find(peer, f"*{FAILURES}"))
                    unheard.remove(peer)

        with suppress(TimeoutError):
            askers: list[Awaitable[None]] = [ask_in_turn() for _ in range(PEERS_AT_ONCE)]
            async with asyncio.timeout(GATHER_S):
                await asyncio.gather(*askers)
        self._stale_at = clock() + FRESH_S + FRESH_PER_PEER_S * len(status.members)
        with self._budget.timing():
            return causes.gathered(fullest_tables(tables), status.failure_causes, sorted(unheard), status.failures)

    async def _find(self, peer: int, pattern: str) -> dict[str, bytes]:
        found = await self._api.history(peer, pattern)
        self._budget.charge(limits.LOOKUP_PRICE_S + sum(map(len, found.values())) * limits.BYTE_PRICE_S)
        return found
