"""How long a peer that exits at the finish stays, so that the others learn of it.

A member may crash after its done report, and only a live peer can tell it of the finish. So those that are down then
are waited for, as long as a launcher may take to start them again, and for as long after that as a process knocks
while it loads the problem.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from evoring.host.setup import LINGER_S
from evoring.peer.peer import Peer

HEARD_S = LINGER_S / 2  # by then every live peer has heard, and none has exited
ABSENT_S = 60.0
DETAIN_EVERY_S = 1.0
LOADING_S = 3600.0  # a process that crashes as it loads would knock for ever


class Lingering:
    def __init__(self, linger_s: float) -> None:
        """With less than the usual time, peers that have exited cannot be told from those that have crashed."""
        self._until_s = linger_s
        self._absent: set[int] | None = None if linger_s >= LINGER_S else set()

    def is_over(self, since_s: float, down: Iterable[int], knocked_s: float = 0.0) -> bool:
        """To be asked several times a second, with the time from the finish to now, and to the last knock."""
        if since_s >= HEARD_S:
            self._absent = set(down) if self._absent is None else self._absent.intersection(down)
        if self._absent:
            self._until_s = max(self._until_s, min(since_s + HEARD_S, max(knocked_s, 0) + ABSENT_S, LOADING_S))
        return since_s >= self._until_s


async def detain_until_gathered(peer: Peer, mark: Path) -> None:
    """Keeps the other machines from exiting until this peer's launcher has their results, however late it is."""
    while True:
        await peer.finished.wait()
        gathered = b""
        with suppress(OSError):
            gathered = await asyncio.to_thread(mark.read_bytes)
        if gathered != b"%d" % peer.node.ctx.config.continuation:
            peer.node.inventories.announce_a_read()
        await asyncio.sleep(DETAIN_EVERY_S)
