"""Counts what only absent members hold.

The index names every leader. Other archived entries are known only to their holders. But each member's row of the
progress table says how many its own segment has, and that outlives it. What the rest hold of that segment is taken
from it. That is only a least number if the ring went on without the member, since later entries then make up for lost
ones, or if entries were on their way to new holders. Such members are named.
"""

from collections.abc import Awaitable, Callable

from evoring.model import views
from evoring.model.errors import Unsure
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.index import Index
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Span
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.rpc.calls import Message
from evoring.peer.rpc.scatter_gather import Query, ScatterGather

WENT_ON_S = 3.0  # without a member, while it had a majority

Tally = tuple[int, int]  # a segment's mark, and how many archived entries it has


class Held(Message, frozen=True):
    archived: dict[int, int]  # by a segment's first key, the most that one peer has


class AskHeld(Query[Held], frozen=True):
    def combine(self, answers: list[Held]) -> Held:
        return Held(dict(sorted(count for answer in answers for count in answer.archived.items())))


def own_tally(ctx: Context, archive: ArchiveStore) -> Tally:
    for span in ctx.members.spans_held(1):
        return _mark(span), archive.segments[span].archived if span in archive.segments else 0
    return 0, 0


class LossCounter:
    def __init__(
        self,
        ctx: Context,
        archive: ArchiveStore,
        index: Index,
        polls: LeaderPoll,
        scatter: ScatterGather,
        tallies_of: Callable[[PeerSet], Awaitable[dict[int, tuple[Tally, int]]]],
    ) -> None:
        """`tallies_of` also gives how many of each peer's entries lacked copies."""
        self._ctx = ctx
        self._index = index
        self._polls = polls
        self._scatter = scatter
        self._tallies_of = tallies_of
        ctx.rpc.serve(AskHeld, lambda *_: Held({span[0]: each.archived for span, each in archive.segments.items()}))

    async def without(self, present: PeerSet, config: Config) -> views.Lost:
        """Raises Unsure if another has changed the config meanwhile, since the counts are of its segments."""
        await self._polls.poll()
        ranks = enumerate(self._index.ranking[::-1][: budget_of(self._ctx).leaders], 1)
        missing = {label.id for label in self._polls.missing}
        leaders = {rank: label for rank, label in ranks if label.id in missing}
        tallies = await self._tallies_of(config.everyone - present)
        replies = await self._scatter.poll(AskHeld())
        if present & replies.silent or config is not self._ctx.config:
            raise Unsure("the members have just changed, or one has fallen silent; try again")
        acknowledged, counted = 0, NOBODY
        for span, at in config.spans.items():
            if (owner := config.members[at]).id not in present:
                (mark, count), lacking_copies = tallies.get(owner.id, ((0, 0), 0))
                if mark == _mark(span):
                    acknowledged += max(0, count - replies.answer.archived.get(span[0], 0))
                    row = self._ctx.members.rows.get(owner.id)
                    if owner.voter and not lacking_copies and row and row.down_s < WENT_ON_S:
                        counted |= peerset.of([owner.id])
        acknowledged = max(acknowledged, sum(label.is_archived for label in self._polls.missing))
        return views.Lost(
            len(leaders), min(leaders, default=None), acknowledged, list(config.everyone - present - counted)
        )


def _mark(span: Span) -> int:
    """Short, as every row has one. Never 0."""
    return (span[0] + 2 * span[1]) % 65521 + 1
