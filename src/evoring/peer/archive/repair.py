"""Keeps every entry on the first live peers of its segment (P1).

Every holder, a spare one too, offers each segment's digests to those peers: at once when they change or restart, and
a little later when its own entries have changed. The receiver pulls what it lacks: acknowledged entries, and then
leaders, best first. Pulling paces the transfer and lets two suppliers share it, and a peer that returns fetches only
what is new. Where that fails, or packets are being lost, acknowledged entries also come by `rescue`.

The last holder of a large segment spends its link on a second copy of each entry. Its two new holders begin at opposite
ends, and those of its other segments are left to the other suppliers for a while.

A holder whose disk fails gets a stand-in, even if it lacks nothing: its digests are in memory, and outlive the disk.
So does one that is slow to answer. But a peer whose own disk is slow would only add to the load, so it stands in for
such a holder only if the sender has the last copy.

Spare copies stay, as a cache for the next outage, until space is needed. One is then dropped only if enough peers
*nearer to the key* have just confirmed theirs, so two peers never drop a copy on each other's word.
"""

import asyncio
import contextlib
import functools
from dataclasses import dataclass

from evoring.peer.archive.pull import PULL_BYTES, PULL_TURN_S, Puller
from evoring.peer.archive.read_back import ReadBack
from evoring.peer.archive.rescue import Rescue
from evoring.peer.archive.store import BUCKETS, ArchiveStore, Label, Rank, Segment, bucket_of
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Span
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.calls import Request
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import AutoResetEvent, now

LOOK_EVERY_S = 2.0
RETRY_S = 0.5
NEW_ENTRIES_S = 10.0
AUDIT_S = 300.0
RING_START_S = 15.0
BEHIND_S = 15.0
LARGE_BYTES = 4 * PULL_BYTES
PUT_OFF_S = 30.0
SAFE_HOLDERS = 3  # fewer read their copies back before a peer gives up its own
SPARE_BUDGETS = 2  # spare copies go when all entries take this many times `archive.disk_mb`


class Offer(Request[int], frozen=True):
    """Answered with how many of the sender's entries the receiver still lacks, or CANNOT_STORE."""

    traffic = "repair"
    segment: Span
    digests: list[int]
    read_back: bool = False
    is_put_off: bool = False  # the receiver is only to note that it is behind
    is_optional: bool = False  # a receiver whose disk is slow declines it
    patience_s: float = 0.0  # of the sender's disk, whose reads wait for its syncs


class ListSegment(Request[list[Label]], frozen=True):
    traffic = "repair"
    segment: Span
    buckets: list[int]


CANNOT_STORE = -1
OTHER_CONFIG = -2
STILL_READING = -3
PUT_OFF = -4


@dataclass(frozen=True)
class Confirmation:
    incarnation: int
    digests: list[int]
    best: Rank
    time: float
    is_read_back: bool


class Repair:
    def __init__(self, ctx: Context, archive: ArchiveStore, register: Register, writer: Writer) -> None:
        self._ctx = ctx
        self._archive = archive
        self._register = register
        self._writer = writer
        self.rescue = Rescue(ctx, archive)
        self._puller = Puller(ctx, archive)
        self._read_back = ReadBack(archive)
        self._confirmed: dict[tuple[Span, int], Confirmation] = {}  # by segment and peer
        self._offering: set[tuple[Span, int]] = set()
        self._refusing: dict[Span, set[int]] = {}  # by segment: peers whose disks are full, or too slow to answer
        self._behind_until: dict[Span, float] = {}  # unless it is offered again: the supplier may be gone
        self._only_here: dict[Span, float] = {}  # large segments that no other peer has confirmed, and since when
        self._ring_due = now() + RING_START_S
        self._offers_due = now() + 2 * LOOK_EVERY_S
        self._config = ctx.config
        self._held: list[Span] = []
        self.hurry = AutoResetEvent()
        register.listeners.append(self._on_run_state)
        ctx.members.listeners.append(lambda peer: self.hurry.set())
        ctx.rpc.serve(Offer, self._on_offer)
        ctx.rpc.serve(ListSegment, self._on_list)

    def missing_copies(self) -> int:
        missing = 0
        for span, segment in self._archive.segments.items():
            others = [peer for peer in self.targets(span) if peer != self._ctx.me]
            willing = [peer for peer in others if peer not in self._unable(span)]
            if sum(self._confirmation(span, peer) is not None for peer in willing) + 1 < self._register.copies:
                missing += len(segment.entries)
        return missing

    def is_caught_up(self, span: Span) -> bool:
        """Whether this incarnation has had time to be offered the segment, and lacks nothing that it was offered."""
        return self._register.caught_up and now() >= max(self._offers_due, self._behind_until.get(span, 0.0))

    def has_enough_holders(self) -> bool:
        refusing = peerset.of(set().union(*self._refusing.values()))
        return len(self._ctx.members.up & self._ctx.config.staying - refusing) >= self._register.copies

    def has_handed_over(self, heirs: PeerSet | None = None) -> bool:
        """Whether all that is here is confirmed on enough other peers, or on as many as there are heirs."""
        enough = min(self._register.copies, len(heirs)) if heirs else self._register.copies
        for span, segment in self._archive.segments.items():
            confirmations = (self._confirmation(span, peer) for peer in self.targets(span) if peer != self._ctx.me)
            if sum(each.digests == segment.digests for each in confirmations if each) < enough:
                return False
        return not self._archive.arriving or self._ctx.store.has_just_failed  # a write may hang

    async def run(self) -> None:
        self._ctx.spawn(self._make_room())
        while True:
            self.rescue.forget_what_was_read()
            self._puller.read_ahead.forget_the_unused()
            wanted = {(span, peer): None for span in self._archive.segments for peer in self.targets(span)}
            self._confirmed = {key: value for key, value in self._confirmed.items() if key in wanted}
            only_here = filter(self._is_large_and_only_here, self._archive.segments)
            self._only_here = {span: self._only_here.get(span, now()) for span in only_here}
            for span, peer in wanted:
                if peer != self._ctx.me and (span, peer) not in self._offering and self._is_due(span, peer):
                    self._offering.add((span, peer))
                    self._ctx.spawn(self._keep_supplied(span, peer))
            if self._register.copies == 1 and self._archive.ranking:
                await self._offer_best(self._archive.ranking[-1][:2])
            if await self.hurry.wait(self._ctx.tick_in(LOOK_EVERY_S)):
                await asyncio.sleep(self._ctx.tick_in(0.0))  # changes come in bursts

    def targets(self, span: Span) -> list[int]:
        """None for a segment that a later config has cut differently."""
        return self._targets_without(span, self._unable(span))

    def _targets_without(self, span: Span, unable: set[int]) -> list[int]:
        position = self._ctx.config.spans.get(span)
        holders = iter(()) if position is None else self._ctx.members.holders(position)
        return self._ctx.members.with_fallbacks(holders, self._register.copies, unable)

    def _unable(self, span: Span) -> set[int]:
        return {*self._refusing.get(span, ()), *self._ctx.members.failing_disks}

    def _on_run_state(self) -> None:
        if self._config is not self._ctx.config:
            self._config = config = self._ctx.config
            self._refusing = {span: peers for span, peers in self._refusing.items() if span in config.spans}
            self._behind_until = {span: until for span, until in self._behind_until.items() if span in config.spans}
            if (held := self._ctx.members.spans_held(self._register.copies)) != self._held:
                self._held, self._offers_due = held, now() + 2 * LOOK_EVERY_S
            self.hurry.set()

    def _confirmation(self, span: Span, peer: int) -> Confirmation | None:
        confirmed = self._confirmed.get((span, peer))
        if not confirmed or confirmed.incarnation != self._ctx.members.incarnation_of(peer):
            return None
        return confirmed if confirmed.is_read_back or not self._needs_reading_back(span) else None

    def _is_large_and_only_here(self, span: Span) -> bool:
        if not (others := [peer for peer in self.targets(span) if peer != self._ctx.me]):
            return False
        sizes = (label.size_bytes for label in self._archive.segments[span].entries.values())
        return not any(self._confirmation(span, peer) for peer in others) and sum(sizes) > LARGE_BYTES

    def _is_put_off(self, span: Span) -> bool:
        is_pressed = any(now() - since < PUT_OFF_S for since in self._only_here.values())
        return is_pressed and any(self._confirmation(span, peer) for peer in self.targets(span))

    def _is_optional(self, span: Span, peer: int) -> bool:
        """It stands in for a holder that may only be slow, and a third peer has confirmed the segment."""
        failing = set(self._ctx.members.failing_disks)
        others = (other for other in self.targets(span) if other != peer and other not in failing)
        is_stand_in = peer not in self._targets_without(span, failing)
        return is_stand_in and any(self._confirmation(span, other) for other in others)

    def _needs_reading_back(self, span: Span, to_drop: bool = False) -> bool:
        is_giving_up = to_drop or not self._ctx.members.stays(self._ctx.me)
        return is_giving_up and len(set(self.targets(span)) - self._unable(span)) < SAFE_HOLDERS

    def _is_due(self, span: Span, peer: int) -> bool:
        confirmed = self._confirmation(span, peer)
        if confirmed is None:
            return not self._is_premature(span, peer)
        changed = confirmed.digests != self._archive.segments[span].digests
        can_wait = self._ctx.members.stays(self._ctx.me) and (self._register.awaited or self._ctx.health.is_crowded)
        new_entries_s = NEW_ENTRIES_S if can_wait else 0.0
        return now() - confirmed.time >= (new_entries_s if changed else AUDIT_S)

    def _is_premature(self, span: Span, peer: int) -> bool:
        """When a whole ring starts, the first peers up would copy their archives to each other for nothing."""
        members = self._ctx.members
        is_fallback = members.distance(members.config.spans[span], peer) >= self._register.copies
        is_starting = now() < self._ring_due and len(members.alive()) < 0.75 * members.size
        return is_fallback and is_starting and members.stays(self._ctx.me)

    async def _keep_supplied(self, span: Span, peer: int) -> None:
        is_new_holder = self._confirmation(span, peer) is None
        if await self._supply(span, peer):
            if is_new_holder and (segment := self._archive.segments.get(span)):
                self._ctx.log(
                    "supplied", segment=self._ctx.config.spans[span], holder=peer, entries=len(segment.entries)
                )
            confirmations = [c for other in self.targets(span) if (c := self._confirmation(span, other))]
            if len(confirmations) + 1 >= self._register.copies:
                await self._offer_best(min((each.best for each in confirmations), default=None))
        else:
            await asyncio.sleep(RETRY_S)
            self.hurry.set()
        self._offering.discard((span, peer))

    async def _supply(self, span: Span, peer: int, to_drop: bool = False) -> bool:
        """Whether the peer now has all that was in the segment at the call."""
        if (segment := self._archive.segments.get(span)) is None:
            return False
        best = max(segment.entries.values())[:2]
        read_back = self._needs_reading_back(span, to_drop)
        is_put_off, is_optional = self._is_put_off(span), self._is_optional(span, peer)
        patience_s = self._ctx.store.present_patience_s
        offer = Offer(span, list(segment.digests), read_back, is_put_off, is_optional, patience_s)
        confirmation = Confirmation(self._ctx.members.incarnation_of(peer), offer.digests, best, now(), offer.read_back)
        lacking = await self._ctx.rpc.call(peer, offer, PULL_TURN_S / 2, self._ctx.health.tries(4))
        if lacking == 0:
            self._confirmed[span, peer] = confirmation
            self._puller.read_ahead.end((span, peer))
            self._refusing.get(span, set()).discard(peer)
        elif lacking in (CANNOT_STORE, None) and self._ctx.members.is_alive(peer):
            self._refusing.setdefault(span, set()).add(peer)
        return lacking == 0

    async def _offer_best(self, rank: Rank | None) -> None:
        if rank is not None and rank > self._register.run_state.best_rank:
            with contextlib.suppress(Unreadable):
                for record in await self._archive.get([rank[1]]):
                    if record.fitness * self._ctx.sign == rank[0]:
                        self._writer.offer(record)

    async def _make_room(self) -> None:
        members = self._ctx.members
        while True:
            await asyncio.sleep(NEW_ENTRIES_S)
            for span in list(self._archive.segments):
                if self._archive.size_bytes <= SPARE_BUDGETS * self._ctx.run.archive.disk_mb * 1e6:
                    break
                if not (targets := self.targets(span)):
                    continue
                farthest = max((members.distance(members.config.spans[span], peer) for peer in targets), default=0)
                is_spare = farthest < members.distance(members.config.spans[span], self._ctx.me)
                if is_spare and len(targets) == self._register.copies and span in self._archive.segments:
                    labels = list(self._archive.segments[span].entries.values())
                    supplies = (self._ctx.spawn(self._supply(span, peer, to_drop=True)) for peer in targets)
                    if all(await asyncio.gather(*supplies)):
                        await self._archive.drop(labels)

    async def _on_offer(self, offer: Offer, sender: int) -> int | None:
        if offer.segment not in self._ctx.config.spans or not self._ctx.members.stays(self._ctx.me):
            return OTHER_CONFIG
        if offer.read_back and not await self._read_back.has_read(offer.segment):
            return STILL_READING
        mine = self._archive.segments.get(offer.segment) or Segment()
        buckets = [bucket for bucket in range(BUCKETS) if mine.digests[bucket] != offer.digests[bucket]]
        self._behind_until[offer.segment] = now() + BEHIND_S * bool(buckets)
        if not buckets:
            return 0
        if self._ctx.store.has_just_failed or (offer.is_optional and self._ctx.store.is_slow):
            return CANNOT_STORE
        if offer.is_put_off:
            return PUT_OFF
        rescue = functools.partial(self.rescue.begin, offer.segment, buckets, sender)
        if self._ctx.health.loss_s:
            rescue()
        listed = await self._ctx.rpc.call(sender, ListSegment(offer.segment, buckets), PULL_TURN_S)
        if listed is None:
            rescue()
            return None
        await self._archive.follow_retentions(listed)  # or one that is here as a leader could be evicted meanwhile
        lacking = self._in_order(offer.segment, list(filter(self._puller.is_wanted, listed)))
        turn_ends, lacked = now() + PULL_TURN_S, len(lacking)
        if not await self._puller.take_a_turn(offer.segment, lacking, sender, offer.patience_s, rescue):
            return CANNOT_STORE
        lacking = list(filter(self._puller.is_wanted, lacking))
        if not lacking and (lower := await self._archive.follow_retentions(listed)):
            return CANNOT_STORE if self._ctx.store.trouble else lower
        self._behind_until[offer.segment] = now() + BEHIND_S * bool(lacking)
        if now() >= turn_ends and len(lacking) == lacked > 0:
            rescue()
            return CANNOT_STORE
        return len(lacking)

    def _in_order(self, span: Span, lacking: list[Label]) -> list[Label]:
        from_the_end = self._ctx.me in self.targets(span)[1::2]
        leaders = sorted((each for each in lacking if each.retention == Retention.LEADER), reverse=True)
        pinned = sorted((each for each in lacking if each.retention > Retention.LEADER), reverse=not from_the_end)
        return sorted(pinned, key=lambda each: each.retention, reverse=True) + leaders

    def _on_list(self, request: ListSegment, sender: int) -> list[Label] | None:
        if request.segment not in self._ctx.config.spans:
            return None
        segment = self._archive.segments.get(request.segment) or Segment()
        return [label for label in segment.entries.values() if bucket_of(label.id) in request.buckets]
