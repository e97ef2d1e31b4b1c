"""What the drill finds out about the peers, apart from the scenario's clients."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from evoring.model import views
from evoring.model.errors import EvoringError
from evoring.proving import history
from evoring.proving.drill import disks, procfs
from evoring.proving.drill.fleet import Fleet, Process
from evoring.proving.drill.requests import HttpRequests

V = TypeVar("V", bound=views.View)

SAMPLE_EVERY_S = 10.0
_ANSWER_WITHIN_S = 2.0
_TOKEN_SEARCH_S = 3.0
_CLOCK_READINGS = 8
_CLOCK_ERROR_S = 0.04


class Gauges:
    def __init__(self, fleet: Fleet, request: HttpRequests, record: Callable[[history.Item], None]) -> None:
        self._fleet = fleet
        self._request = request
        self._record = record

    async def keep_sampling(self, for_s: float) -> None:
        """Sample now, at the end, and at even steps between."""
        loop = asyncio.get_running_loop()
        began, steps = loop.time(), max(2, round(for_s / SAMPLE_EVERY_S))
        for step in range(steps + 1):
            await asyncio.sleep(began + for_s * step / steps - loop.time())
            processes = self._fleet.up()
            for usage in await asyncio.to_thread(_read_usage, processes):
                self._record(usage)
            await asyncio.gather(*map(self._sample_traffic, processes))

    async def wait_until_islands_are_full(self, population: int, within_s: float) -> bool:
        deadline = time.monotonic() + within_s
        for process in self._fleet.up():
            while process.up:
                answer = await self._ask(process.peer, "islands", views.Islands)
                if answer and answer.islands and min(map(len, answer.islands)) >= population:
                    break
                if time.monotonic() > deadline:
                    return False
                await asyncio.sleep(0.25)
        return True

    async def token_holder(self) -> list[int]:
        """The first peer to say that it holds the token. A fast token may have moved on when the fault strikes."""
        deadline = time.monotonic() + _TOKEN_SEARCH_S
        while time.monotonic() < deadline:
            for process in self._fleet.up():
                answer = None if process.frozen_by else await self._ask(process.peer, "peer", views.ThisPeer)
                if answer and answer.holds_token:
                    return [process.peer]
            await asyncio.sleep(0.01)
        return []

    async def has_majority(self, peers: list[int]) -> bool:
        answers = await asyncio.gather(*(self._ask(peer, "status", views.Status) for peer in peers))
        return any(answer.margin >= 0 for answer in answers if answer)

    async def members(self, at: list[int]) -> list[views.Member]:
        """As the first of these peers that answers, and is a voter, knows them. It keeps trying."""
        while True:
            for peer in at:
                with contextlib.suppress(EvoringError, OSError):
                    if (me := await self._ask(peer, "peer", views.ThisPeer)) and me.voting:
                        async with asyncio.timeout(_ANSWER_WITHIN_S):
                            return (await self._request.ring(peer)).members
            await asyncio.sleep(0.25)

    async def compare_clocks(self, peers: list[int]) -> None:
        """These peers share a machine. A vague reading would only excuse more, so it is left out."""
        least_s, most_s = -math.inf, math.inf
        for peer in itertools.islice(itertools.cycle(peers), _CLOCK_READINGS):
            asked = time.time()
            if answer := await self._ask(peer, "peer", views.ThisPeer):
                least_s, most_s = max(least_s, answer.time - time.time()), min(most_s, answer.time - asked)
        if most_s - least_s < _CLOCK_ERROR_S:
            self._record(history.ClockOffset(least_s, most_s))

    async def _sample_traffic(self, process: Process) -> None:
        answer = await self._ask(process.peer, "peer", views.ThisPeer)
        if answer and self._fleet.up(process.peer) == [process]:
            usage = history.Usage(time.time(), process.peer, process.pid)
            self._record(replace(usage, sent_bytes=answer.sent_bytes, sent_messages=answer.sent_messages))

    async def _ask(self, peer: int, operation: history.Operation, view: type[V]) -> V | None:
        try:
            async with asyncio.timeout(_ANSWER_WITHIN_S):
                answer = await self._request(peer, operation, None)
        except (EvoringError, OSError):
            return None
        return answer if isinstance(answer, view) else None


def _read_usage(processes: list[Process]) -> list[history.Usage]:
    family = procfs.Family()
    samples = []
    for process in processes:
        pids = family.of(process.pid)
        now, cpu_s = time.time(), procfs.cpu_s(pids)
        pss_bytes, rss_bytes = procfs.memory_bytes(pids)
        disk_bytes = disks.used_bytes(process.data)
        if process.up:  # or the figures are those of a part of it
            samples.append(
                history.Usage(now, process.peer, process.pid, cpu_s, pss_bytes, disk_bytes, rss_bytes=rss_bytes)
            )
    return samples
