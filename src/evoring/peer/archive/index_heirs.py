"""A peer leaves only once the next peers that stay have its index (P8).

The index is safe while a majority has it. Leavers may be that majority, and be gone before the next poll.
"""

import itertools

from evoring.peer.archive.index import Index
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request

HEIRS = 3
TAKE_S = 2.0


class TakeIndex(Request[bool], frozen=True):
    """Answered with whether the receiver now has all of the sender's."""


class IndexHeirs:
    def __init__(self, ctx: Context, index: Index) -> None:
        self._ctx = ctx
        self._index = index
        self._confirmed: dict[int, int] = {}  # by peer: its incarnation
        self._asking: set[int] = set()
        ctx.rpc.serve(TakeIndex, self._on_take)

    def hand_over(self) -> bool:
        """Asks the next peers that stay. Whether all have confirmed."""
        members = self._ctx.members
        heirs = itertools.islice(members.successors(self._ctx.me), HEIRS)
        behind = [peer for peer in heirs if self._confirmed.get(peer) != members.incarnation_of(peer)]
        for peer in behind:
            if peer not in self._asking:
                self._asking.add(peer)
                self._ctx.spawn(self._ask(peer))
        return not behind

    async def _ask(self, peer: int) -> None:
        incarnation = self._ctx.members.incarnation_of(peer)
        if await self._ctx.rpc.call(peer, TakeIndex(), TAKE_S, self._ctx.health.tries(2)):
            self._confirmed[peer] = incarnation
        self._asking.discard(peer)

    async def _on_take(self, request: TakeIndex, sender: int) -> bool:
        has_all = await self._index.pull(sender) is not None
        self._index.save_soon()
        return has_all
