"""Bounds how many batches are under way at once."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator

SLOTS_PER_PEER = 2  # so that one peer that has stalled cannot take them all


class Slots:
    """So many slots, of which each peer may have only a few."""

    def __init__(self, slots: int) -> None:
        self._slots = asyncio.Semaphore(slots)
        self._turns: dict[int, asyncio.Semaphore] = {}
        self._batches: Counter[int] = Counter()  # by peer: those that have a slot or wait for one

    @contextlib.asynccontextmanager
    async def slot(self, peer: int) -> AsyncIterator[None]:
        self._batches[peer] += 1
        try:
            async with self._turns.setdefault(peer, asyncio.Semaphore(SLOTS_PER_PEER)), self._slots:
                yield
        finally:
            self._batches[peer] -= 1
            if not self._batches[peer]:
                del self._batches[peer], self._turns[peer]
