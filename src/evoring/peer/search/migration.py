"""Moves good candidates between peers.

A result above the floor waits in the outbox, which is island state, until it has its copies. Its owner takes it into
its open island. That reaches one peer in hundreds, so each also asks random peers for a leader better than its own.
"""

import asyncio
import math
from collections.abc import Callable

from evoring.model.record import Record
from evoring.peer.archive.budget import charge
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.listing import Entry
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.search.state import State
from evoring.peer.search.window import Window
from evoring.peer.waiting import now, resolve

RETRY_S = 0.5
DRAW_BYTES = 2_000_000
DRAW_AMONG = 3
REFILL_PEERS = 64


class Draw(Request[list[Record]], frozen=True):
    """Asks for entries of the receiver's store, from its best downwards after skipping some."""

    traffic = "archive"
    skip: int
    count: int
    above: float = -math.inf  # a score


class Migration:
    def __init__(
        self,
        ctx: Context,
        state: State,
        archive: ArchiveStore,
        writer: Writer,
        leaderboard: Leaderboard,
        on_delivered: Callable[[], None],
    ) -> None:
        self.on_delivered = on_delivered
        self.takes_migrants = False
        self._ctx = ctx
        self._state = state
        self._outbox = state.outbox
        self._archive = archive
        self._writer = writer
        self._leaderboard = leaderboard
        self._window = Window()
        self._receipts: dict[bytes, asyncio.Future[list[int]]] = {}
        self._drawing = False
        writer.on_migrant = self._take_in
        ctx.rpc.serve(Draw, self._on_draw)

    def send_with_receipt(self, record: Record) -> asyncio.Future[list[int]]:
        """Archive it whatever its rank. Ends, with the holders, when it is acknowledged."""
        self._outbox.post(record, submitted=True)
        return self._receipts.setdefault(record.id, asyncio.get_running_loop().create_future())

    def now_and_then(self) -> None:
        if self._state.islands.is_time_to_draw() and not self._drawing:
            self._drawing = True
            self._ctx.spawn(self._draw_a_better_one())

    async def refill(self) -> None:
        """For a peer whose state is lost."""
        islands = self._state.islands
        peers = self._ctx.members.others(REFILL_PEERS)
        for peer in peers:
            if islands.has_room_for_migrants():
                await self._draw(peer, Draw(0, 2 * islands.population // len(peers) + 1))

    async def run(self) -> None:
        outbox = self._outbox
        for record in self._state.islands.records.values():
            if (origin := record.open().origin) is None or origin.peer == self._ctx.me:
                outbox.watch(record, self._writer.nearest(record.id))
        while True:
            if outbox.prune():
                self.on_delivered()
            if outbox and self._writer.has_enough_peers():
                unsent = [record for id, record in outbox.records.items() if id not in self._window]
                unsent.sort(key=lambda record: (record.id in outbox.submitted, outbox.rank(record)), reverse=True)
                for record in unsent:
                    if record.id not in self._receipts and not self._window.has_room(len(record.body)):
                        break
                    self._window.enter(record.id, len(record.body))
                    self._ctx.spawn(self._deliver(record))
            await outbox.posted.wait(self._ctx.tick_in(RETRY_S) if outbox else 3600)

    async def _deliver(self, record: Record) -> None:
        outbox, id, began = self._outbox, record.id, now()
        submitted = id in outbox.submitted
        if not (holders := await self._writer.write(record, submitted)):
            await asyncio.sleep(RETRY_S)
        # Slow disks must not pass for a full link. This peer's own stands for the holders'.
        self._window.leave(id, now() - began - 2 * self._ctx.store.write_s)
        outbox.posted.set()
        if not holders:
            return
        self._ctx.log("archived" if submitted else "replicated", id=id.hex(), fitness=record.fitness, holders=holders)
        entry = Entry(*outbox.rank(record), charge(len(record.body)), submitted, tuple(holders))
        nominated = self._leaderboard.nominate(entry)
        if outbox.records.get(id) is record and submitted == (id in outbox.submitted):
            outbox.remove(id)
            outbox.watch(record, holders)
            self.on_delivered()
            if receipt := self._receipts.pop(id, None):
                await nominated  # so that the client's next `top` shows it
                resolve(receipt, holders)

    def _take_in(self, record: Record) -> None:
        if self.takes_migrants:
            self._state.islands.add_migrant(record)

    async def draw_one(self) -> None:
        for peer in self._ctx.members.others(1):
            await self._draw(peer, Draw(self._ctx.rng.randrange(DRAW_AMONG), 1))

    async def _draw_a_better_one(self) -> None:
        islands = self._state.islands
        for peer in self._ctx.members.others(1):
            await self._draw(peer, request := Draw(0, 1, islands.best_score))
            if islands.best_score > request.above:
                islands.draw_again_soon()
        self._drawing = False

    async def _draw(self, peer: int, request: Draw) -> None:
        for record in await self._ctx.rpc.call(peer, request, transfer_timeout_s(DRAW_BYTES)) or ():
            if record.is_intact():
                self._take_in(record)

    async def _on_draw(self, request: Draw, sender: int) -> list[Record]:
        labels = self._archive.top(request.skip + request.count)[request.skip :]
        ids = [label.id for label in labels if label.score > request.above]
        return await self._archive.get(self._archive.first_that_fit(ids, DRAW_BYTES)) if ids else []
