"""The ways in which protocol code waits."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from typing import Any, Generic, TypeVar

from evoring.model.errors import Unsure

T = TypeVar("T")
Wish = TypeVar("Wish")

Spawn = Callable[[Coroutine[Any, Any, T]], asyncio.Task[T]]

OVERLAPPING_ROUNDS = 2
TURN_S = 2.0
OVERLOADED = "this peer is overloaded; try again"


def now() -> float:
    """Monotonic seconds. It may stand still during a suspend, so the age of news is judged by `rpc/clock.py`."""
    return asyncio.get_running_loop().time()


def resolve(future: asyncio.Future[T], value: T) -> None:
    if not future.done():
        future.set_result(value)


class AutoResetEvent:
    """Wakes one task. If it is set while that task is busy, that is kept for its next wait."""

    def __init__(self) -> None:
        self._is_set = False
        self._waiter: asyncio.Future[None] | None = None

    def set(self) -> None:
        self._is_set = True
        if self._waiter is not None:
            resolve(self._waiter, None)

    async def wait(self, timeout_s: float) -> bool:
        """Whether it was set before the time ran out."""
        if not self._is_set:
            loop = asyncio.get_running_loop()
            self._waiter = loop.create_future()
            timer = loop.call_later(timeout_s, resolve, self._waiter, None)
            try:
                await self._waiter
            finally:
                timer.cancel()
                self._waiter = None
        was_set, self._is_set = self._is_set, False
        return was_set


async def until(listeners: list[Callable[[], None]], condition: Callable[[], object]) -> None:
    """For a condition that can become true only when these listeners are told."""
    changed = AutoResetEvent()
    listeners.append(changed.set)
    try:
        while not condition():
            await changed.wait(3600)
    finally:
        listeners.remove(changed.set)


async def within(timeout_s: float, awaitable: Awaitable[T]) -> T | None:
    """The result, or None if it takes longer."""
    try:
        async with asyncio.timeout(timeout_s):
            return await awaitable
    except TimeoutError:
        return None


@contextlib.asynccontextmanager
async def in_turn(turns: asyncio.Semaphore) -> AsyncIterator[None]:
    """Work that would queue for long is refused, since its caller will have gone by then."""
    if not await within(TURN_S, turns.acquire()):
        raise Unsure(OVERLOADED)
    try:
        yield
    finally:
        turns.release()


async def first_successes(
    attempts: Iterable[asyncio.Future[T | None]], needed: int, hedge_s: float, slack_s: Callable[[], float] = float
) -> list[T]:
    """Run `needed` attempts at once, and one more whenever one fails or none ends for `hedge_s` and the slack.

    `attempts` starts each attempt as it is drawn, and None is a failure. Returns fewer than `needed` if they run
    out. So a silent peer costs `hedge_s`, not a whole timeout. The slack is read again while it waits, so an overload
    delays a hedge only for as long as it lasts.
    """
    unstarted = iter(attempts)
    running: list[asyncio.Future[T | None]] = []
    successes: list[T] = []
    ended = AutoResetEvent()
    hedges, waited_s = 0, 0.0
    while len(successes) < needed:
        while len(running) + len(successes) < needed + hedges and (attempt := next(unstarted, None)) is not None:
            attempt.add_done_callback(lambda _: ended.set())
            running.append(attempt)
        if not running:
            break
        step_s = min(hedge_s, hedge_s + slack_s() - waited_s)
        if step_s <= 0:
            hedges, waited_s = hedges + 1, 0.0
        else:
            waited_s = 0.0 if await ended.wait(step_s) else waited_s + step_s
        for attempt in [attempt for attempt in running if attempt.done()]:
            running.remove(attempt)
            if not attempt.cancelled() and (result := attempt.result()) is not None:
                successes.append(result)
    return successes


async def in_slices(items: list[T], size: int = 1000) -> AsyncIterator[list[T]]:
    """Other tasks run between two slices."""
    for start in range(0, len(items), size):
        if start:
            await asyncio.sleep(0)
        yield items[start : start + size]


class Batcher(Generic[Wish, T]):
    """Serves many callers with one round of work, which always begins after each of them has asked.

    Slow rounds are spaced further apart, so that only a few overlap however slow they become. That lasts only as long
    as the slow round does, which may have been a pause of this peer.
    """

    def __init__(
        self, spawn: Spawn[None], work: Callable[[list[Wish]], Awaitable[T]], spacing_s: Callable[[], float]
    ) -> None:
        self._spawn = spawn
        self._work = work
        self._spacing_s = spacing_s
        self._queued: list[tuple[Wish, asyncio.Future[T]]] = []
        self._next_start = float("-inf")
        self._last_start = 0.0
        self._running: list[float] = []  # when each began
        self._ended = AutoResetEvent()

    def join(self, wish: Wish) -> asyncio.Future[T]:
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._queued.append((wish, future))
        if len(self._queued) == 1:
            self._spawn(self._run_round())
        return future

    async def _run_round(self) -> None:
        await asyncio.sleep(max(0.0, self._next_start - now()))
        while self._running:
            due = self._last_start + (self._last_start - self._running[0]) / OVERLAPPING_ROUNDS
            if due <= now() or not await self._ended.wait(due - now()):
                break
        began = self._last_start = now()
        self._running.append(began)
        self._next_start = began + self._spacing_s()
        served, self._queued = self._queued, []
        result = await self._work([wish for wish, _ in served])
        self._running.remove(began)
        self._ended.set()
        for _, future in served:
            resolve(future, result)
