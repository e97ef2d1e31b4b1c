"""Finds the acknowledged entries that have lost every copy, or would if some members were given up.

The first live holder of each segment compares it with the `catalogue`, and its row of progress says if it lacks other
entries than those that are known to be lost. The token's holder then asks all peers which keys of those segments they
hold, and of the segments whose holders are all down. Every peer is told the verdict on what nobody holds:

- It is *lost* if every member has answered.
- Otherwise it is only *unfound*. Any member may have stood in for a holder, so one that is down may have a copy.

A disk that comes back takes either back in the same way, and so does a peer that still has the result among its
islands, and archives it again.

A cut can stop the census for longer than it takes to lose disks. So a peer that has witnessed a key publishes it itself
if no census has done so in time.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterable

from evoring.model import views
from evoring.model.errors import Unsure
from evoring.model.record import Record
from evoring.peer.archive import witnesses
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.catalogue import Catalogue, Edition, Verdict
from evoring.peer.archive.index import Index
from evoring.peer.archive.keyset import Fingerprint, Scores, fingerprint, key_of
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.store import ArchiveStore, Label, label_of
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Span, Version
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.scatter_gather import Query, ScatterGather
from evoring.peer.waiting import now

CHECK_EVERY_S = 4.0
EXITS_S = 10.0  # after the finish, by when the peers that do not keep serving have gone
PUBLISH_S = {True: 2.3, False: 2.7}  # by whether this peer gave the acknowledgement, so that one usually speaks for all
KEYS_CHECKED_AT_ONCE = 1 << 16  # beyond one segment
LABELS_ASKED_AT_ONCE = 500
CHANGED = "the members have just changed, or one has fallen silent; try again"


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
    fresh: Scores
    current: set[int]  # the peers whose catalogues are


class AskKnown(Query[Known], frozen=True):
    def combine(self, answers: list[Known]) -> Known:
        editions = {edition: peer for answer in answers for edition, peer in answer.editions.items()}
        fresh = dict(sorted(each for answer in answers for each in answer.fresh.items()))
        return Known(editions, fresh, {peer for answer in answers for peer in answer.current})


class Published(Request[None], frozen=True):
    keys: Scores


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
        without_a_catalogue: Callable[[PeerSet], Awaitable[set[int]]],
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._archive = archive
        self._index = index
        self._polls = polls
        self._scatter = scatter
        self._catalogue = catalogue
        self._without_a_catalogue = without_a_catalogue
        self._checked_at, self._finished_at = -math.inf, math.inf
        self._compared: dict[Span, tuple[object, bool]] = {}  # what `doubts_own_segment` last looked at, and found
        self._searched = catalogue.verdict  # that `still_in` last looked at
        self._held_by_others: set[Label] = set()  # of the entries whose weights this peer has lost
        self._asked_at = -math.inf
        catalogue.on_fresh = lambda keys, is_own: ctx.spawn(self._publish_if_late(keys, PUBLISH_S[is_own]))
        ctx.rpc.serve(AskHeld, self._on_ask_held)
        ctx.rpc.serve(AskReadable, self._on_ask_readable)
        ctx.rpc.serve(AskKnown, self._on_ask_known)
        scatter.subscribe(Verdict, lambda verdict, _: catalogue.accept(verdict))
        scatter.subscribe(Published, lambda published, _: catalogue.add(published.keys))

    def doubts_own_segment(self) -> bool:
        """Whether the entries that it lacks are others than those that are known to be lost.

        That includes the segments of which it is the first live holder.
        """
        ctx, catalogue, before, self._compared = self._ctx, self._catalogue, self._compared, {}
        for span in ctx.members.spans_held(self._register.copies) if ctx.members.stays(ctx.me) else ():
            if self._first_live_holder(span) == ctx.me:
                acknowledged, lost = catalogue.published.within(span), catalogue.lost.within(span)
                segment = self._archive.segments.get(span)
                state = len(acknowledged), lost, segment and list(segment.digests)
                if span not in before or before[span][0] != state:
                    before[span] = state, set(acknowledged).difference(self._keys_held(span)) != set(lost)
                self._compared[span] = before[span]
        return any(doubts for _, doubts in self._compared.values())

    def still_in(self, records: Iterable[Record]) -> list[Record]:
        """The lost and unfound entries among these, once for each verdict. A worse evaluation is no copy."""
        verdict, searched, self._searched = self._catalogue.verdict, self._searched, self._catalogue.verdict
        if verdict is searched or not (sought := {*verdict.lost, *verdict.unfound}):
            return []
        return [each for each in records if key_of(each.id) in sought and self._is_as_good(each)]

    def is_acknowledged(self, record: Record) -> bool:
        """With this very score."""
        return record.fitness * self._ctx.sign == self._catalogue.published.score_of(key_of(record.id))

    def _is_as_good(self, record: Record) -> bool:
        label, listed = label_of(record, self._ctx.sign), self._index.get(record.id)
        is_outdone = listed and listed.outdoes(label)
        return not is_outdone and label.score >= self._catalogue.published.score_of(key_of(record.id))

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
        """For the token's holder, with the members that doubt their segments. A full core looks half as often."""
        ctx, catalogue, config = self._ctx, self._catalogue, self._ctx.config
        members, before = ctx.members, catalogue.verdict
        self._finished_at = min(self._finished_at, now()) if self._register.finished else math.inf
        # A smaller side lacks much, and so does a ring whose peers are exiting at its finish.
        counts_the_unfound = members.margin >= 0 and not 0 <= now() - self._finished_at < EXITS_S
        may_lack_holders = counts_the_unfound and len(config.everyone - members.up) >= self._register.copies
        is_due = now() - self._checked_at >= CHECK_EVERY_S * (1 + ctx.health.is_overloaded)
        if not (is_due and (doubting or before.lost or before.unfound or may_lack_holders)):
            return
        if not (spans := [span for span in config.spans if self._is_in_doubt(span, doubting, may_lack_holders)]):
            return
        self._checked_at = now()
        ctx.rng.shuffle(spans)
        if doubting and before.lost:  # more may be lost where the owner's catalogue or its row is behind
            spans += [span for span, at in config.spans.items() if members.is_alive(config.members[at].id)]
        asked = self._acknowledged_in(dict.fromkeys(spans), KEYS_CHECKED_AT_ONCE)
        unheld, silent = await self._unheld(asked, config)
        found = {key for keys in asked.values() for key in keys} - unheld
        silent &= self._register.unretired  # a retired peer's disk is lost, though its removal may have to wait
        lost = {*before.lost, *(() if silent else unheld)} - found
        is_unfound = counts_the_unfound and not silent & members.up  # one that is up will soon answer
        unfound = {*before.unfound, *(unheld if is_unfound else ())} - found - lost
        has_changed = (lost, unfound) != (set(before.lost), set(before.unfound))
        if has_changed and config is ctx.config and before is catalogue.verdict:
            self._scatter.broadcast(catalogue.judge(lost, unfound))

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
        self._publish(known.answer.fresh)
        self._publish({key_of(label.id): label.score for label in self._polls.missing if label.is_archived})
        unheld, silent = await self._unheld(self._acknowledged_in(config.spans), config)
        if present & (silent | known.silent) or config is not self._ctx.config:
            raise Unsure(CHANGED)
        uncounted = self._unwitnessed(known.answer.current, config) - present
        uncounted |= await self._uncatalogued(config.everyone - present, config)
        return views.Lost(len(leaders), min(leaders, default=None), len(unheld), list(uncounted))

    async def _publish_if_late(self, keys: Scores, due_in_s: float) -> None:
        """On a full core the census is late because of the load, to which a broadcast from each owner would add."""
        await asyncio.sleep(due_in_s)
        if not (self._catalogue.fresh.keys().isdisjoint(keys) or self._ctx.health.is_crowded):
            self._publish(self._catalogue.oldest_fresh())

    def _publish(self, keys: Scores) -> None:
        """No census would, and the run may finish before the others have reconciled."""
        if news := {key: score for key, score in keys.items() if not self._catalogue.published.covers(key, score)}:
            self._catalogue.add(news)
            self._scatter.broadcast(Published(news))

    async def _uncatalogued(self, absent: PeerSet, config: Config) -> PeerSet:
        """Members that have not run since an upgrade from before the catalogue, if they alone held some segment."""
        placement, old = self._ctx.members.placement, set()
        with contextlib.suppress(Unsure):
            old = await self._without_a_catalogue(absent)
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

    def _first_live_holder(self, span: Span) -> int | None:
        members = self._ctx.members
        usual = members.usual_holders(self._ctx.config.spans[span], self._register.copies)
        return next(filter(members.is_alive, usual), None)

    def _is_in_doubt(self, span: Span, doubting: PeerSet, may_lack_holders: bool) -> bool:
        """A holder that is down, or can store nothing, cannot say that a lost entry has come back."""
        holder, has_lost_any = self._first_live_holder(span), bool(self._catalogue.lost.within(span))
        if self._catalogue.unfound.within(span):
            return True
        if holder is None:
            return has_lost_any or may_lack_holders
        return holder in doubting or (has_lost_any and holder in self._ctx.members.failing_disks)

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
        return Known({catalogue.edition: me}, dict(catalogue.fresh), {me} if catalogue.is_current else set())
