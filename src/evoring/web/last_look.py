"""What is read after the finish, for an answer that may be the last that its client gets."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from evoring.model.errors import EvoringError, Unsure

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi

Read = Callable[[], Awaitable[object]]

_MOST_ENTRIES = 100
_CLIENT_S = 4.0
_PAGE_S = 20.0
_AGAIN_S = 0.2


async def take(api: "PeerApi", closing: asyncio.Event, for_a_page: Mapping[str, Read]) -> dict[str, Any]:
    """The best, each of those reads, and the entries at the head of `top`; less what fails or comes too late."""
    found: dict[str, Any] = {"entries": []}

    async def keep(name: str, read: Read) -> None:
        with suppress(EvoringError):
            found[name] = await (_insist(read) if for_a_page else read())
        for each in found[name].candidates[:_MOST_ENTRIES] if name == "top" and name in found else ():
            with suppress(EvoringError):
                found["entries"].append(await api.get(each.id))

    async def keep_all() -> None:
        await asyncio.gather(*(keep(name, read) for name, read in {"best": api.best, **for_a_page}.items()))

    reading, closed = asyncio.create_task(keep_all()), asyncio.create_task(closing.wait())
    try:
        patience_s = _PAGE_S if for_a_page else _CLIENT_S
        await asyncio.wait([reading, closed], timeout=patience_s, return_when=asyncio.FIRST_COMPLETED)
        if reading.done():
            reading.result()
        return found
    finally:
        reading.cancel()
        closed.cancel()


async def _insist(read: Read) -> object:
    while True:
        with suppress(Unsure):
            return await read()
        await asyncio.sleep(_AGAIN_S)
