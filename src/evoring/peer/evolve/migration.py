"""Moves good candidates between peers.

A result that clears the bar waits in the outbox, which is island state, until it is acknowledged as archived. Its
owner takes it into an island. That reaches one island in thousands, so each peer also draws from the archive
now and then.
"""

import asyncio
import heapq
import math
from collections.abc import Callable

from evoring.model.record import Record
from evoring.peer.archive.bar import Bar
from evoring.peer.archive.shelf import Shelf
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.evolve.state import State
from evoring.peer.evolve.window import Window
from evoring.peer.quorum.register import Register
from evoring.peer.ring.rpc import Request, transfer_timeout_s
from evoring.peer.waiting import Bell, now, resolve

DEFERRED = 64
RETRY_S = 0.5
DRAW_BYTES = 2_000_000
DRAW_AMONG = 3
REFILL_PEERS = 64


class Draw(Request[list[Record]], frozen=True):
    """Asks for entries of the receiver's shelf, from its best downwards after skipping some."""

    traffic = "archive"
    skip: int
    count: int


class Migration:
    def __init__(self, ctx: Context, state: State, bar: Bar, shelf: Shelf, writer: Writer, register: Register) -> None:
        self.on_delivered: Callable[[], None] = lambda: None
        self.takes_migrants = False
        self._ctx = ctx
        self._state = state
        self._bar = bar
        self._shelf = shelf
        self._writer = writer
        self._register = register
        self._window = Window()
        self._receipts: dict[bytes, asyncio.Future[list[int]]] = {}
        self._own_best = -math.inf
        self._deferred: list[Record] = []
        self._drawing = False
        self._bell = Bell()
        writer.on_migrant = self._take_in
        ctx.rpc.serve(Draw, self._on_draw)

    def consider(self, record: Record) -> None:
        score, best = self._score(record), self._register.facts.best
        if self._bar.admits(score, max(best.score, self._own_best) if best else None):
            self._own_best = max(self._own_best, score)
            self.send(record)
        elif self._bar.score is None:
            self._deferred = heapq.nlargest(DEFERRED, [*self._deferred, record], key=self._score)

    def send_deferred(self) -> None:
        """Results beyond this peer's share get a second look: when there is a bar, or when the run ends without."""
        deferred, self._deferred, bar = self._deferred, [], self._bar.score
        for record in deferred:
            if bar is None or self._score(record) > bar:
                self.send(record)

    def send(self, record: Record, must_stay: bool = False) -> None:
        self._state.post(record, must_stay)
        self._bell.ring()

    def send_with_receipt(self, record: Record) -> asyncio.Future[list[int]]:
        """Send it whatever its rank. Ends, with the holders, when it is acknowledged."""
        self.send(record, must_stay=True)
        return self._receipts.setdefault(record.id, asyncio.get_running_loop().create_future())

    def now_and_then(self) -> None:
        settings, evaluations = self._ctx.run.islands, self._state.evaluations
        if settings.exchange_every and evaluations % settings.exchange_every == 0:
            self._state.islands.exchange()
        if settings.draw_every and evaluations % settings.draw_every == 0 and not self._drawing:
            self._drawing = True
            self._ctx.spawn(self.draw_one())

    async def refill(self) -> None:
        """For a peer whose state is lost."""
        islands = self._state.islands
        peers = self._ctx.members.others(REFILL_PEERS)
        for peer in peers:
            if islands.has_room_for_migrants():
                await self._draw(peer, Draw(0, 2 * len(islands.slots) // len(peers) + 1))

    async def run(self) -> None:
        while True:
            if self._bar.score is not None:
                self.send_deferred()
            if self._state.outbox and self._writer.has_enough_peers():
                unsent = [record for id, record in self._state.outbox.items() if id not in self._window]
                unsent.sort(key=lambda record: (record.id not in self._receipts, -self._score(record)))
                for record in unsent:
                    if record.id not in self._receipts and not self._window.has_room(len(record.body)):
                        break
                    self._window.enter(record.id, len(record.body))
                    self._ctx.spawn(self._deliver(record))
            self._receipts = {id: receipt for id, receipt in self._receipts.items() if id in self._state.outbox}
            await self._bell.wait(self._ctx.beat_in(RETRY_S if self._state.outbox else 4 * RETRY_S))

    async def _deliver(self, record: Record) -> None:
        began = now()
        if holders := await self._writer.archive(record, urgent=record.id in self._receipts):
            self._ctx.log("archived", id=record.id.hex(), fitness=record.fitness, holders=holders)
            if self._state.outbox.get(record.id) is record:
                del self._state.outbox[record.id]
                if record.id in self._receipts:
                    resolve(self._receipts.pop(record.id), holders)
            self.on_delivered()
        else:
            await asyncio.sleep(RETRY_S)
        # Slow disks must not pass for a full link. This peer's own stands for the holders'.
        self._window.leave(record.id, now() - began - 2 * self._ctx.store.write_s)
        self._bell.ring()

    def _score(self, record: Record) -> float:
        return record.fitness * self._ctx.sign

    def _take_in(self, record: Record) -> None:
        if self.takes_migrants:
            self._state.islands.add_migrant(record)

    async def draw_one(self) -> None:
        for peer in self._ctx.members.others(1):
            await self._draw(peer, Draw(self._ctx.rng.randrange(DRAW_AMONG), 1))
        self._drawing = False

    async def _draw(self, peer: int, request: Draw) -> None:
        for record in await self._ctx.rpc.call(peer, request, transfer_timeout_s(DRAW_BYTES)) or ():
            if record.is_intact():
                self._take_in(record)

    async def _on_draw(self, request: Draw, sender: int) -> list[Record]:
        ids = [id for _, id in self._shelf.top(request.skip + request.count)[request.skip :]]
        return await self._shelf.get(self._shelf.first_that_fit(ids, DRAW_BYTES))
