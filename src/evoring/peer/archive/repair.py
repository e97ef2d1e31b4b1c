"""Keeps every entry on the holders of its segment (P1). A segment is one set, whose version is its digests.

New entries arrive with all their copies, so a segment that has only grown is offered again after a while, not at once.

A new holder that takes long gets a stand-in, since its link may be narrow. But the narrow link may be the sender's own.
So a large segment's new holders, which begin at opposite ends, get none while their *paces* add up to a copy in time.
Nor do they while the paces of all new holders fill that link. They have longer if they only replace leavers.

A peer whose own disk is slow would only add to the load, so it stands in for a slow holder only if the sender has the
last copy.

Spare copies stay, as a cache for the next outage, until space is needed. One is then dropped only if enough peers
have just confirmed theirs, in the same config, and each is a usual holder or *nearer to the key*. So two peers never
drop a copy on each other's word.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Collection, Iterator
from typing import NamedTuple

from evoring.peer.archive.intake import ENTRIES, SMALL_BUNDLES, AskPace, Intake, Offer
from evoring.peer.archive.link import SEND_S
from evoring.peer.archive.store import ArchiveStore, Label, Rank
from evoring.peer.archive.writes import Writer
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Span
from evoring.peer.membership.config import Version as ConfigVersion
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.replication.bundles import FAR_SMALL_BYTES
from evoring.peer.replication.keeper import Confirmation, Keeper
from evoring.peer.replication.offers import ASK_S, SLOW_JOB_S, Offers, Stored
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.records import as_blob
from evoring.peer.replication.scheduler import BATCH_BYTES
from evoring.peer.replication.transfer import Blob, Transfer, Wanted
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import now

OFFERS_WITHIN_S = 4.0
NEW_ENTRIES_S = 10.0
ALONE_S = 20.0  # for one new holder. Its stand-in begins at the other end, and so costs it no time
LEAVING_SLACK = 4  # a wave fills every link, and its leavers still have their copies
AUDIT_S = 300.0
RING_START_S = 15.0
BEHIND_S = 15.0  # unless it is offered again: the sender may be gone
SAFE_HOLDERS = 3  # fewer read their copies back before a peer gives up its own
SPARE_BUDGETS = 2  # spare copies go when all entries take this many times `archive.disk_mb`


class Version(NamedTuple):
    digests: list[int]
    best: Rank
    is_read_back: bool
    only_in: ConfigVersion | None = None  # the config in which this peer's copy is spare
    held: set[tuple[Label, int]] | None = None  # a leaver's, which need not offer again what has only shrunk


class Repair(Keeper[Span, Version]):
    def __init__(
        self,
        ctx: Context,
        archive: ArchiveStore,
        register: Register,
        writer: Writer,
        offers: Offers,
        transfer: Transfer,
    ) -> None:
        super().__init__(ctx, offers)
        self.intake = Intake(ctx, archive, offers, transfer)
        self._archive = archive
        self._register = register
        self._writer = writer
        self._ring_due = now() + RING_START_S
        self._offers_due = now() + OFFERS_WITHIN_S
        self._config = ctx.config
        self._held: list[Span] = []
        self._begun: set[bytes] | None = None  # writes that have been under way since the hand-over began
        self._stayed_at = -math.inf  # when it last got a config in which it stays
        self._new_since: dict[Span, dict[int, float]] = {}  # holders that have yet to confirm acknowledged entries
        self._paces: dict[Span, dict[int, float]] = {}  # of those, as they last said
        self._fills_the_link = False
        self._from_the_end: dict[tuple[Span, int], bool] = {}  # of the offers under way
        self._failed: set[tuple[Span, int]] = set()  # holders whose last offer ended in a refusal or in silence
        register.listeners.append(self._on_run_state)
        transfer.serve(ENTRIES, self._read, self._priority)
        transfer.serve(SMALL_BUNDLES, self._read_bundles, self._priority)

    def missing_copies(self) -> int:
        return sum(len(self._archive.segments[span].entries) for span in self.short_segments())

    def short_segments(self) -> Iterator[Span]:
        for span in self._archive.segments:
            willing = set(self._others(span)) - self._unable(span)
            having = [self._ctx.me, *(peer for peer in willing if self._confirmation(span, peer))]
            if len(having) < self._register.copies or self._ctx.members.placement.lack_a_machine(having):
                yield span

    def entries_at_risk(self) -> int:
        """Acknowledged entries whose known copies are in one zone. The first holder that has a segment counts it."""
        ctx, count = self._ctx, 0
        for span, segment in (
            self._archive.segments.items() if len(ctx.config.zones) > 1 or ctx.config.lost_zone else ()
        ):
            unable = self._unable(span) - {ctx.me}
            sure = [
                peer
                for peer in self.holders(span)
                if peer not in unable and (peer == ctx.me or self._confirmation(span, peer))
            ]
            if sure[:1] == [ctx.me] and len(set(map(ctx.config.zone_of, sure))) == 1:
                count += segment.archived
        return count

    def are_enough(self, span: Span, holders: list[int]) -> bool:
        """For an acknowledgement: all the copies, and in two zones unless only one can be reached or has room (P9)."""
        with_room = (peer for peer in self.holders(span) if peer not in self._ctx.members.failing_disks)  # if slow, too
        willing = [*holders, *with_room] if len(holders) > 1 else holders
        return len(holders) >= self._register.copies and self._ctx.members.span_two_zones(holders, willing)

    def is_caught_up(self, span: Span) -> bool:
        """Whether this incarnation has had time to be offered the segment, and lacks nothing that it was offered."""
        due = max(self._offers_due, self.intake.behind_at.get(span, -math.inf) + BEHIND_S)
        return self._register.caught_up and now() >= due and not self.intake.is_taking(span)

    def has_enough_holders(self) -> bool:
        refusing = peerset.of(set().union(*self._refusing.values()))
        able = self._ctx.members.up & self._ctx.config.staying - refusing
        return len(able) >= self._register.copies and not self._ctx.members.placement.lack_a_machine([*able])

    def has_handed_over(self, heirs: PeerSet, until: float = math.inf) -> bool:
        """News that others have archived a leader keeps coming, so the pins that follow it are not waited for."""
        archive = self._archive
        self._begun = set(archive.arriving) if self._begun is None else self._begun.intersection(archive.arriving)
        is_due = self._begun or not all(map(archive.label, archive.arriving))
        is_writing = is_due and not self._ctx.store.has_just_failed  # a write may hang
        return not is_writing and super().has_handed_over(heirs)

    async def run(self) -> None:
        self._ctx.spawn(self._make_room())
        await super().run()

    def _sets(self) -> Collection[Span]:
        return self._archive.segments

    def _rule(self, key: Span) -> Rule | None:
        position = self._ctx.config.spans.get(key)
        return None if position is None else Rule(position, self._register.copies)

    def _version(self, key: Span, to_drop: bool = False) -> Version:
        segment = self._archive.segments[key]
        only_in = self._ctx.config.version if to_drop else None
        held = None if self._ctx.members.stays(self._ctx.me) else self._contents(key)
        return Version(list(segment.digests), segment.best[:2], self._needs_reading_back(key, to_drop), only_in, held)

    def _contents(self, span: Span) -> set[tuple[Label, int]]:
        """Without what a leaver gains and confirms to nobody: higher retentions, and entries that it has refused."""
        labels, checksums = self._archive.segments[span].entries.values(), self._archive.checksums
        owed = (each for each in labels if (each.id, checksums[each.id]) not in self._writer.kept_too_late)
        return {(each._replace(retention=Retention.LEADER), checksums[each.id]) for each in owed}

    def _offer(self, key: Span, version: Version, peer: int) -> Offer:
        from_the_end = self._choose_an_end(key, peer)
        return Offer(
            key, version.digests, version.is_read_back, from_the_end, self._is_optional(key, peer), version.only_in
        )

    def _choose_an_end(self, span: Span, peer: int) -> bool:
        """Whether it is to copy from the end. Holders that die together are found out one by one, so two new ones may
        each have had the same place when they began. The second therefore goes by where the first began."""
        ends = self._from_the_end
        new = (each for each in self._others(span) if each != peer and not self._confirmation(span, each))
        taken = {ends[span, each] for each in new if (span, each) in ends}
        ends[span, peer] = not taken.pop() if len(taken) == 1 else peer in self.holders(span)[1::2]
        return ends[span, peer]

    async def _read(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        return [as_blob(record.id, record) for record in await self._archive.get(wanted.names, room_bytes)]

    async def _read_bundles(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        ids = self._archive.first_that_fit(wanted.names, room_bytes)
        bundles = {id: each for id in ids if (each := self._archive.bundles.get(id)) and each.size <= FAR_SMALL_BYTES}
        contents = await self._ctx.bundles.port.contents(list(bundles.values()))
        return [Blob(id, bundle.name, contents[bundle]) for id, bundle in bundles.items() if bundle in contents]

    def _priority(self, wanted: Wanted) -> Priority:
        label, span = self._archive.label(wanted.names[0]), self._ctx.config.span_of(wanted.names[0])
        if label is None or label.retention == Retention.LEADER:
            return Priority.LEADERS
        is_elsewhere = any(self._confirmation(span, peer) for peer in set(self._others(span)) - self._unable(span))
        is_extra = wanted.receiver not in self.holders(span, super()._unable(span))
        return Priority.ENTRIES if is_elsewhere or is_extra else Priority.LAST_COPY

    def _unable(self, key: Span) -> set[int]:
        return super()._unable(key) | self._late(key)

    def _late(self, span: Span) -> set[int]:
        """On a full core every copy takes long, and many more would not help. So there one may be, by its pace."""
        if not (new := self._new_since.get(span)):
            return set()
        paces, late = self._paces.get(span, {}), list[int]()
        if paces and self._fills_the_link:
            return set()
        slack = LEAVING_SLACK if paces and self._only_replaces_leavers(span) else 1
        for peer, since in new.items():
            beside = [pace for each, pace in paces.items() if new.get(each, math.inf) < since + SLOW_JOB_S]
            due_s = slack * (SEND_S if len(beside) > 1 else ALONE_S)
            if now() - since > slack * SLOW_JOB_S and sum(beside) * due_s < 1:
                late.append(peer)
        return set(sorted(filter(paces.get, late), key=new.__getitem__)[:1] if self._ctx.health.is_crowded else late)

    def _only_replaces_leavers(self, span: Span) -> bool:
        members, position = self._ctx.members, self._ctx.config.spans.get(span)
        if position is None or not members.up - members.config.staying:
            return False
        return all(map(members.is_alive, members.usual_holders(position, self._register.copies)))

    def _others(self, key: Span) -> list[int]:
        """A newcomer's link is full of its own share. So a leaver with bundles also tries those who would stand in."""
        ctx, others, is_new = self._ctx, super()._others(key), self._ctx.config.is_newcomer
        if ctx.members.stays(ctx.me) or not ctx.bundles.in_use.is_set() or not any(map(is_new, others)):
            return others
        instead = self.holders(key, {*self._unable(key), *filter(is_new, ctx.config.by_id)})
        settled = [peer for peer in instead if not is_new(peer)]
        lack_a_machine, union = ctx.members.placement.lack_a_machine, list(dict.fromkeys([*others, *settled]))
        return others if any(map(lack_a_machine, itertools.combinations(union, self._register.copies))) else union

    async def _ask_the_pace(self, span: Span, peer: int) -> None:
        pace = await self._ctx.rpc.call(peer, AskPace(span), ASK_S, tries=3)
        self._paces.setdefault(span, {})[peer] = pace or 0.0

    async def _look(self) -> None:
        await super()._look()
        self._from_the_end = {each: end for each, end in self._from_the_end.items() if each in self._offering}
        self._failed = {(span, peer) for span, peer in self._failed if peer in self._refusing.get(span, ())}
        before, self._new_since = self._new_since, {}
        for span, peer in sorted(self._offering):
            segment = self._archive.segments.get(span)
            if segment and segment.pinned_bytes and not self._confirmation(span, peer):
                since = self._new_since.setdefault(span, {})[peer] = before.get(span, {}).get(peer, now())
                if segment.pinned_bytes > BATCH_BYTES and now() - since > SLOW_JOB_S / 2:
                    self._ctx.spawn(self._ask_the_pace(span, peer))
        self._paces = {
            span: {peer: pace for peer, pace in self._paces.get(span, {}).items() if peer in new}
            for span, new in self._new_since.items()
        }
        rates = (sum(each.values()) * self._archive.segments[span].pinned_bytes for span, each in self._paces.items())
        self._fills_the_link = self._writer.link.is_filled_by(sum(rates))
        if self._register.copies == 1 and self._archive.ranking:
            await self._offer_best(self._archive.ranking[-1][:2])

    def _on_run_state(self) -> None:
        if self._config is not self._ctx.config:
            self._config = self._ctx.config
            if self._ctx.members.stays(self._ctx.me):  # its drain may have been called off
                self._begun, self._stayed_at = None, now()
                self._writer.kept_too_late.clear()
            if (held := self._ctx.members.spans_held(self._register.copies)) != self._held:
                self._held, self._offers_due = held, now() + OFFERS_WITHIN_S
            self.hurry.set()

    def _confirmation(self, key: Span, peer: int) -> Confirmation[Version] | None:
        confirmed = super()._confirmation(key, peer)
        return (
            confirmed if confirmed and (confirmed.version.is_read_back or not self._needs_reading_back(key)) else None
        )

    def _is_current(self, key: Span, peer: int) -> bool:
        if (confirmed := self._confirmation(key, peer)) is None:
            return False
        is_same, held = confirmed.version.digests == self._archive.segments[key].digests, confirmed.version.held
        return is_same or (held is not None and confirmed.time > self._stayed_at and self._contents(key) <= held)

    def _is_optional(self, span: Span, peer: int) -> bool:
        """It stands in for a holder that may only be slow, and a third peer has confirmed the segment."""
        failing = {*self._ctx.members.failing_disks, *(peer for each, peer in self._failed if each == span)}
        others = (other for other in self.holders(span) if other != peer and other not in failing)
        is_stand_in = peer not in self.holders(span, failing)
        return is_stand_in and any(self._confirmation(span, other) for other in others)

    def _needs_reading_back(self, span: Span, to_drop: bool = False) -> bool:
        is_giving_up = to_drop or not self._ctx.members.stays(self._ctx.me)
        return is_giving_up and len(set(self.holders(span)) - self._unable(span)) < SAFE_HOLDERS

    def _is_due(self, key: Span, peer: int) -> bool:
        confirmed = self._confirmation(key, peer)
        if confirmed is None:
            return not self._is_premature(key, peer)
        can_wait = self._ctx.members.stays(self._ctx.me) and (self._register.awaited or self._ctx.health.is_crowded)
        new_entries_s = NEW_ENTRIES_S if can_wait else 0.0
        return now() - confirmed.time >= (AUDIT_S if self._is_current(key, peer) else new_entries_s)

    def _is_premature(self, span: Span, peer: int) -> bool:
        """When a whole ring starts, the first peers up would copy their archives to each other for nothing."""
        members = self._ctx.members
        is_fallback = peer not in members.usual_holders(members.config.spans[span], self._register.copies)
        is_starting = now() < self._ring_due and len(members.alive()) < 0.75 * members.size
        return is_fallback and is_starting and members.stays(self._ctx.me)

    async def _supply(self, key: Span, version: Version, peer: int) -> Stored | None:
        if (stored := await super()._supply(key, version, peer)) in (Stored.CANNOT, None):
            self._failed.add((key, peer))
        else:
            self._failed.discard((key, peer))
        return stored

    async def _on_supplied(self, key: Span, peer: int, is_new_holder: bool) -> None:
        self._new_since.get(key, {}).pop(peer, None)
        if is_new_holder and (segment := self._archive.segments.get(key)):
            self._ctx.log("supplied", segment=self._ctx.config.spans[key], holder=peer, entries=len(segment.entries))
        confirmations = {other: each for other in self._others(key) if (each := self._confirmation(key, other))}
        if self.are_enough(key, [*confirmations, self._ctx.me]):
            await self._offer_best(min((each.version.best for each in confirmations.values()), default=None))

    async def _offer_best(self, rank: Rank | None) -> None:
        if rank is not None and rank > self._register.run_state.best_rank:
            with contextlib.suppress(Unreadable):
                for record in await self._archive.get([rank[1]]):
                    if record.fitness * self._ctx.sign == rank[0]:
                        self._writer.offer(record)

    async def _make_room(self) -> None:
        while True:
            await asyncio.sleep(NEW_ENTRIES_S)
            for span in list(self._archive.segments):
                if self._archive.size_bytes <= SPARE_BUDGETS * self._ctx.run.archive.disk_mb * 1e6:
                    break
                if span in self._archive.segments and self._is_spare(span, holders := self.holders(span)):
                    labels, version = list(self._archive.segments[span].entries.values()), self._version(span, True)
                    supplies = (self._ctx.spawn(self._supply(span, version, peer)) for peer in holders)
                    is_safe = set(await asyncio.gather(*supplies)) == {Stored.YES}
                    # A leader that the floor has passed meanwhile was not listed, so nobody has confirmed it.
                    confirmed = [each for each in labels if not self._archive.is_displaced(each)]
                    if is_safe and confirmed and version.only_in == self._ctx.config.version:
                        await self._archive.drop(confirmed)

    def _is_spare(self, span: Span, holders: list[int]) -> bool:
        members, me, copies = self._ctx.members, self._ctx.me, self._register.copies
        if len(holders) != copies or (copies > 1 and not members.are_apart(holders, [*holders, me])):
            return False
        usual = members.usual_holders(position := members.config.spans[span], copies)
        stand_ins = (peer for peer in holders if peer not in usual)
        return me not in usual and all(
            members.distance(position, peer) < members.distance(position, me) for peer in stand_ins
        )
