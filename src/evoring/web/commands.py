"""A command that names no revision, as from `curl`, is given one that is older than its client's giving up.

The peer notes the revision, and then has the client's machine acknowledge a byte. A client that has hung up answers
with a reset. So a command that it sends after giving up on this one makes a later revision, and voids this one.

A proxy acknowledges in its client's place. So a command that comes long after its connection was opened gets the
revision of that time.
"""

import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from evoring.model.errors import Outdated, Unsure
from evoring.web import limits
from evoring.web.connections import Connection

T = TypeVar("T")


async def under_a_revision(connection: Connection, known: int, command: Callable[[int], Awaitable[T]]) -> T:
    is_late = connection.is_new and time.monotonic() - connection.opened_at > limits.PROMPT_S
    revision = connection.revision_at_opening if is_late else known
    while await connection.is_heard():
        try:
            return await command(revision)
        except Outdated as outdated:
            if is_late:
                break
            revision = outdated.revision
    raise Unsure("this command was slow to arrive, and might undo a later one; if it is still wanted, repeat it")
