"""Finds the acknowledged entries that have lost every copy, or would if some members were given up.

Each member compares its own segment with the `catalogue`, and its row of progress says if it lacks other entries than
those that are known to be lost. The token's holder then asks all peers which keys of those segments they hold. What
nobody holds is lost, and every peer is told so. A disk that comes back takes the loss back in the same way, and so
does a peer that still has the result among its islands, and archives it again.

A member that does not answer may have a copy. Its last row says in which parts of the ring, and nothing there is called
lost until it answers or is removed.
"""

import contextlib
import math
from collections.abc import Awaitable, Callable, Iterable

from evoring.model import views
from evoring.model.errors import Unsure
from evoring.model.record import Record
from evoring.peer.archive import witnesses
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.catalogue import EVERYWHERE, Catalogue, Edition, Verdict
from evoring.peer.archive.index import Index
from evoring.peer.archive.keyset import Fingerprint, fingerprint, key_of
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.store import ArchiveStore, Label, label_of
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import KEYS, Config, Span, Version
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import Message
from evoring.peer.rpc.scatter_gather import Query, ScatterGather
from evoring.peer.waiting import now

CHECK_EVERY_S = 4.0
KEYS_CHECKED_AT_ONCE = 1 << 16  # beyond one segment
LABELS_ASKED_AT_ONCE = 500
CELL_BITS = 48  # a row names the ring's 65,536 cells, in place of keys
CELLS = KEYS >> CELL_BITS
CHANGED = "the members have just changed, or one has fallen silent; try again"

Cells = tuple[int, int]  # the first, and how many follow it


class Held(Message, frozen=True):
    whole: set[int]  # the first key of each segment of which some peer has just what the query names
    keys: set[int]  # those that peers have of the other segments


class AskHeld(Query[Held], frozen=True):
    version: Version  # a peer with another config has other segments, and does not answer
    segments: list[tuple[Span, Fingerprint]]

    def combine(self, answers: list[Held]) -> Held:
        return Held({key for each in answers for key in each.whole}, {key for each in answers for key in each.keys})


class AskReadable(Query[set[int]], frozen=True):
    """Answered with the places of those that a peer has. Unreadable weights or a worse result are no copy."""

    labels: list[Label]

    def combine(self, answers: list[set[int]]) -> set[int]:
        return {place for answer in answers for place in answer}


class Known(Message, frozen=True):
    editions: dict[Edition, int]  # with a peer that has each
    fresh: set[int]
    current: set[int]  # the peers whose catalogues are


class AskKnown(Query[Known], frozen=True):
    def combine(self, answers: list[Known]) -> Known:
        editions = {edition: peer for answer in answers for edition, peer in answer.editions.items()}
        fresh = {key for answer in answers for key in answer.fresh}
        return Known(editions, fresh, {peer for answer in answers for peer in answer.current})


class LossCounter:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        archive: ArchiveStore,
        index: Index,
        polls: LeaderPoll,
        scatter: ScatterGather,
        catalogue: Catalogue,
        cells_held_by: Callable[[PeerSet], Awaitable[dict[int, tuple[Cells, ...]]]],
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._archive = archive
        self._index = index
        self._polls = polls
        self._scatter = scatter
        self._catalogue = catalogue
        self._cells_held_by = cells_held_by
        self._checked_at = -math.inf
        self._compared: tuple[object, bool] = None, False  # what `doubts_own_segment` last looked at, and found
        self._searched = catalogue.lost  # the verdict that `still_in` last looked at
        self._held_by_others: set[Label] = set()  # of the entries whose weights this peer has lost
        self._asked_at = -math.inf
        ctx.rpc.serve(AskHeld, self._on_ask_held)
        ctx.rpc.serve(AskReadable, self._on_ask_readable)
        ctx.rpc.serve(AskKnown, self._on_ask_known)
        scatter.subscribe(Verdict, lambda verdict, _: catalogue.accept(verdict))

    def cells_held(self) -> tuple[Cells, ...]:
        """Where this peer has entries, or may get some before its next row."""
        spans = {*self._archive.segments, *self._ctx.members.spans_held(self._register.copies)}
        ends = ((first, first + (end - first - 1) % KEYS) for first, end in sorted(spans))
        return tuple((first >> CELL_BITS, (last >> CELL_BITS) - (first >> CELL_BITS)) for first, last in ends)

    def doubts_own_segment(self) -> bool:
        """Whether the entries that it lacks are others than those that are known to be lost."""
        ctx, catalogue = self._ctx, self._catalogue
        if not ctx.members.stays(ctx.me):
            return False
        span = ctx.config.span_of(ctx.config.by_id[ctx.me].first_key.to_bytes(8))
        acknowledged, lost = catalogue.published.within(span), catalogue.lost.within(span)
        segment = self._archive.segments.get(span)
        if (state := (span, len(acknowledged), lost, segment and list(segment.digests))) != self._compared[0]:
            self._compared = state, set(acknowledged).difference(self._keys_held(span)) != set(lost)
        return self._compared[1]

    def still_in(self, records: Iterable[Record]) -> list[Record]:
        """The lost entries among these, once for each verdict. A worse evaluation than the listed one is no copy."""
        lost, searched, self._searched = self._catalogue.lost, self._searched, self._catalogue.lost
        found = [each for each in records if key_of(each.id) in lost] if lost and lost is not searched else []
        listed = ((each, self._index.get(each.id)) for each in found)
        return [each for each, label in listed if not (label and label.outdoes(label_of(each, self._ctx.sign)))]

    def may_have_a_last_copy(self) -> bool:
        """For a leaver, of an acknowledged entry whose weights count as lost here. They may only be away."""
        labels = self._archive.pinned_without_weights() - self._held_by_others
        if labels and now() - self._asked_at > CHECK_EVERY_S:
            self._asked_at = now()
            self._ctx.spawn(self._ask_for_others(sorted(labels)[:LABELS_ASKED_AT_ONCE]))
        return bool(labels)

    async def _ask_for_others(self, labels: list[Label]) -> None:
        held = (await self._scatter.poll(AskReadable(labels))).answer
        self._held_by_others.update(labels[place] for place in held)
        if len(held) == len(labels):
            self._asked_at = -math.inf

    async def check(self, doubting: PeerSet) -> None:
        """For the token's holder, with the members that doubt their segments. On a full core, the doubts wait."""
        ctx, catalogue, config = self._ctx, self._catalogue, self._ctx.config
        if not (doubting or catalogue.lost) or now() - self._checked_at < CHECK_EVERY_S or ctx.health.is_overloaded:
            return
        owners = [(span, config.members[at].id) for span, at in config.spans.items()]
        if not (spans := [span for span, owner in owners if self._is_in_doubt(span, owner, doubting)]):
            return
        self._checked_at, before = now(), catalogue.lost
        ctx.rng.shuffle(spans)
        if doubting and before:  # more may be lost where the owner's catalogue or its row is behind
            spans += [span for span, owner in owners if ctx.members.is_alive(owner)]
        asked = self._acknowledged_in(dict.fromkeys(spans), KEYS_CHECKED_AT_ONCE)
        unheld, silent = await self._unheld(asked, config)
        new = {key for key in unheld if key not in before}
        new = await self._beyond_the_reach_of(silent, new) if new and silent else new
        found = {key for keys in asked.values() for key in keys if key in before} - unheld
        if (new or found) and config is ctx.config and before is catalogue.lost:
            self._scatter.broadcast(catalogue.judge({*before.within(EVERYWHERE), *new} - found))

    async def without(self, present: PeerSet, config: Config) -> views.Lost:
        """Raises Unsure if another has changed the config meanwhile.

        The count is only a least number if some absent members may have had entries of which nobody here has heard.
        Those members are named.
        """
        await self._polls.poll()
        ranks = enumerate(self._index.ranking[::-1][: budget_of(self._ctx).leaders], 1)
        missing = {label.id for label in self._polls.missing}
        leaders = {rank: label for rank, label in ranks if label.id in missing}
        known = await self._scatter.poll(AskKnown())
        for edition, peer in known.answer.editions.items():
            if edition != self._catalogue.edition and not await self._catalogue.pull(peer):
                raise Unsure(CHANGED)
        indexed = (key_of(label.id) for label in self._polls.missing if label.is_archived)
        self._catalogue.add([*known.answer.fresh, *indexed])
        unheld, silent = await self._unheld(self._acknowledged_in(config.spans), config)
        if present & (silent | known.silent) or config is not self._ctx.config:
            raise Unsure(CHANGED)
        uncounted = self._unwitnessed(known.answer.current, config) - present
        uncounted |= await self._uncatalogued(config.everyone - present, config)
        return views.Lost(len(leaders), min(leaders, default=None), len(unheld), list(uncounted))

    async def _uncatalogued(self, absent: PeerSet, config: Config) -> PeerSet:
        """Members that have not run since an upgrade from before the catalogue, if they alone held some segment."""
        placement, old = self._ctx.members.placement, set()
        with contextlib.suppress(Unsure):
            old = {peer for peer, cells in (await self._cells_held_by(absent)).items() if not cells}
        holders = (placement.entries[at][: placement.copies] for at in config.spans.values())
        return peerset.of(peer for each in holders if old.issuperset(each) for peer in each)

    def _unwitnessed(self, current: set[int], config: Config) -> PeerSet:
        """The holders of the segments whose last acknowledgements went to none of these peers.

        The other peers' catalogues may be old, as they have started since the majority went.
        """
        placement = self._ctx.members.placement
        unheard = (at for at in config.spans.values() if current.isdisjoint(witnesses.usual(placement, at)))
        holders = peerset.of(peer for at in unheard for peer in placement.entries[at][: placement.copies])
        return holders if current else config.everyone

    def _is_in_doubt(self, span: Span, owner: int, doubting: PeerSet) -> bool:
        """An owner that is down, or can store nothing, cannot say that a lost entry has come back."""
        members, has_lost_any = self._ctx.members, bool(self._catalogue.lost.within(span))
        if not members.is_alive(owner):
            return has_lost_any
        return owner in doubting or (has_lost_any and owner in members.failing_disks)

    def _acknowledged_in(self, spans: Iterable[Span], room: float = math.inf) -> dict[Span, list[int]]:
        """In the first segments, until their keys fill the room."""
        found = {}
        for span in spans:
            if room > 0 and (keys := self._catalogue.published.within(span)):
                found[span] = list(keys)
                room -= len(keys)
        return found

    async def _unheld(
        self, asked: dict[Span, list[int]], config: Config, kind: type[AskHeld] = AskHeld
    ) -> tuple[set[int], PeerSet]:
        """The keys that no peer which answers has, and the members that do not answer."""
        query = kind(config.version, [(span, fingerprint(keys)) for span, keys in asked.items()])
        replies = await self._scatter.poll(query)
        keys = {key for span, keys in asked.items() if span[0] not in replies.answer.whole for key in keys}
        return keys - replies.answer.keys, replies.silent

    async def _beyond_the_reach_of(self, silent: PeerSet, keys: set[int]) -> set[int]:
        """The keys of which none of these members can have a copy. One that is up may have got any since its row."""
        with contextlib.suppress(Unsure):
            if not silent & self._ctx.members.up and len(held := await self._cells_held_by(silent)) == len(silent):
                ranges = {cells for each in held.values() for cells in each}
                cells = {(first + step) % CELLS for first, more in ranges for step in range(more + 1)}
                return {key for key in keys if key >> CELL_BITS not in cells}
        return set()

    def _keys_held(self, span: Span) -> list[int]:
        segment = self._archive.segments.get(span)
        return list(map(key_of, segment.entries)) if segment else []

    def _on_ask_held(self, query: AskHeld, sender: int) -> Held | None:
        if query.version != self._ctx.config.version:
            return None
        held = Held(set(), set())
        for span, wanted in query.segments:
            keys = self._keys_held(span)
            if fingerprint([key for key in keys if key in self._catalogue.published]) == wanted:
                held.whole.add(span[0])
            else:
                held.keys.update(keys)
        return held

    def _on_ask_readable(self, query: AskReadable, sender: int) -> set[int]:
        labels = query.labels if self._ctx.members.stays(self._ctx.me) else []
        return {place for place, label in enumerate(labels) if not self._archive.lacks(label)}

    def _on_ask_known(self, query: AskKnown, sender: int) -> Known:
        catalogue, me = self._catalogue, self._ctx.me
        return Known({catalogue.edition: me}, set(catalogue.fresh), {me} if catalogue.is_current else set())
