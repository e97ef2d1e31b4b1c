"""A peer leaves only once the next peers that stay have its index (P8).

The index is safe while a majority has it. Leavers may be that majority, and be gone before the next poll.
"""

from collections.abc import Collection

from evoring.peer.archive.index import Index
from evoring.peer.context import Context
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.replication.keeper import Keeper
from evoring.peer.replication.offers import Answer, Offers, Stored
from evoring.peer.rpc.calls import Request

HEIRS = 3


class TakeIndex(Request[Answer], frozen=True):
    pass


class IndexHeirs(Keeper[int, None]):
    def __init__(self, ctx: Context, index: Index, offers: Offers) -> None:
        super().__init__(ctx, offers)
        self._index = index
        ctx.rpc.serve(TakeIndex, lambda _, sender: offers.take(lambda: self._take(sender)))

    def _sets(self) -> Collection[int]:
        return () if self._ctx.members.stays(self._ctx.me) else (self._ctx.me,)

    def _rule(self, key: int) -> Rule:
        return self._ctx.members.islands_rule(key, HEIRS)

    def _version(self, key: int) -> None:
        """Whatever enters the index later comes from a poll, which a majority of the ring has answered."""

    def _offer(self, key: int, version: None, peer: int) -> TakeIndex:
        return TakeIndex()

    def _enough(self, key: int, heirs: PeerSet) -> int:
        return len(self.holders(key, unable=()))

    async def _take(self, sender: int) -> Stored:
        has_all = await self._index.pull(sender) is not None
        self._index.save_soon()
        return Stored.YES if has_all else Stored.CANNOT
