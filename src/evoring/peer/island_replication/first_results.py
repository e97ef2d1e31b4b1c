"""How many evaluations may be under way before any has ended (P2).

Until then `admission` knows neither the size of a result nor the link's speed. Evaluations that begin together end
together, and a copy counts only once all of them have crossed. So a peer whose first results would be too much for a
narrow link measures its own with padding, and begins them at that pace. The size is that of the run's trial evaluation.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from evoring.peer.context import Context
from evoring.peer.island_replication.admission import BACKLOG_S
from evoring.peer.membership.placement import ISLAND_COPIES
from evoring.peer.waiting import now

LEAST_BYTES_PER_S = 250_000
FIRST_COPY_S = 8.0  # for as many as begin at once on such a link
MEASURE_EVERY_S = 15.0


class FirstResults:
    def __init__(
        self, ctx: Context, speed_up_to: Callable[[float], Awaitable[float]], on_measured: Callable[[], None]
    ) -> None:
        self._ctx = ctx
        self._speed_up_to = speed_up_to
        self._on_measured = on_measured
        self._bytes_per_s: float = LEAST_BYTES_PER_S
        self._began = math.inf
        self._measuring: asyncio.Task[None] | None = None
        self._measured_at = -math.inf

    def most(self, wanted: int) -> int:
        """Of so many."""
        if not (size_bytes := self._ctx.run.candidate_bytes) or len(self._ctx.members.up) <= 1:
            return wanted
        self._began, copies = min(self._began, now()), min(ISLAND_COPIES, len(self._ctx.members.up) - 1)
        carried_bytes = self._bytes_per_s * (BACKLOG_S + now() - self._began) / copies
        most = math.ceil(max(carried_bytes, FIRST_COPY_S * LEAST_BYTES_PER_S) / size_bytes)
        if most < wanted and not self._measuring and now() - self._measured_at > MEASURE_EVERY_S:
            self._measuring = self._ctx.spawn(self._measure(wanted * copies * size_bytes / BACKLOG_S))
        return min(most, wanted)

    async def _measure(self, enough: float) -> None:
        self._bytes_per_s = max(self._bytes_per_s, await self._speed_up_to(enough))
        self._measuring, self._measured_at = None, now()
        self._on_measured()
