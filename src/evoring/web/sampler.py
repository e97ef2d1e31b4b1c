"""The sample of the history that the dashboard draws. All clients share one, which takes about 1% of a core."""

import asyncio
import time
from contextlib import suppress
from random import Random
from typing import TYPE_CHECKING

import msgspec

from evoring.model.errors import Unsure
from evoring.model.sampling import Sample
from evoring.web import limits
from evoring.web.budget import Budget
from evoring.web.history import largest_copies

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi

PEERS = 16
FILES = 16
FRESH_S = 5.0
FRESH_FOR_COSTS = 100
GATHER_S = 15.0


class Sampler:
    def __init__(self, api: "PeerApi", budget: Budget) -> None:
        self._api = api
        self._budget = budget
        self._drawing: asyncio.Task[bytes] | None = None
        self._stale_at = 0.0
        self._was_finished = False  # when the last drawing began

    async def json(self) -> bytes:
        is_of_another_state, self._was_finished = self._was_finished != self._api.is_finished, self._api.is_finished
        if self._drawing is None or is_of_another_state or (self._drawing.done() and time.monotonic() > self._stale_at):
            self._drawing = asyncio.create_task(self._draw())
        encoded = await asyncio.shield(self._drawing)
        self._budget.charge(len(encoded) * limits.BYTE_PRICE_S)
        return encoded

    async def _draw(self) -> bytes:
        sample, rng, spent_s = Sample(time=time.time()), Random(0), 0.0
        copies = await self._largest_copies(sample, rng)
        ends = asyncio.get_running_loop().time() + GATHER_S
        for name, wanted in sample.plan({name: size for name, (size, _) in copies.items()}, FILES, rng).items():
            content = None
            with suppress(Unsure, TimeoutError):
                async with asyncio.timeout_at(ends):
                    content = (await self._api.history(copies[name][1], name)).get(name)
            began = time.thread_time() - len(content or b"") * limits.BYTE_PRICE_S
            for _ in sample.take(name, content, wanted, rng):
                spent_s += (cost_s := time.thread_time() - began)
                await self._budget.turn(cost_s)
                await asyncio.sleep(0)
                began = time.thread_time()
        self._stale_at = time.monotonic() + FRESH_S + FRESH_FOR_COSTS * spent_s
        return msgspec.json.encode(sample)

    async def _largest_copies(self, sample: Sample, rng: Random) -> dict[str, tuple[int, int]]:
        status = await self._api.status(read_best=False, of_a_member=True)
        up = sorted(set(status.members) - set(status.down))
        sample.unasked = len(status.members) - min(PEERS, len(up))
        copies, sample.unread = await largest_copies(self._api, rng.sample(up, min(PEERS, len(up))))
        return copies
