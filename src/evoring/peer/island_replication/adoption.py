"""Large weights of an adopted state go to this peer's holders a little at a time.

A version counts as copied only with all its weights. With gigabytes of adopted ones in it, this peer's own new results
would wait behind those, and it would have to stop evaluating (P2). So its manifests at first name them as lacking.
The former member's copy stays on this disk until they have all been released.
"""

import asyncio
from collections.abc import Callable, Collection

from evoring.model.record import Bundle
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.waiting import now

STEP_BYTES = 64_000_000  # or one bundle
LOOK_S = 0.25


class Adoption:
    def __init__(
        self,
        ctx: Context,
        replicator: Replicator,
        deferred: set[bytes],
        owed: Callable[[], Collection[Bundle]],
        is_ending: Callable[[], bool],
    ) -> None:
        """`deferred` is the state's set of names."""
        self._ctx = ctx
        self._replicator = replicator
        self._deferred = deferred
        self._owed = owed
        self._is_ending = is_ending
        self._releasing: asyncio.Task[None] | None = None

    @property
    def is_under_way(self) -> bool:
        return bool(self._deferred)

    def defer(self, bundles: Collection[Bundle]) -> None:
        if sum(each.size for each in bundles) > STEP_BYTES and not self._is_hurried():
            self._deferred.update(each.name for each in bundles)
            self._releasing = self._releasing or self._ctx.spawn(self._release())

    async def ended(self) -> None:
        if self._releasing:
            await asyncio.shield(self._releasing)

    def _is_hurried(self) -> bool:
        return self._is_ending() or not self._ctx.members.stays(self._ctx.me)

    async def _release(self) -> None:
        while self._deferred:
            waiting, room_bytes = [each for each in self._owed() if each.name in self._deferred], STEP_BYTES
            while waiting and (room_bytes > 0 or self._is_hurried()):
                room_bytes -= waiting.pop().size
            self._deferred.intersection_update(each.name for each in waiting)
            self._replicator.changed()
            released_at = now()
            while self._deferred and self._replicator.copied_until() <= released_at and not self._is_hurried():
                await asyncio.sleep(LOOK_S)
        self._releasing = None
