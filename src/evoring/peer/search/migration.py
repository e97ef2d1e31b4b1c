"""Moves good candidates between peers.

A result above the floor waits in the outbox, which is island state, until it has its copies. Its owner takes it into
its open island. That reaches one peer in hundreds, so each also asks random peers for a leader better than its own.
A peer of a sheltered group does neither: it draws from the open islands of its group.
With a front or niches, a draw brings random elites instead. While nothing is feasible, it brings the least violation.
An owner must copy its migrants with its islands, so it takes in only as many as its link has room for (P2).

The finish waits for the outbox, so a peer that finds leaders faster than it delivers them slows down (P5). So does
one whose deliveries stall, unless too few disks work. A side without a majority never does (P7).
While its results outrun the floor, most of its leaders are outdone within a second. It then sends them in rounds.
The small ones of a segment that wait together share a write.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable

from evoring.model.record import Record
from evoring.peer.archive.budget import charge
from evoring.peer.archive.index import Index
from evoring.peer.archive.store import ArchiveStore, label_of
from evoring.peer.archive.writes import Kept, Writer
from evoring.peer.context import Context
from evoring.peer.membership.placement import ISLAND_COPIES
from evoring.peer.replication.crossing import LARGE_BYTES
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.search.better import BetterResults
from evoring.peer.search.islands import OPEN
from evoring.peer.search.merit import merit_of
from evoring.peer.search.pooled import PooledIslands
from evoring.peer.search.state import State
from evoring.peer.search.window import MOST_ENTRIES, Window
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now, resolve

RETRY_S = 0.5
LATE_S = 0.05  # on a full core, such a result has no time left to wait for a shared sync
SORTED_AT_ONCE = 1000  # a larger outbox is not sorted again for every delivery
OUTRUN_S = 0.9  # between two rounds, which leaves a leader time to be delivered before it is overdue
SHARED_BYTES = 16_000  # of the leaders in one write
SHARED_ON_THE_BEAT_BYTES = 120_000  # the link has just carried the islands' changes promptly
SHARED_AMONG = 100  # of the next in line, since a large ring has few of one segment to find
LEAST_BACKLOG = 500  # a full window of entries that only just count as quick delivers these in 24 s
LEAST_BACKLOG_BYTES = 5_000_000
BACKLOG_S = 5.0
DRAW_BYTES = 2_000_000
DRAW_WHEN_STUCK = 3
DRAW_ELITES = 4
REFILL_PEERS = 64


class Draw(Request[list[Record]], frozen=True):
    """Asks for the best entries of the receiver's store, or of its open island if both peers are sheltered."""

    traffic = "archive"
    is_sheltered: bool
    count: int
    above: float = -math.inf  # a score
    is_local: bool = False  # then the local island answers, since the store is full of the wide island's results


class Migration:
    def __init__(
        self,
        ctx: Context,
        state: State,
        archive: ArchiveStore,
        writer: Writer,
        index: Index,
        cores: int,
        on_delivered: Callable[[], None],
    ) -> None:
        self.on_delivered = on_delivered
        self.takes_migrants = False
        self.imported: set[bytes] = set()  # ids that an import puts on their own islands, so they are no migrants
        self.deliveries = 0
        self._ctx = ctx
        self._state = state
        self._outbox = state.outbox
        self._archive = archive
        self._writer = writer
        self._index = index
        self._cores = cores
        self._window = Window()
        self._better = BetterResults(ctx, state.islands, archive, writer, index)
        self._receipts: dict[bytes, asyncio.Future[list[int]]] = {}
        self._unsent: deque[Record] = deque()
        self._resting: set[bytes] = set()  # submits that have just got too few copies
        self._sharing: set[bytes] = set()  # the ids that are on their way in the write of another
        self._sorted_at = -math.inf
        self._delivered_at: deque[float] = deque()  # for the last BACKLOG_S
        self._backlog: float = LEAST_BACKLOG  # that is allowed
        self._drawing = False
        writer.listeners.append(self._on_owned)
        ctx.rpc.serve(Draw, self._on_draw)

    @property
    def is_behind(self) -> bool:
        if len(self._unsent) <= self._backlog or self._ctx.members.margin < 0:
            return False
        return self._lately_delivered() > 0 or self._has_holders()

    def send_with_receipt(self, record: Record) -> asyncio.Future[list[int]]:
        """Archive it whatever its rank. Ends, with the holders, when it is acknowledged."""
        self._outbox.post(record, submitted=True)
        self._sorted_at = -math.inf
        return self._receipts.setdefault(record.id, asyncio.get_running_loop().create_future())

    def now_and_then(self, results: int) -> None:
        if self._state.islands.is_time_to_draw(results) and not self._drawing:
            self._drawing = True
            self._ctx.spawn(self._draw_a_better_one())

    async def refill(self) -> None:
        """For a peer whose state is lost."""
        await self._fill_from(self._group)

    async def unstick(self) -> None:
        """For a peer that has run out of new children. Its whole group may have, so it draws from the archive."""
        if not self._state.islands.records:
            await self._fill_from(None)
        for peer in self._ctx.members.others(1):
            await self._draw(peer, Draw(False, DRAW_WHEN_STUCK))

    async def run(self) -> None:
        outbox = self._outbox
        self._ctx.spawn(self._better.run())
        while True:
            if now() - min(self._sorted_at, outbox.delayed_since) >= self._sort_every_s():
                self._sort()
            while self._unsent and self._writer.has_enough_peers():
                record = self._unsent.popleft()
                if outbox.records.get(record.id) is record:
                    has_room = self._window.has_room(record.size, self._ctx.store.write_s)
                    if not has_room and (record.id not in self._receipts or record.id in outbox.unacknowledged):
                        self._unsent.appendleft(record)
                        break
                    others = self._take_others_for(record)
                    self._window.enter(record.id, sum([each.size for each in others], record.size))
                    self._ctx.spawn(self._deliver(record, others))
            await outbox.posted.wait(min(self._ctx.tick_in(RETRY_S), self._delayed_due_in_s()) if outbox else 3600)

    def _delayed_due_in_s(self) -> float:
        """A record has spent a round of the hub on its repeat, and would be overdue after a whole one here (P8)."""
        return max(self._outbox.delayed_since + OUTRUN_S - now(), LATE_S)

    def _sort_every_s(self) -> float:
        """Only what was there at a sort is sent."""
        outbox = self._outbox
        if outbox.bar() > outbox.floor_score > -math.inf or outbox.exceeds_its_share:
            return OUTRUN_S
        return 0.0 if len(outbox) + len(outbox.delivered) <= SORTED_AT_ONCE else RETRY_S / 2

    def _take_others_for(self, first: Record) -> list[Record]:
        outbox, span_of = self._outbox, self._ctx.config.span_of
        room_bytes = (SHARED_ON_THE_BEAT_BYTES if outbox.beat.carries_leaders else SHARED_BYTES) - first.size
        if first.id in outbox.submitted or first.bundle or first.is_repeat or room_bytes < first.size:
            return []
        others, rest, span, rank = list[Record](), list[Record](), span_of(first.id), outbox.rank(first)
        for each in [self._unsent.popleft() for _ in range(min(len(self._unsent), SHARED_AMONG))]:
            fits = len(each.body) <= room_bytes and span_of(each.id) == span and outbox.rank(each) < rank
            if fits and outbox.records.get(each.id) is each and not (each.bundle or each.id in outbox.submitted):
                room_bytes -= len(each.body)
                others.append(each)
                self._sharing.add(each.id)
            else:
                rest.append(each)
        self._unsent.extendleft(reversed(rest))
        return others

    def _sort(self) -> None:
        outbox = self._outbox
        if outbox.prune():
            self.on_delivered()
        unsent = [record for record in outbox.to_send() if record.id not in self._window] if outbox else []
        unsent = [record for record in unsent if record.id not in self._sharing and record.id not in self._resting]
        unsent.sort(key=lambda record: (record.id in outbox.submitted, outbox.rank(record)), reverse=True)
        unsent.sort(key=lambda record: record.id in outbox.unacknowledged)  # these may be refused for weeks
        self._unsent, self._sorted_at, outbox.delayed_since = deque(unsent), now(), math.inf

    def _has_holders(self) -> bool:
        ctx = self._ctx
        working = len(ctx.members.up & ctx.config.staying - ctx.members.failing_disks)
        return working - bool(ctx.store.trouble) >= min(ctx.run.archive.copies, len(ctx.config.staying))

    def _lately_delivered(self) -> int:
        while self._delivered_at and self._delivered_at[0] < now() - BACKLOG_S:
            self._delivered_at.popleft()
        return len(self._delivered_at)

    def _note_delivery(self, size_bytes: int) -> None:
        """A backlog that a cut has left shrinks by one for every two, so that the search goes on meanwhile."""
        lately, least = self._lately_delivered(), min(LEAST_BACKLOG, LEAST_BACKLOG_BYTES / size_bytes)
        least = max(least, self._cores * self._ctx.bundles.in_use.is_set())  # their results may all come at once
        self._backlog = max(least, lately, (self._backlog if lately else len(self._unsent)) - 0.5)
        self._delivered_at.append(now())
        self.deliveries += 1

    async def _deliver(self, record: Record, others: list[Record]) -> None:
        outbox, id, began = self._outbox, record.id, now()
        submitted = id in outbox.submitted
        is_late = self._ctx.health.is_crowded and outbox.waited_s(id) > LATE_S
        others_wait = is_late or len(outbox) > MOST_ENTRIES
        kept = await self._writer.write(record, submitted, others_wait=others_wait, others=others)
        if kept is None:
            await asyncio.sleep(RETRY_S)
        # Slow disks must not pass for a full link. This peer's own stands for those that did not answer.
        disk_s = kept.disk_s if kept else 0.0
        self._window.leave(id, now() - began - max(2 * self._ctx.store.write_s, disk_s), disk_s)
        outbox.posted.set()
        self._sharing.difference_update(each.id for each in others)
        if kept is not None:
            for each in (record, *others):
                self._on_kept(each, submitted, kept)
            self.on_delivered()
            if submitted and kept.is_short:
                self._resting.add(id)
                await asyncio.sleep(RETRY_S)
                self._resting.discard(id)
                outbox.posted.set()

    def _on_kept(self, record: Record, submitted: bool, kept: Kept) -> None:
        outbox, id = self._outbox, record.id
        self._note_delivery(charge(record.size))
        is_archived = submitted and not kept.is_short
        retention = Retention.ARCHIVED if is_archived else Retention.LEADER
        self._index.announce(label_of(record, self._ctx.sign, retention), kept.holders)
        if not (kept.is_short or record.is_repeat):
            event = "archived" if submitted else "replicated"
            self._ctx.log(event, id=id.hex(), fitness=record.fitness, holders=kept.holders)
        if outbox.records.get(id) is record and submitted == (id in outbox.submitted):
            if submitted and not is_archived:
                outbox.unacknowledged.add(id)
            else:
                outbox.note_delivered(record)
            if is_archived and (receipt := self._receipts.pop(id, None)):
                resolve(receipt, kept.holders)

    @property
    def _group(self) -> range | None:
        return self._state.islands.sheltered_group(self._ctx.me, self._cores, len(self._ctx.config.members))

    def _on_owned(self, record: Record) -> None:
        """A migrant's bundle is not copied."""
        uplink = self._writer.uplink
        if not self._group and (record.bundle or uplink.admits_for_others(ISLAND_COPIES * len(record.body))):
            self.take_in(record, is_listed=True)

    def take_in(self, record: Record, is_listed: bool = False, is_local: bool = False) -> None:
        """On a congested link to the other zones, a migrant would hold up the copy of this peer's own results (P9)."""
        if self._writer.crossing.is_congested and not record.bundle:
            return
        if len(record.body) >= LARGE_BYTES and len(self._ctx.config.zones) > 1:
            self._ctx.spawn(self._add_when_admitted(record, is_listed))
        else:
            self._add(record, is_listed, is_local)

    async def _add_when_admitted(self, record: Record, is_listed: bool) -> None:
        if await self._writer.crossing.admits_a_migrant():
            self._add(record, is_listed)

    def _add(self, record: Record, is_listed: bool, is_local: bool = False) -> None:
        if self.takes_migrants and record.id not in self.imported and not record.is_repeat:
            self._state.add_migrant(record, is_listed or self._index.has(self._outbox.rank(record)), is_local)

    async def _fill_from(self, group: range | None) -> None:
        islands = self._state.islands
        for peer in (peers := self._ctx.members.others(REFILL_PEERS, group)):
            if islands.size(OPEN) < islands.population:
                await self._draw(peer, Draw(bool(group), 2 * islands.population // len(peers) + 1))

    async def _draw_a_better_one(self) -> None:
        islands = self._state.islands
        count = DRAW_ELITES if isinstance(islands, PooledIslands) else 1
        for peer in self._ctx.members.others(1, group := self._group):
            await self._draw(peer, request := Draw(bool(group), count, islands.best_score, islands.local != OPEN))
            if islands.best_score > request.above:
                islands.draw_again_soon()
        self._drawing = False

    async def _draw(self, peer: int, request: Draw) -> None:
        for record in await self._ctx.rpc.call(peer, request, transfer_timeout_s(DRAW_BYTES)) or ():
            if record.is_intact():
                self.take_in(record, is_local=request.is_local)

    async def _on_draw(self, request: Draw, sender: int) -> list[Record]:
        islands = self._state.islands
        if self._writer.uplink.is_busy or (self._writer.crossing.is_congested and self._ctx.is_remote(sender)):
            return []  # a reply needs no credit, and would hold up the copies (P1, P2, P9)
        if isinstance(islands, PooledIslands) and (elites := islands.elites()):
            return _that_fit(self._ctx.rng.sample(elites, min(request.count, len(elites))))
        has_nothing_feasible = -math.inf < islands.violating_merit and not self._archive.top(1)
        if request.is_sheltered or request.is_local or has_nothing_feasible:
            island = islands.local if request.is_local else OPEN
            members = islands.members(island)[: request.count] if self._group or not request.is_sheltered else []
            return _that_fit([each for each in members if merit_of(each, self._ctx.sign) > request.above])
        ids = [label.id for label in self._archive.top(request.count) if label.score > request.above]
        return await self._archive.get(self._archive.first_that_fit(ids, DRAW_BYTES)) if ids else []


def _that_fit(records: list[Record]) -> list[Record]:
    return records[: 1 + DRAW_BYTES // max([len(each.body) for each in records], default=1)]
