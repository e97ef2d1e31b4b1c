"""Getting an entry its copies, and getting it archived (P1).

An entry has its copies once the first of its segment's holders that answer have synced it. A fallback replica for
a dead or slow peer is a full replica. The owner normally coordinates, but any peer may, so one bad link blocks nothing.
On the beat the finder does, which saves two messages. So it does if the owner declines, for its link's sake.
If that leaves all copies in one zone, rack or machine, a peer outside is asked too. Another zone is waited for until a
peer there has synced the entry, or all who were asked have refused it or are down (P9).
A submit waits likewise for another machine, and is not archived without one.

Archiving takes two rounds: enough holders pin the entry, and then they are told so. One holder's word that an entry is
archived can therefore be passed on to a client while the others are away.

In a small ring, disks that refuse may leave too few for all the copies. If every member has answered and most have the
entry, it is ranked all the same, so the best moves and the run can finish (P5). It is not archived until repair has
made the rest.

A bundle may take any time. So the peer that has the entry coordinates, and asks each holder again for as long as that
answers that the bytes are coming. A stand-in is put off only while they do come, and briefly for their sync.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from evoring.model.record import Record
from evoring.peer.archive.index import Index
from evoring.peer.archive.link import Link
from evoring.peer.archive.store import ArchiveStore, Label, label_of
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import Best, RunState
from evoring.peer.context import Context
from evoring.peer.membership.holders import Rule
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.records import first_that_fit, pull_one
from evoring.peer.replication.transfer import Blob, Transfer, Wanted
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.store import LONGEST_PATIENCE_S, Unreadable
from evoring.peer.waiting import first_successes, now, within

NEW_ENTRIES = "new entries"  # the kind of set
ASK_AGAIN_S = 3.0
SPARE_HOLDERS = 12
HEDGE_S = 0.5
COMMIT_DELAY_S = 0.3  # long enough to share the sync of the holder's next batch of results
HEDGE_BYTES_PER_S = 5e6
QUICKER = 3  # times, since a finder then sends to every holder
PROMOTE_S = 3.0
BUNDLE_ANSWER_S = 0.4


class KeepReply(Message, frozen=True):
    is_kept: bool
    disk_s: float = 0.0  # how long it waited for the disk, beyond the commit delay
    is_coming: bool = False  # its bundle is, for as long as the sender keeps asking
    is_late: bool = False  # but it has made no progress lately


class Keep(Request[KeepReply], frozen=True):
    traffic = "archive"
    record: Record
    retention: Retention
    commit_delay_s: float
    others: Sequence[Record] = ()  # see `Coordinate`

    @property
    def submitted(self) -> bool:
        return self.retention > Retention.LEADER


class Kept(Message, frozen=True):
    holders: list[int]
    is_short: bool = False  # of copies, since every other member has refused it, or of a second machine
    disk_s: float = 0.0  # the longest of the holders'
    refusing: Sequence[int] = ()  # peers whose disks have no room for it


class Coordinate(Request[Kept], frozen=True):
    """Answered with the holders, or with none if too few synced it."""

    traffic = "archive"
    record: Record
    submitted: bool
    commit_delay_s: float
    others: Sequence[Record] = ()  # small, lower leaders of the same segment. A holder keeps all or none
    narrow_bytes_per_s: float | None = None  # of the finder's link, if that has lately been backed up


class Promote(Request[list[bytes]], frozen=True):
    """Answered with the ids that the receiver has synced with this retention. A worse evaluation does not count."""

    traffic = "archive"
    labels: list[Label]
    retention: Retention


class Writer:
    def __init__(
        self, ctx: Context, archive: ArchiveStore, index: Index, register: Register, transfer: Transfer
    ) -> None:
        self.listeners: list[Callable[[Record], None]] = []  # told of each new entry that this peer owns
        self.on_archived: Callable[[list[Label], Sequence[int]], Sequence[asyncio.Future[Any]]] = lambda *_: ()
        self.is_on_the_beat: Callable[[], bool] = bool  # see `beat`
        self.link = Link(ctx, transfer.uplink)
        self.kept_too_late: set[tuple[bytes, int]] = set()  # ids and checksums, refused since this peer leaves
        self._ctx = ctx
        self._archive = archive
        self._index = index
        self._register = register
        self._patience_s = 0.0  # for holders whose disks are slower than this peer's
        self._transfer = transfer
        self.uplink = transfer.uplink
        self.crossing = transfer.uplink.crossing
        self._lent: list[Keep | Coordinate] = []  # calls under way, whose receivers pull the record
        self._pulling: dict[bytes, asyncio.Task[Record | None]] = {}  # by ref
        transfer.serve(NEW_ENTRIES, self._read, self._priority)
        ctx.rpc.serve(Keep, self._keep)
        ctx.rpc.serve(Coordinate, self._coordinate)
        ctx.rpc.serve(Promote, self._on_promote)

    def has_enough_peers(self) -> bool:
        return len(self._ctx.members.up & self._ctx.config.staying) >= self._register.copies

    def nearest(self, id: bytes, spare: int = 0) -> Iterator[int]:
        """The live peers that should hold an entry, and some more after them."""
        holders = self._ctx.members.holders(self._ctx.members.position_of(id))
        yield from itertools.islice(holders, self._register.copies + spare)

    def _candidates(self, id: bytes) -> Iterator[int]:
        """Beyond the nearest, only peers that may have room: the next ones, and then others for each try."""
        nearest, members = list(self.nearest(id, SPARE_HOLDERS)), self._ctx.members
        yield from nearest
        further = [peer for peer in self.nearest(id, members.size) if peer not in members.failing_disks]
        further, copies = [peer for peer in further if peer not in nearest], self._register.copies
        yield from further[:copies]
        yield from self._ctx.rng.sample(further[copies:], min(SPARE_HOLDERS, len(further[copies:])))

    async def write(
        self, record: Record, submitted: bool, others_wait: bool, others: Sequence[Record] = ()
    ) -> Kept | None:
        """The peers that have synced the record, if they are enough. A submitted one is archived too, unless short."""
        on_the_beat = not submitted and self.is_on_the_beat()
        is_awaited = submitted or others_wait or on_the_beat or self._register.run_state.stop_reason
        narrow_bytes_per_s = self.uplink.bytes_per_s if self.uplink.is_narrow else None
        request = Coordinate(record, submitted, 0.0 if is_awaited else COMMIT_DELAY_S, others, narrow_bytes_per_s)

        async def through(peer: int) -> Kept | None:
            kept = await self._call(peer, request)
            return kept if kept and self._suffices(record, kept) else None  # it may know or reach a smaller ring

        owner = self._ctx.me if record.bundle or on_the_beat else self._ctx.members.owner_of(record.id)
        coordinators = [self._ctx.me] if owner in (self._ctx.me, *self._ctx.members.suspects) else [owner, self._ctx.me]
        attempts = (self._ctx.spawn(through(peer)) for peer in coordinators)
        for kept in await first_successes(attempts, 1, 1.5 * _hedge_s(request), lambda: 1.5 * self._slack_s(request)):
            self._note_disks(kept.disk_s)
            if self._suffices(record, kept):  # the ring may have grown since that answer
                self.offer(record)
                return replace(kept, is_short=True) if self._lacks_a_machine(request, kept.holders) else kept
        return None

    def _suffices(self, record: Record, kept: Kept) -> bool:
        held = sum(not self._ctx.config.is_former(peer) for peer in kept.holders)
        if kept.is_short:
            return 2 * held > len(self._ctx.config.staying)
        return held >= self._register.copies and not self._lacks_a_zone(record, kept.holders, kept.refusing)

    def _lacks_a_zone(self, record: Record, holders: list[int], refusing: Sequence[int]) -> bool:
        members, unable = self._ctx.members, {*refusing, *self._ctx.members.failing_disks}
        if self._register.copies == 1 or len(self._ctx.config.zones) == 1:
            return False
        willing = (peer for peer in members.holders_by(self._rule(record), unable) if peer not in unable)
        return not members.span_two_zones(holders, [*holders, *willing])

    def _lacks_a_machine(self, request: Coordinate, holders: list[int]) -> bool:
        """A restore goes on to its end after a stop, and the finish must not wait for room on another machine.

        Its entries are then only pinned, and `promotion` archives them once there is room.
        """
        state = self._register.run_state
        if self._ctx.run.fork.restores and self._register.owes_imports and (state.stop_asked or state.stop_reason):
            return False
        return request.submitted and self._ctx.members.placement.lack_a_machine(holders)

    def _rule(self, record: Record) -> Rule:
        return Rule(self._ctx.members.position_of(record.id), self._register.copies)

    def offer(self, record: Record) -> None:
        """Put forward as the best an entry that is known to have all the copies that it can get."""
        score = record.fitness * self._ctx.sign + 0.0
        if (score, record.id) > self._register.run_state.best_rank and not record.is_repeat:
            self._register.merge(RunState(best=Best(score, record.id, record.open().structure)))

    async def raise_retention(
        self, labels: list[Label], peers: Sequence[int], retention: Retention, timeout_s: float = PROMOTE_S
    ) -> dict[bytes, list[int]]:
        """The holders that have synced each entry with it."""
        told = self.on_archived(labels, peers) if retention == Retention.ARCHIVED else ()
        calls = {peer: self._ctx.rpc.call(peer, Promote(labels, retention), timeout_s / 2, tries=2) for peer in peers}
        if told:
            await asyncio.wait(told)
        if calls:
            await asyncio.wait(calls.values())
        holders: dict[bytes, list[int]] = {}
        for peer in sorted(calls):
            for id in calls[peer].result() or ():
                holders.setdefault(id, []).append(peer)
        return holders

    async def _on_promote(self, request: Promote, sender: int) -> list[bytes]:
        archive = self._archive
        asked = [label._replace(retention=request.retention) for label in request.labels if not archive.lacks(label)]
        held = [each for label in asked if (each := archive.label(label.id))]
        new_bytes = sum(each.size_bytes for each in held if each.retention == Retention.LEADER)
        if held and request.retention == Retention.PINNED and self._register.awaited:
            size_bytes = archive.pinned_bytes_with(held[0].id) + new_bytes
            if not await self.link.admits_leaders(size_bytes, bool(self._register.run_state.stop_reason)):
                return []
        promoted = await archive.promote_like(asked)
        if self._ctx.members.stays(self._ctx.me):
            return promoted
        self.kept_too_late.update((id, archive.checksums.get(id, 0)) for id in promoted)  # a pin undoes a displacement
        return []

    def _call(self, peer: int, request: Keep | Coordinate) -> asyncio.Future[Any]:
        """A large record goes without its body, which the receiver pulls within its credit."""
        rpc, record, timeout_s = self._ctx.rpc, request.record, self._timeout_s(request.record)
        if len(record.body) <= self.uplink.unasked_bytes(peer) or peer == self._ctx.me:
            tries = math.ceil(timeout_s / (2 * BUNDLE_ANSWER_S)) if record.bundle else 1
            return rpc.call(peer, request, timeout_s / tries, tries)
        self._lent.append(request)
        headed = replace(request, record=replace(record, body=b""))
        call: asyncio.Future[Any] = rpc.call(peer, headed, ASK_AGAIN_S, math.ceil(timeout_s / ASK_AGAIN_S))
        call.add_done_callback(lambda _: self._lent.remove(request))
        return call

    async def _whole(self, record: Record, sender: int) -> Record | None:
        """Hedged and repeated writes bring the same record several times, and it crosses the link only once."""
        if record.body:
            return record if sender == self._ctx.me or record.is_intact() else None
        ref, here = record.ref, [each.record for each in self._lent]
        with contextlib.suppress(Unreadable):
            here += await self._archive.get([record.id])
        if found := next((each for each in here if each.ref == ref), None):
            return found
        if ref not in self._pulling:
            self._pulling[ref] = self._ctx.spawn(pull_one(self._transfer, sender, NEW_ENTRIES, ref))
            self._pulling[ref].add_done_callback(lambda _: self._pulling.pop(ref))
        return await asyncio.shield(self._pulling[ref])

    async def _read(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        return first_that_fit(wanted.names, {each.record.ref: each.record for each in self._lent}, room_bytes)

    def _priority(self, wanted: Wanted) -> Priority:
        lent = (each for each in self._lent if each.record.ref == wanted.names[0])
        return min(map(_priority_of, lent), default=Priority.LEADERS)

    async def _coordinate(self, request: Coordinate, sender: int) -> Kept:
        if not self._ctx.config.members:  # damage has taken the config, and it has not been fetched again
            return Kept([])
        if sender != self._ctx.me and not self._has_room_to_forward(request):
            return Kept([])
        if (record := await self._whole(request.record, sender)) is None:
            return Kept([])
        retention = Retention.PINNED if request.submitted else Retention.LEADER
        keep = Keep(record, retention, request.commit_delay_s, request.others)

        answers: dict[int, KeepReply | None] = {}
        attempts: dict[int, asyncio.Task[int | None]] = {}
        began, coming_s = now(), 0.0

        async def keep_on(peer: int) -> int | None:
            nonlocal coming_s
            answer: KeepReply | None = KeepReply(False, is_coming=True)
            while answer and answer.is_coming:
                if record.bundle and self._archive.is_displaced(label_of(record, self._ctx.sign, keep.retention)):
                    return None
                call, timeout_s = self._call(peer, keep), self._timeout_s(record)
                # A call to itself has no limit, and this peer's disk may have stalled.
                answer = await (within(timeout_s, asyncio.shield(call)) if peer == self._ctx.me else call)
                coming_s = now() - began if answer and answer.is_coming and not answer.is_late else coming_s
            answers[peer] = answer
            return peer if answer and answer.is_kept else None

        def attempt(peer: int) -> asyncio.Task[int | None]:
            attempts[peer] = attempts.get(peer) or self._ctx.spawn(keep_on(peer))
            return attempts[peer]

        copies = self._register.copies
        candidates = self._candidates(record.id)
        holders = await first_successes(
            map(attempt, candidates), copies, _hedge_s(request), lambda: coming_s + self._slack_s(request)
        )
        disk_s = max((answer.disk_s for peer in holders if (answer := answers[peer])), default=0.0)
        self._note_disks(disk_s)
        if len(holders) < copies:
            have_all_answered = all(answers.get(peer) is not None for peer in self._ctx.config.staying)
            return Kept(sorted(holders), is_short=True, disk_s=disk_s) if have_all_answered else Kept([])
        holders, refusing = await self._widen(request, attempt, answers)
        if self._lacks_a_zone(record, holders, refusing):
            return Kept([])
        self.offer(record)
        if request.submitted and not self._ctx.members.placement.lack_a_machine(holders):
            await self.raise_retention([label_of(record, self._ctx.sign)], holders, Retention.ARCHIVED, HEDGE_S)
        return Kept(sorted(holders), disk_s=disk_s, refusing=refusing)

    def _has_room_to_forward(self, request: Coordinate) -> bool:
        """A finder whose link is no better would only send more in all."""
        if (request.narrow_bytes_per_s or math.inf) < QUICKER * self.uplink.bytes_per_s:
            return not self.uplink.is_filled_by_last_copies
        size_bytes = sum(len(each.body) for each in (request.record, *request.others))
        return self.uplink.admits_for_others((self._register.copies - 1) * size_bytes)

    async def _widen(
        self,
        request: Coordinate,
        attempt: Callable[[int], asyncio.Task[int | None]],
        answers: dict[int, KeepReply | None],
    ) -> tuple[list[int], list[int]]:
        """Asks peers outside a domain that has all the copies. Gives who has synced the entry, and who has refused."""

        def those(is_kept: bool) -> list[int]:
            return [peer for peer, answer in answers.items() if answer and answer.is_kept == is_kept]

        rule = self._rule(request.record)
        if rule.copies > 1 and (outside := self._ctx.members.stand_ins(rule, those(True), answers)):
            slow = set(self.nearest(request.record.id))  # these have been asked already
            attempts = map(attempt, sorted(outside, key=slow.__contains__))
            elsewhere = self._ctx.spawn(first_successes(attempts, 1, hedge_s := _hedge_s(request, request.record.size)))
            ends = now() + 2 * hedge_s + self._slack_s(request)
            while not elsewhere.done() and (
                now() < ends
                or self._lacks_a_zone(request.record, those(True), those(False))
                or self._lacks_a_machine(request, those(True))
            ):
                await asyncio.wait([elsewhere], timeout=HEDGE_S / 2)
            elsewhere.cancel()
        return those(True), those(False)

    async def _keep(self, request: Keep, sender: int) -> KeepReply | None:
        if not self._ctx.members.stays(self._ctx.me):
            return KeepReply(False)
        if (record := await self._whole(request.record, sender)) is None:
            return None
        if record.bundle:
            got = await within(BUNDLE_ANSWER_S, self._archive.obtain(record, request.retention, sender))
            if got is None:
                return KeepReply(False, is_coming=True, is_late=self._ctx.bundles.is_late(record.bundle))
            if got != Got.HERE:
                return KeepReply(False) if got == Got.NO_ROOM else None
        if not all(map(Record.is_intact, request.others)):
            return None
        records, due = [record, *request.others], now() + request.commit_delay_s
        new = [each for each in records if self._archive.score(each.id) is None]
        retentions = {each.id: request.retention for each in records}
        if not await self._archive.put(records, retentions, request.commit_delay_s):
            return KeepReply(False)
        for each in new:
            if self._register.finished and self._index.get(each.id) is None:
                self._ctx.log("late_result", id=each.id.hex())
            for listener in self.listeners if self._ctx.members.owner_of(each.id) == self._ctx.me else ():
                listener(each)
        stays = self._ctx.members.stays(self._ctx.me)  # a hand-over does not wait for a write that hangs
        if not stays:
            self.kept_too_late.update((each.id, each.checksum) for each in new)
        return KeepReply(stays, max(0.0, now() - due))

    def _note_disks(self, disk_s: float) -> None:
        if disk_s:  # a write that failed tells nothing
            self._patience_s = min(max(2 * disk_s, 0.9 * self._patience_s), LONGEST_PATIENCE_S)

    def _timeout_s(self, record: Record) -> float:
        return transfer_timeout_s(len(record.body)) + max(self._ctx.store.patience_s, self._patience_s)

    def _slack_s(self, request: Coordinate) -> float:
        """A hedge makes a spare copy, which a peer that is only as slow as all the others does not call for."""
        link_s = self.uplink.delay_s(len(request.record.body), _priority_of(request))
        return link_s + 4 * (self._ctx.health.slack_s + 2 * self._ctx.health.loss_s)


def _priority_of(request: Keep | Coordinate) -> Priority:
    """A client waits for a submit. A leader waits in the outbox, which is copied with the islands."""
    return Priority.ENTRIES if request.submitted else Priority.LEADERS


def _hedge_s(request: Coordinate, size_bytes: int = 0) -> float:
    return HEDGE_S + request.commit_delay_s + (size_bytes or len(request.record.body)) / HEDGE_BYTES_PER_S
