"""A share of the event loop's time, handed out in turns.

HTTP shares the loop with heartbeats and the core with evaluation. Refusing a flood does not protect them, because a
refusal costs about as much as an answer. So all HTTP work is charged to a budget and waits while that is overdrawn;
a connection that waits is not read, and TCP holds its client back.
"""

import asyncio
import contextlib
import time
import types
from collections import deque
from collections.abc import Coroutine, Generator, Iterator
from typing import Any, TypeVar

T = TypeVar("T")

_SAVE_UP_S = 0.005  # waking for a few turns at a time is cheaper than waking for each
_TURNS_AT_ONCE = 32


class Budget:
    """Earns `share` seconds of CPU a second, and saves at most `burst_s`."""

    def __init__(self, share: float, burst_s: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._share = share
        self._burst_s = burst_s
        self._balance_s = burst_s
        self._settled_at = self._loop.time()
        self._waiting: deque[tuple[asyncio.Future[None], float]] = deque()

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

    async def turn(self, price_s: float, *, ahead: bool = False) -> None:
        """Wait until there is time to spend, and pay `price_s` in advance."""
        if self.is_open():
            self.charge(price_s)
        else:
            await self.queue(price_s, ahead=ahead)

    def queue(self, price_s: float, *, ahead: bool = False) -> asyncio.Future[None]:
        """A place in the line. Cancelling it gives it up."""
        place = self._loop.create_future()
        self._waiting.insert(0 if ahead else len(self._waiting), (place, price_s))
        if len(self._waiting) == 1:
            self._loop.call_soon(self._give_turns)
        return place

    @types.coroutine
    def meter(self, work: Coroutine[Any, Any, T]) -> Generator[Any, Any, T]:
        """Await `work`, and charge the CPU time of each of its steps but not the waits between them."""
        thrown: BaseException | None = None
        while True:
            try:
                with self.timing():
                    awaited = work.send(None) if thrown is None else work.throw(thrown)
            except StopIteration as finished:
                result: T = finished.value
                return result
            finally:
                thrown = None
            try:
                yield awaited
            except BaseException as error:
                thrown = error

    def _settle(self) -> float:
        now = self._loop.time()
        self._balance_s = min(self._burst_s, self._balance_s + (now - self._settled_at) * self._share)
        self._settled_at = now
        return self._balance_s

    def _give_turns(self, most: int = 1) -> None:
        """What turns really cost is known only a pass of the loop later, so their number grows from one."""
        if self._settle() <= 0:
            self._loop.call_later(_SAVE_UP_S - self._balance_s / self._share, self._give_turns)
            return
        for _ in range(min(most, len(self._waiting))):
            place, price_s = self._waiting.popleft()
            if not place.cancelled():
                self.charge(price_s)
                place.set_result(None)
        if self._waiting:
            self._loop.call_soon(self._give_turns, min(2 * most, _TURNS_AT_ONCE))
