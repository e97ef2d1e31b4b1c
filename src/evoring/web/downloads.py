"""Bounds the large answers that a peer's clients cause at once, here and at the peers that it reads from."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

from evoring.web import limits

T = TypeVar("T")


class Downloads:
    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(limits.DOWNLOADS_IN_FLIGHT)

    @contextlib.asynccontextmanager
    async def of(self, read: Callable[[], Awaitable[T]]) -> AsyncIterator[T]:
        """Holds a slot until both the block and the read have ended. Other peers read on when a client hangs up."""
        await self._slots.acquire()
        reading = asyncio.ensure_future(read())
        try:
            yield await asyncio.shield(reading)
        finally:
            reading.add_done_callback(self._release)

    def _release(self, reading: asyncio.Future[T]) -> None:
        self._slots.release()
        if not reading.cancelled():
            reading.exception()  # its client may have gone, and asyncio should not then complain
