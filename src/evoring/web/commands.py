"""A command that names no revision, as from `curl`, has the one that its peer knew before it was sent, and no other.

So a command that the network delays, or that lies in the socket of a paused peer, is void once the ring has had
another. All that is known is that it was sent after its connection was opened, and after the last answer on that.

Nothing is sent to ask whether the client is still there, since some clients fail on what they did not ask for.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar, cast

from aiohttp import web

from evoring.model.errors import Outdated, Unsure
from evoring.web.connections import Connection

T = TypeVar("T")

_TICKS_S = 0.02  # by which the kernel's times may be off


async def under_a_revision(
    request: web.BaseRequest, known: int, known_since: float, command: Callable[[int], Awaitable[T]]
) -> T:
    """`known_since` is by the monotonic clock."""
    if (connection := cast(Connection | None, request.transport)) is None:
        raise ConnectionResetError
    if known_since <= connection.sent_after() + _TICKS_S and connection.is_established():
        with suppress(Outdated):
            return await command(known)
    raise Unsure("this command might undo a later one; if it is still wanted, repeat it")
