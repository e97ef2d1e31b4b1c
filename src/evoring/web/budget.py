"""A share of the event loop's time, handed out in turns.

HTTP shares the loop with heartbeats and the core with evaluation. Refusing a flood does not protect them, because a
refusal costs about as much as an answer. So all HTTP work is charged to a budget and waits while that is overdrawn;
a connection that waits is not read, and TCP holds its client back.
"""

import asyncio
import contextlib
import heapq
import itertools
import time
import types
from collections.abc import Coroutine, Generator, Iterator
from typing import Any, TypeVar

T = TypeVar("T")

_SAVE_UP_S = 0.005  # waking for a few turns at a time is cheaper than waking for each
_TURNS_AT_ONCE = 8


class Budget:
    """Earns `share` seconds of CPU a second, and saves at most `burst_s`."""

    def __init__(self, share: float, burst_s: float) -> None:
        self._loop = asyncio.get_running_loop()
        self.share = share
        self._burst_s = burst_s
        self._balance_s = burst_s
        self._settled_at = self._loop.time()
        self._waiting: list[tuple[float, int, asyncio.Future[None]]] = []
        self._tickets = itertools.count()

    def charge(self, seconds: float) -> None:
        self._balance_s -= seconds

    @contextlib.contextmanager
    def timing(self) -> Iterator[None]:
        """Charge the CPU time of a block, which must not await."""
        began = time.thread_time()
        try:
            yield
        finally:
            self.charge(time.thread_time() - began)

    def is_open(self) -> bool:
        return not self._waiting and self._settle() > 0

    async def turn(self, price_s: float, *, ahead: bool = False, patience_s: float | None = None) -> None:
        """Wait until there is time to spend, and pay `price_s` in advance. Raises TimeoutError after `patience_s`."""
        if not self.is_open():
            rank = -self._loop.time() if ahead else self._loop.time()
            async with asyncio.timeout(patience_s):
                await self.queue(rank)
                while self._settle() <= 0:  # those who were woken first have spent it
                    await self.queue(rank)
        self.charge(price_s)

    def queue(self, rank: float | None = None) -> asyncio.Future[None]:
        """A place in the line, which is ordered by time of arrival. Cancelling it gives it up."""
        place = self._loop.create_future()
        if not self._waiting:
            self._loop.call_soon(self._wake)
        heapq.heappush(self._waiting, (self._loop.time() if rank is None else rank, next(self._tickets), place))
        return place

    @types.coroutine
    def meter(self, work: Coroutine[Any, Any, T]) -> Generator[Any, Any, T]:
        """Await `work`, and charge the CPU time of each of its steps but not the waits between them."""
        thrown: BaseException | None = None
        while True:
            began = time.thread_time()
            try:
                awaited = work.send(None) if thrown is None else work.throw(thrown)
            except StopIteration as finished:
                result: T = finished.value
                return result
            finally:
                thrown = None
                self._balance_s -= time.thread_time() - began
            try:
                yield awaited
            except BaseException as error:
                thrown = error

    def _settle(self) -> float:
        now = self._loop.time()
        self._balance_s = min(self._burst_s, self._balance_s + (now - self._settled_at) * self.share)
        self._settled_at = now
        return self._balance_s

    def _wake(self) -> None:
        if self._settle() <= 0:
            self._loop.call_later(_SAVE_UP_S - self._balance_s / self.share, self._wake)
            return
        for _ in range(min(_TURNS_AT_ONCE, len(self._waiting))):
            place = heapq.heappop(self._waiting)[-1]
            if not place.cancelled():
                place.set_result(None)
        if self._waiting:
            self._loop.call_soon(self._wake)
