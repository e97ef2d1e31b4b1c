"""A command that names no revision, as from `curl`, has the one that its peer knew when it came, and no other.

So a command that lies in the socket of a paused peer is void once the ring has had another. The first on a connection
counts from the opening, since a proxy may have held it back.

The network may also deliver a command late and lose the hang-up. So the client's machine must acknowledge an interim
answer, after the revision has been noted. If the client has hung up, it answers with a reset.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar, cast

from aiohttp import HttpVersion11, web

from evoring.model.errors import Outdated, Unsure
from evoring.web.connections import Connection

T = TypeVar("T")

CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
_TICKS_S = 0.02  # by which the kernel's times may be off


async def under_a_revision(
    request: web.BaseRequest, known: int, known_since: float, command: Callable[[int], Awaitable[T]]
) -> T:
    """`known_since` is by the monotonic clock."""
    if (connection := cast(Connection | None, request.transport)) is None:
        raise ConnectionResetError
    if known_since <= connection.came_at() + _TICKS_S and (
        request.version < HttpVersion11 or await connection.acknowledges(CONTINUE)  # HTTP/1.0 has no interim answers
    ):
        with suppress(Outdated):
            return await command(known)
    raise Unsure("this command might undo a later one; if it is still wanted, repeat it")
