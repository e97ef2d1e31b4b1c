"""Takes the entries of a segment that another peer offers and this one lacks (P1).

The two peers compare digests, first of 16 buckets and then of 256 leaves, and the sender lists only the leaves that
differ. The receiver walks through that list once: acknowledged entries first, and then leaders, best first.

Several senders share the work, since each walk skips what another has asked for. It comes back to those at its end,
and takes them over if the other sender is slow. Two new holders begin at opposite ends, so that the last holder of
a segment spends its link on a second copy of every entry before a third.

A bundle that is fetched by itself needs a connection of its own. So small ones come in batches, over the connections
that messages use. From a far site far larger ones do, and two batches are under way at once.
"""

import asyncio
import functools
import math
from collections.abc import Awaitable, Iterator
from dataclasses import dataclass, field

from evoring.model.record import Bundle, Record
from evoring.peer.archive.link import SEND_S
from evoring.peer.archive.store import BUCKETS, LEAVES, SCRUB_BATCH, ArchiveStore, HeldSegment, Label, label_of
from evoring.peer.context import Context
from evoring.peer.membership.config import Span, Version
from evoring.peer.replication.bundles import FAR_SMALL_BYTES, FETCHES, SMALL_BYTES
from evoring.peer.replication.lending import Borrow, Return
from evoring.peer.replication.offers import ASK_S, TRIES, Answer, Offers, Stored
from evoring.peer.replication.records import intact_records
from evoring.peer.replication.slots import SLOTS_PER_PEER
from evoring.peer.replication.transfer import Blob, Pull, Received, Transfer
from evoring.peer.rpc.calls import Message, Request, Stranger
from evoring.peer.rpc.health import FAR_S
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now

ENTRIES = "entries"  # the kind of set
SMALL_BUNDLES = "small bundles"  # another, whose blobs are named by the ids of their entries
PAGE_LABELS = 2000
OVERDUE_S = 5.0  # then another sender is asked for the same entries
LOOK_AGAIN_S = 0.1
OVERHEAD_BYTES = 500  # of an entry in memory
READ_BACK_HOLDS_S = 30.0
SHELTER_EVERY_S = 10.0
SHELTERED_AT_ONCE_BYTES = 3_000_000  # applicants take turns for more


class Offer(Request[Answer], frozen=True):
    traffic = "repair"
    segment: Span
    digests: list[int]
    read_back: bool = False  # the receiver is to read its copies first, since a label does not show damage
    from_the_end: bool = False
    is_optional: bool = False  # a receiver whose disk is slow declines it
    only_in: Version | None = None  # the sender is about to drop its copy, which is spare in this config


class AskPlace(Request[int], frozen=True):
    """Answered with how many other applicants have lately begun to copy from the receiver before this one."""


class AskPace(Request[float], frozen=True):
    """Answered with the share of the offered acknowledged entries that has arrived each second, from any peer."""

    traffic = "repair"
    segment: Span


class Page(Message, frozen=True):
    labels: list[Label]
    checksums: list[int]  # of their records
    next_leaf: int


class ListSegment(Request[Page], frozen=True):
    """Asks for the labels of those leaves, in these buckets, whose digests differ from the asker's."""

    traffic = "repair"
    segment: Span
    buckets: list[int]
    first_leaf: int
    digests: dict[int, int]


FOR_SHELTERS = AskPlace, ListSegment, Pull, Received, Borrow, Return


@dataclass(eq=False)
class _Walk:
    began: float = field(default_factory=now)
    pinned: list[Label] = field(default_factory=list)  # those that were wanted at first
    bundles: dict[bytes, Bundle] = field(default_factory=dict)  # by id, of the entries that have come
    wanted: dict[bytes, Label] = field(default_factory=dict)
    checksums: dict[bytes, int] = field(default_factory=dict)  # by id, of all that were listed
    writes: list[asyncio.Task[bool]] = field(default_factory=list)
    skipped: list[Label] = field(default_factory=list)
    listed: list[Label] = field(default_factory=list)
    turns: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(2 * FETCHES))  # to wait for a bundle
    pulling: asyncio.Lock = field(default_factory=asyncio.Lock)  # small bundles
    gets_batches: bool = True  # of those
    is_back: bool = False  # it has come back to those that it skipped
    has_received: bool = False


class Intake:
    def __init__(self, ctx: Context, archive: ArchiveStore, offers: Offers, transfer: Transfer) -> None:
        self.behind_at: dict[Span, float] = {}  # when each segment was last known to lack something that was offered
        self._ctx = ctx
        self._began = now()
        self._archive = archive
        self._offers = offers
        self._transfer = transfer
        self._taking: dict[tuple[Span, int], _Walk] = {}  # by segment and sender
        self._asked: dict[bytes, tuple[_Walk, float]] = {}  # by id: by which walk, and when
        self._read_back: set[bytes] = set()
        self._read_back_at = -math.inf
        self._shelters_at: dict[str, float] = {}  # by address: when to copy from it again
        self._sheltering: dict[str, float] = {}  # the applicants that copy from this peer, and since when
        ctx.rpc.serve(AskPlace, self._on_ask_place)
        ctx.rpc.serve(AskPace, self._on_ask_pace)
        ctx.rpc.serve(Offer, self._on_offer)
        ctx.rpc.serve(ListSegment, self._on_list)

    def is_taking(self, span: Span) -> bool:
        return any(span == taken for taken, _ in self._taking)

    @property
    def may_have_the_last_copies(self) -> bool:
        """Of an applicant. A ring that has its majority would have let it in by now."""
        has_waited = now() - self._began > SHELTER_EVERY_S
        return has_waited and any(each.pinned_bytes for each in self._archive.segments.values())

    def shelter(self, address: str) -> None:
        """An applicant copies the acknowledged entries of a member that has too few peers in reach.

        Without a majority it gets no id, but it can still outlive that member, and pass them on to the next applicant.
        """
        if self._ctx.is_applicant and now() >= self._shelters_at.get(address, 0.0):
            self._shelters_at[address] = math.inf
            self._ctx.spawn(self._shelter(address))

    async def _shelter(self, address: str) -> None:
        """The second begins at the other end, and the rest leave the link to those two at first."""
        place = await self._ctx.rpc.call(Stranger(address), AskPlace(), ASK_S, TRIES) or 0
        await asyncio.sleep(SEND_S * (place > 1))
        for span in list(self._ctx.config.spans)[:: -1 if place else 1]:
            offer = Offer(span, [], from_the_end=bool(place))
            await self._copy(offer, list(range(BUCKETS)), Stranger(address), _Walk())
        self._shelters_at[address] = now() + SHELTER_EVERY_S

    def _on_ask_place(self, request: AskPlace, sender: int) -> int:
        address = sender.address if isinstance(sender, Stranger) else ""
        self._sheltering = {each: time for each, time in self._sheltering.items() if now() - time < SEND_S}
        self._sheltering.setdefault(address, now())
        is_much = sum(each.pinned_bytes for each in self._archive.segments.values()) > SHELTERED_AT_ONCE_BYTES
        return list(self._sheltering).index(address) * is_much

    def _on_offer(self, offer: Offer, sender: int) -> Answer | Awaitable[Answer]:
        ctx = self._ctx
        if offer.segment not in ctx.config.spans or not self._may_confirm(offer):
            return Answer(Stored.NOT_YET)
        if not self._differing(offer):
            if not offer.read_back:
                return Answer(self._confirmed(offer.segment))
        elif ctx.store.has_just_failed:
            return Answer(Stored.CANNOT)
        elif offer.is_optional and ctx.store.is_slow:
            return Answer(Stored.SLOW)
        if (offer.segment, sender) in self._taking:
            return Answer(Stored.NOT_YET)
        self._taking[offer.segment, sender] = _Walk()
        return self._offers.take(functools.partial(self._take, offer, sender))

    def _on_ask_pace(self, request: AskPace, sender: int) -> float:
        if not (walk := self._taking.get((request.segment, sender))) or not walk.pinned:
            return 0.0
        bundles = {id: bundle for each in self._taking.values() for id, bundle in each.bundles.items()}
        lacking = {each.id: each.size_bytes for each in walk.pinned if self._archive.label(each.id) is None}
        begun_bytes = sum(self._ctx.bundles.arrived_bytes(bundles[id]) for id in lacking.keys() & bundles.keys())
        share = 1 - (sum(lacking.values()) - begun_bytes) / sum(each.size_bytes for each in walk.pinned)
        return share / max(now() - walk.began, LOOK_AGAIN_S)

    def _is_far(self, sender: int) -> bool:
        return self._ctx.health.least_s(sender) > FAR_S

    def _differing(self, offer: Offer) -> list[int]:
        mine = self._segment(offer.segment).digests
        buckets = [bucket for bucket in range(BUCKETS) if mine[bucket] != offer.digests[bucket]]
        self._note_behind(offer.segment, bool(buckets))
        return buckets

    def _note_behind(self, span: Span, is_behind: bool) -> None:
        spans = self._ctx.config.spans
        self.behind_at = {each: time for each, time in self.behind_at.items() if each != span and each in spans}
        if is_behind:
            self.behind_at[span] = now()

    async def _take(self, offer: Offer, sender: int) -> Stored:
        try:
            if offer.read_back and not await self._read_all(offer.segment):
                return Stored.CANNOT
            stored = await self._copy(offer, self._differing(offer), sender, self._taking[offer.segment, sender])
        finally:
            del self._taking[offer.segment, sender]
        self._note_behind(offer.segment, stored != Stored.YES)
        return stored if self._may_confirm(offer) else Stored.NOT_YET

    def _may_confirm(self, offer: Offer) -> bool:
        return self._ctx.members.stays(self._ctx.me) and offer.only_in in (None, self._ctx.config.version)

    async def _read_all(self, span: Span) -> bool:
        """What is damaged is afterwards no longer in the segment. False if some cannot be read."""
        if now() - self._read_back_at > READ_BACK_HOLDS_S:
            self._read_back = set()
        unread = [id for id in self._segment(span).entries if id not in self._read_back]
        for start in range(0, len(unread), SCRUB_BATCH):
            self._read_back_at = now()
            if not await self._archive.read_back(batch := unread[start : start + SCRUB_BATCH]):
                return False
            self._read_back.update(batch)
        return True

    async def _copy(self, offer: Offer, buckets: list[int], sender: int, walk: _Walk) -> Stored:
        is_served = await self._list(offer.segment, buckets, sender, walk)
        queue = _in_order(list(walk.wanted.values()), offer.from_the_end)
        walk.pinned = [each for each in queue if each.retention > Retention.LEADER]
        while queue and is_served:
            keep = functools.partial(self._keep, walk, sender)
            is_served = await self._transfer.pull(sender, (ENTRIES, 0), self._claim(walk, queue), keep)
            self._asked = {id: by for id, by in self._asked.items() if by[0] is not walk}
            queue, walk.skipped, walk.is_back = walk.skipped, [], True
            if queue:
                await asyncio.sleep(LOOK_AGAIN_S * (1 + len(queue) / PAGE_LABELS))
        if not all([await write for write in walk.writes]) or not (is_served or walk.has_received):
            return Stored.CANNOT
        rest = list(walk.wanted.values())  # these came from another sender, or not at all
        if offer.read_back and not await self._read_all(offer.segment):  # a new entry's bundle may be an old file
            return Stored.CANNOT
        weightless = [each for each in walk.listed if not self._archive.has_weights(each.id)]
        if not is_served or any(self._is_wanted(walk, each) for each in rest + weightless):
            return Stored.NOT_YET
        if offer.only_in and any(map(self._archive.lacks, walk.listed)):
            return Stored.NOT_YET  # a leader that is under this peer's floor, which the sender has yet to hear of
        return self._confirmed(offer.segment) if await self._archive.follow_retentions(rest) else Stored.CANNOT

    def _confirmed(self, span: Span) -> Stored:
        return Stored.YES if self._segment(span).entries.keys().isdisjoint(self._archive.unreadable) else Stored.CANNOT

    async def _list(self, span: Span, buckets: list[int], sender: int, walk: _Walk) -> bool:
        """Notes what is wanted, and begins to promote what is here. False if the sender falls silent."""
        ctx, leaf = self._ctx, 0
        while buckets and leaf < LEAVES:
            leaves = self._segment(span).leaf_digests.items()
            request = ListSegment(
                span, buckets, leaf, {n: d for n, d in leaves if n >= leaf and n % BUCKETS in buckets}
            )
            if (page := await ctx.rpc.call(sender, request, 2 * ASK_S, ctx.health.tries(TRIES))) is None:
                return False
            labels = [each for each in page.labels if each.retention > Retention.LEADER or not ctx.is_applicant]
            walk.checksums.update(zip((each.id for each in page.labels), page.checksums, strict=True))
            walk.listed += labels
            held, checksums = self._archive.label, self._archive.checksums  # most of a large segment is the same here
            labels = [it for it in labels if held(it.id) != it or checksums[it.id] != walk.checksums[it.id]]
            walk.wanted.update((each.id, each) for each in labels if self._is_wanted(walk, each))
            here = [each for each in labels if each.id not in walk.wanted]
            walk.writes.append(ctx.spawn(self._archive.follow_retentions(here)))  # or a leader could be evicted
            leaf = page.next_leaf
        return True

    def _claim(self, walk: _Walk, queue: list[Label]) -> Iterator[bytes]:
        for label in (each for each in queue if self._is_wanted(walk, each)):
            other = self._asked.get(label.id)
            is_taken = other and not (walk.is_back and now() - other[1] > OVERDUE_S)
            if is_taken or label.id in self._archive.arriving:
                walk.skipped.append(label)
            else:
                self._asked[label.id] = walk, now()
                yield label.id

    async def _keep(self, walk: _Walk, sender: int, blobs: list[Blob]) -> bool:
        ctx = self._ctx
        walk.has_received = True
        if not (ctx.is_applicant or ctx.members.stays(ctx.me)):
            return False
        intact = intact_records(blobs)
        if records := [each for each in intact if not walk.wanted[each.id].outdoes(label_of(each, ctx.sign))]:
            retentions = {each.id: walk.wanted.pop(each.id).retention_for(label_of(each, ctx.sign)) for each in records}
            small = [record for record in records if not record.bundle]
            walk.bundles.update((each.id, bundle) for each in records if (bundle := each.bundle))
            small_bytes = FAR_SMALL_BYTES if self._is_far(sender) else SMALL_BYTES
            if batched := [each for each in records if each.bundle and each.bundle.size <= small_bytes]:
                walk.writes.append(ctx.spawn(self._put_together(walk, batched, retentions, sender)))
            for record in [each for each in records if each.bundle and each.bundle.size > small_bytes]:
                walk.writes.append(ctx.spawn(self._put_large(walk, record, retentions[record.id], sender)))
            if size_bytes := sum(len(record.body) + OVERHEAD_BYTES for record in small):
                walk.writes.append(await self._offers.write_behind(self._archive.put(small, retentions), size_bytes))
        return not (ctx.store.trouble and any(write.done() and not write.result() for write in walk.writes))

    async def _put_together(
        self, walk: _Walk, records: list[Record], retentions: dict[bytes, Retention], sender: int
    ) -> bool:
        """Entries whose bundles are small. Any that does not come in a batch is then fetched by itself."""
        fetcher, writes, incoming = self._ctx.bundles, list[asyncio.Task[bool]](), list[Record]()
        bundles = {record.id: bundle for record in records if (bundle := record.bundle)}

        async def keep(blobs: list[Blob]) -> bool:
            if contents := {bundles[blob.name]: blob.content for blob in blobs if blob.head == bundles[blob.name].name}:
                incoming.extend(come := [each for each in records if bundles[each.id] in contents])
                self._archive.note_incoming(come, retentions)
                writes.append(await self._offers.write_behind(fetcher.keep(contents), sum(map(len, contents.values()))))
            return not self._ctx.store.has_just_failed

        with self._archive.expecting(list(bundles)), fetcher.holding(bundles.values()):
            async with walk.pulling:
                lacking = (id for id, bundle in bundles.items() if not fetcher.has(bundle.name))
                if walk.gets_batches:
                    pull = functools.partial(self._transfer.pull, sender, (SMALL_BUNDLES, 0), lacking, keep)
                    further = [self._ctx.spawn(pull()) for _ in range((SLOTS_PER_PEER - 1) * self._is_far(sender))]
                    walk.gets_batches = all([await pull(), *[await each for each in further]])
            await asyncio.gather(*writes)
            here = [each for each in records if fetcher.has(bundles[each.id].name)]
            rest = (each for each in records if not fetcher.has(bundles[each.id].name))
            puts = [self._ctx.spawn(self._put_large(walk, each, retentions[each.id], sender)) for each in rest]
            is_stored = not here or await self._archive.put(here, retentions)
            is_stored &= all(await asyncio.gather(*puts))
            self._archive.forget_incoming(incoming)
            return is_stored

    async def _put_large(self, walk: _Walk, record: Record, retention: Retention, sender: int) -> bool:
        """It counts as soon as it has arrived. A leader may be displaced before that."""
        label = label_of(record, self._ctx.sign, retention)
        assert record.bundle
        with self._archive.expecting([record.id]), self._ctx.bundles.holding([record.bundle]):
            async with walk.turns:
                storing = self._ctx.spawn(self._archive.put([record], {record.id: retention}, sender=sender))
                await self._ctx.bundles.arrival(record.bundle, storing)
            if not storing.done():
                self._archive.note_incoming([record], {record.id: retention})
                if not await storing and await self._ctx.bundles.outlasts_a_hang(record.bundle):
                    await (storing := self._ctx.spawn(self._archive.put([record], {record.id: retention})))
                self._archive.forget_incoming([record])
            return storing.result() or not self._archive.wants(label, record.checksum)

    def _is_wanted(self, walk: _Walk, label: Label) -> bool:
        return self._archive.wants(label, walk.checksums[label.id])

    def _segment(self, span: Span) -> HeldSegment:
        return self._archive.segments.get(span) or HeldSegment({})

    def _on_list(self, request: ListSegment, sender: int) -> Page | None:
        if request.segment not in self._ctx.config.spans:
            return None
        segment, labels, next_leaf = self._segment(request.segment), list[Label](), LEAVES
        for leaf in sorted(segment.leaves):
            if len(labels) >= PAGE_LABELS:
                next_leaf = leaf
                break
            is_asked = leaf >= request.first_leaf and leaf % BUCKETS in request.buckets
            if is_asked and segment.leaf_digests[leaf] != request.digests.get(leaf):
                labels += segment.leaves[leaf].values()
        return Page(labels, [self._archive.checksums[each.id] for each in labels], next_leaf)


def _in_order(labels: list[Label], from_the_end: bool) -> list[Label]:
    leaders = sorted((each for each in labels if each.retention == Retention.LEADER), reverse=True)
    pinned = [each for each in labels if each.retention > Retention.LEADER][:: -1 if from_the_end else 1]
    return sorted(pinned, key=lambda each: each.retention, reverse=True) + leaders
