"""Counts the acknowledged entries that have lost every copy, or would if some members were given up.

The index names every leader. Other archived entries are known only to their holders, so their loss would leave no
trace. Each member's row of progress therefore has a *tally* of its own segment: how many archived entries it has,
and the ids of a few. The ids show a loss even if later entries have made up the number.

When a member restarts, is removed or gets another segment, its last tally is *in doubt*. The token's holder polls the
ring for the tallies in doubt, and tells every peer what it finds. A doubt ends once the entries have all their copies
again. Until then it is saved and checked again, so a disk that comes back takes back the loss.

Entries that were acknowledged after a member's last row are in no tally, and their loss is not counted.
"""

import itertools
import math
from collections.abc import Awaitable, Callable, Iterable

from evoring.model import views
from evoring.model.errors import Unsure
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.index import Index
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.store import ArchiveStore, Segment
from evoring.peer.context import Context
from evoring.peer.membership import peerset, placement
from evoring.peer.membership.config import KEYS, Config, Span, Version
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.scatter_gather import Query, ScatterGather
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now

WENT_ON_S = 3.0  # without a member, while it had a majority
IDS = 4
CHECK_EVERY_S = 4.0
CHECKED_AT_ONCE = 64
DOUBTS_KEPT = 4096


class Tally(Message, frozen=True, order=True):
    span: Span
    count: int = 0
    ids: tuple[bytes, ...] = ()
    others: int = 0  # how many of the entries were no leaders


class Doubts:
    """The tallies in doubt that this peer knows of, each with how many of its entries were last found to be lost."""

    def __init__(self) -> None:
        self.lost: dict[Tally, int] = {}

    @property
    def lost_entries(self) -> int:
        """Tallies that overlap may count the same entries, so only the one that has lost the most is taken."""
        taken: list[Tally] = []
        for tally in sorted(filter(self.lost.get, self.lost), key=self.lost.__getitem__, reverse=True):
            if not any(_overlap(tally.span, other.span) for other in taken):
                taken.append(tally)
        return sum(self.lost[tally] for tally in taken)

    def add(self, tally: Tally | None, lost: int = 0) -> None:
        if tally and tally.count and len(self.lost) < DOUBTS_KEPT:
            self.lost.setdefault(tally, lost)


class Held(Message, frozen=True):
    # By a tally's place in the query and a segment's first key: how many of its entries each peer has there.
    counts: dict[tuple[int, int], dict[int, int]]
    holders: dict[bytes, bytes]  # of each id that some peer has

    def lacking(self, at: int, tally: Tally, copies: int, lost_leaders: int = 0) -> int:
        """At least so many of a tally's entries are on fewer peers than `copies`.

        If all of its ids are, the whole segment is taken to have gone. Its leaders may have come back from the islands
        since, so of those only the `lost_leaders` count.
        """
        ids = sum(len(peerset.unpack(self.holders.get(id, b""))) < copies for id in tally.ids)
        parts = (sorted(counts.values()) for (place, _), counts in self.counts.items() if place == at)
        held = sum(part[-copies] for part in parts if len(part) >= copies)
        return max(ids, tally.count - held, lost_leaders + tally.others * (ids == len(tally.ids)))


class AskHeld(Query[Held], frozen=True):
    version: Version  # a peer with another config has other segments, and does not answer
    tallies: list[Tally]

    def combine(self, answers: list[Held]) -> Held:
        held = Held({}, {})
        for answer in answers:
            for key, counts in answer.counts.items():
                held.counts.setdefault(key, {}).update(counts)
            for id, holders in answer.holders.items():
                held.holders[id] = peerset.union((holders, held.holders.get(id, b"")))
        return held


class LossesFound(Request[None], frozen=True):
    lost: list[tuple[Tally, int | None]]  # None ends the doubt


class LossCounter:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        archive: ArchiveStore,
        index: Index,
        polls: LeaderPoll,
        scatter: ScatterGather,
        doubts: Doubts,
        tallies_of: Callable[[PeerSet], Awaitable[dict[int, tuple[Tally, int]]]],
    ) -> None:
        """`tallies_of` also gives how many of each peer's entries lacked copies."""
        self._ctx = ctx
        self._register = register
        self._archive = archive
        self._index = index
        self._polls = polls
        self._scatter = scatter
        self._doubts = doubts
        self._tallies_of = tallies_of
        self._own: Tally | None = None
        self._checked_at = -math.inf
        ctx.rpc.serve(AskHeld, self._on_ask)
        scatter.subscribe(LossesFound, self._on_found)

    def own_tally(self) -> Tally | None:
        """It names leaders only if it has no other entries, since a lost leader may come back from an island."""
        span = next(iter(self._ctx.members.spans_held(1)), None)
        if span is None:
            return None
        if self._own is None or self._own.span != span:
            self._own = Tally(span)
        if not (segment := self._archive.segments.get(span)) or (count := segment.archived) < max(1, self._own.count):
            return self._own
        ranked = self._archive.settled_from(self._register.run_state.floor.rank)
        leaders = {label.id for label in ranked if label.is_archived and label.id in segment.entries}
        if (count, count - len(leaders)) != (self._own.count, self._own.others):
            archived = list(itertools.filterfalse(segment.unarchived.__contains__, segment.entries))
            others = list(itertools.filterfalse(leaders.__contains__, archived))
            ids = others or archived
            spread = (ids[(len(ids) - 1) * at // (IDS - 1)] for at in range(IDS))
            self._own = Tally(span, count, tuple(dict.fromkeys(spread)), len(others))
        return self._own

    async def check(self, of_other_groups: Iterable[Tally]) -> None:
        """For the token's holder. On a full core, the doubts wait."""
        ctx, config = self._ctx, self._ctx.config
        if now() - self._checked_at < CHECK_EVERY_S or ctx.health.is_overloaded:
            return
        if not (tallies := list(dict.fromkeys([*self._doubts.lost, *of_other_groups]))):
            return
        self._checked_at, tallies = now(), ctx.rng.sample(tallies, min(len(tallies), CHECKED_AT_ONCE))
        replies = await self._scatter.poll(AskHeld(config.version, tallies))
        if any(replies.answer.lacking(at, tally, 1) for at, tally in enumerate(tallies)):
            await self._polls.poll()  # for the leaders that nobody holds
        found = LossesFound([])
        for at, tally in enumerate(tallies if config is ctx.config else ()):
            if not replies.answer.lacking(at, tally, self._register.copies):
                found.lost.append((tally, None))
                continue
            lost, known = self._lost(replies.answer, at, tally), self._doubts.lost.get(tally, 0)
            if replies.silent & (ctx.members.up | self._possible_holders(tally.span)):
                lost = min(lost, known)
            if lost or known:
                found.lost.append((tally, lost))
        if found.lost:
            self._scatter.broadcast(found)
            self._on_found(found, ctx.me)

    async def without(self, present: PeerSet, config: Config) -> views.Lost:
        """Raises Unsure if another has changed the config meanwhile, since the counts are of its segments.

        The count is only a least number if the ring went on without a member, or if entries were on their way to new
        holders. Such members are named.
        """
        await self._polls.poll()
        ranks = enumerate(self._index.ranking[::-1][: budget_of(self._ctx).leaders], 1)
        missing = {label.id for label in self._polls.missing}
        leaders = {rank: label for rank, label in ranks if label.id in missing}
        reported = await self._tallies_of(config.everyone - present)
        spans = {config.members[at].id: span for span, at in config.spans.items()}
        tallies = {peer: tally for peer, (tally, _) in reported.items() if tally.span == spans.get(peer)}
        replies = await self._scatter.poll(AskHeld(config.version, list(tallies.values())))
        if present & replies.silent or config is not self._ctx.config:
            raise Unsure("the members have just changed, or one has fallen silent; try again")
        acknowledged = sum(self._lost(replies.answer, at, tally) for at, tally in enumerate(tallies.values()))
        acknowledged = max(acknowledged, sum(label.is_archived for label in self._polls.missing))
        just_gone = peerset.of(row.peer for row in self._ctx.members.table() if row.down_s < WENT_ON_S)
        counted = peerset.of(peer for peer in tallies if not reported[peer][1]) & config.voters & just_gone
        return views.Lost(
            len(leaders), min(leaders, default=None), acknowledged, list(config.everyone - present - counted)
        )

    def _lost(self, held: Held, at: int, tally: Tally) -> int:
        keys = (int.from_bytes(label.id[:8]) for label in self._polls.missing if label.is_archived)
        return held.lacking(at, tally, 1) and held.lacking(at, tally, 1, sum(_is_in(key, tally.span) for key in keys))

    def _possible_holders(self, span: Span) -> PeerSet:
        """The members near a span, and those that are leaving, whose entries may not have moved yet."""
        config, reach = self._ctx.config, self._register.copies + placement.LOOK_AHEAD
        owners = (at for each, at in config.spans.items() if _overlap(each, span))
        near = (config.members[(at + step) % len(config.members)].id for at in owners for step in range(reach))
        return peerset.of(near) | config.everyone - config.staying

    def _on_ask(self, query: AskHeld, sender: int) -> Held | None:
        me, archive, held = self._ctx.me, self._archive, Held({}, {})
        if query.version != self._ctx.config.version:
            return None
        for at, tally in enumerate(query.tallies):
            held.holders.update({id: peerset.pack(peerset.of([me])) for id in tally.ids if archive.label(id)})
            for span, segment in archive.segments.items():
                if span == tally.span:
                    held.counts[at, span[0]] = {me: len(segment.entries) - len(self._never_archived(segment))}
                elif _overlap(span, tally.span):
                    keys = (int.from_bytes(id[:8]) for id in segment.entries.keys() - self._never_archived(segment))
                    held.counts[at, span[0]] = {me: sum(_is_in(key, tally.span) for key in keys)}
        return held

    def _never_archived(self, segment: Segment) -> set[bytes]:
        """The index knows if a leader was archived before it was lost and came back."""
        unpinned = (id for id, label in segment.unarchived.items() if label.retention == Retention.LEADER)
        return {id for id in unpinned if not ((known := self._index.get(id)) and known.is_archived)}

    def _on_found(self, found: LossesFound, sender: int) -> None:
        self._checked_at = now()
        for tally, lost in found.lost:
            if lost is None:
                self._doubts.lost.pop(tally, None)
            else:
                self._doubts.lost[tally] = lost


def _is_in(key: int, span: Span) -> bool:
    return (key - span[0]) % KEYS <= (span[1] - span[0] - 1) % KEYS


def _overlap(one: Span, other: Span) -> bool:
    return _is_in(one[0], other) or _is_in(other[0], one)
