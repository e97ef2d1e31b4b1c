"""Bounds the large answers that a peer's clients cause at once, here and at the peers that it reads from."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

from evoring.model.errors import Unsure
from evoring.web import limits

T = TypeVar("T")


class Downloads:
    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(limits.DOWNLOADS_IN_FLIGHT)
        self._streams = asyncio.Semaphore(limits.STREAMS_IN_FLIGHT)

    @contextlib.asynccontextmanager
    async def stream(self) -> AsyncIterator[None]:
        """A stream may last for hours, so it has slots of its own, and holds up no other answer."""
        await _take(self._streams)
        try:
            yield
        finally:
            self._streams.release()

    @contextlib.asynccontextmanager
    async def of(self, read: Callable[[], Awaitable[T]]) -> AsyncIterator[T]:
        """Holds a slot until both the block and the read have ended. Other peers read on when a client hangs up."""
        await _take(self._slots)
        reading = asyncio.ensure_future(read())
        try:
            yield await asyncio.shield(reading)
        finally:
            reading.add_done_callback(self._release)

    def _release(self, reading: asyncio.Future[T]) -> None:
        self._slots.release()
        if not reading.cancelled():
            reading.exception()  # its client may have gone, and asyncio should not then complain


async def _take(slots: asyncio.Semaphore) -> None:
    try:
        async with asyncio.timeout(limits.SLOT_WAIT_S):
            await slots.acquire()
    except TimeoutError:
        raise Unsure("this peer is busy with other downloads; try again, or try another") from None
