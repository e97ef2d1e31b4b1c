"""Hands all that a process holds to the ring after another has taken its id, and says whether that worked.

It may hold the only copy of hours of work, if it was cut off. It cannot go on as that id, since calls to the id reach
its successor. So it is a *courier*: it has no id, and takes, votes on and answers nothing. It offers all its sets as
a leaver does, and also shows each island state to its owner, whose word is enough for that state. Nothing counts that
was confirmed before, as the peers that confirmed it may have been replaced too.
"""

import asyncio
import dataclasses

from evoring.peer.archive.index import Index
from evoring.peer.archive.intake import ListSegment
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.archive.writes import Writer
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Manifest
from evoring.peer.island_replication.messages import ISLANDS, GetManifest, Holding
from evoring.peer.island_replication.passing import Copy, PassedOn
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership.gossip import Gossip, SyncTable
from evoring.peer.node import Node
from evoring.peer.ports import Ports
from evoring.peer.replication import hand_over
from evoring.peer.replication.history import HistoryCopies
from evoring.peer.replication.lending import Borrow, Return
from evoring.peer.replication.offers import Offers
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.records import first_that_fit
from evoring.peer.replication.transfer import Blob, Pull, Received, Transfer, Wanted
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import now

LOOK_S = 0.1
ASK_EVERY_S = 1.0
SHOW_S = 2.0
PATIENCE_S = 120.0  # without any progress
HURRIED_S = 3.0  # once it is told to exit


class Courier:
    def __init__(self, node: Node, successor: str, ports: Ports) -> None:
        """`node` has stopped. Its islands are taken from memory, as its disk may lack the latest."""
        ctx = self._ctx = Context(
            node.ctx.run_file, ANYONE, dataclasses.replace(ports, log=lambda _, /, **fields: None)
        )
        ctx.store = node.ctx.store
        self._addresses = [successor, *(row.address for row in node.ctx.members.table() if row.peer != node.ctx.me)]
        self._id = node.ctx.me
        self._latest = node.state.snapshot(()) if node.evolving else None
        scatter = ScatterGather(ctx)
        self._register = Register(ctx, scatter, Gossip(ctx, scatter), lambda: False)
        self._register.merge(node.register.run_state, node.ctx.config)
        self._archive = ArchiveStore(ctx, self._register)
        self._pulls: set[object] = set()  # the distinct ones, which show progress
        offers, self._transfer = Offers(ctx), Transfer(ctx)
        self._transfer.listeners.append(
            lambda pull, by: self._pulls.add((by, pull.set, pull.names[0], pull.offset > 0))
        )
        writer = Writer(ctx, self._archive, Index(ctx, self._register, scatter), self._register, self._transfer)
        self._snapshots = SavedStateStore(ctx)
        self._states: dict[Copy, Manifest] | None = None  # that their owners have not merged
        self._repair = Repair(ctx, self._archive, self._register, writer, offers, self._transfer)
        self._history = HistoryCopies(ctx, lambda: 0, offers, self._transfer)
        self._own = PassedOn(ctx, offers, lambda: self._unmerged(own=True))
        self._others = PassedOn(ctx, offers, lambda: self._unmerged(own=False))
        ctx.rpc.serve(GetManifest, self._on_get_manifest)
        self._transfer.serve(ISLANDS, self._read, lambda _: Priority.FIRST_COPY)

    async def hand_over(self, must_exit: asyncio.Event) -> list[str]:
        """Gives what is still only here, in words."""
        ctx = self._ctx
        try:
            async with ctx.tasks:
                ctx.spawn(self._work())
                await self._wait(must_exit)
                ctx.rpc.close()
                raise _Over
        except* _Over:
            pass
        return self._left() + ["some of its history"] * bool(self._history.left_behind)

    async def _wait(self, must_exit: asyncio.Event) -> None:
        seen, ends = set[object](), now() + PATIENCE_S
        while self._left() and now() < ends:
            progress = len(self._left()), len(self._pulls), self._transfer.uplink.lent_bytes
            if must_exit.is_set():
                ends = min(ends, now() + HURRIED_S)
            elif progress not in seen:
                ends = now() + PATIENCE_S
            seen.add(progress)
            self._history.hurry.set()
            await asyncio.sleep(LOOK_S)

    def _left(self) -> list[str]:
        if self._states is None:
            return ["anything, as its disk cannot be read"]
        holdings: dict[str, hand_over.Holdings] = {
            hand_over.OWN_ISLANDS: self._own,
            hand_over.OTHERS_ISLANDS: self._others,
            hand_over.ENTRIES: self._repair,
            hand_over.HISTORY: self._history,
        }
        return hand_over.hand_over(holdings, self._ctx.config.staying)

    def _unmerged(self, own: bool) -> dict[Copy, Manifest]:
        return {copy: each for copy, each in (self._states or {}).items() if (copy[0] == self._id) == own}

    async def _work(self) -> None:
        ctx = self._ctx
        for part in (self._snapshots, self._archive):
            await until_readable(part.load)
        owners = sorted({self._id, *self._snapshots.manifests})
        self._states = {(owner, each.version): each for owner in owners for each in self._held(owner)}
        ctx.rpc.open_only(GetManifest, ListSegment, Pull, Received, Borrow, Return)
        for keeper in (self._repair, self._history, self._own, self._others):
            ctx.spawn(keeper.run())
        for copy in self._states:
            ctx.spawn(self._show(copy))
        await self._follow_the_ring()

    def _held(self, owner: int) -> list[Manifest]:
        held = self._snapshots.of(owner)
        if owner == self._id and self._latest:
            return [
                self._latest.manifest,
                *(each for each in held if not self._latest.manifest.dominates(each.version)),
            ]
        return held

    async def _follow_the_ring(self) -> None:
        """It believes the ring's table, and tells nobody what it believed while it was cut off."""
        ctx, address = self._ctx, self._addresses[0]
        while True:
            if await self._register.exchange_with(ANYONE, address, tries=2):
                theirs = await ctx.rpc.call(ANYONE, SyncTable(ctx.members.digests), ASK_EVERY_S, 2, address)
                ctx.members.merge(theirs.rows if theirs else ())
            address = ctx.rng.choice([self._addresses[0], ctx.rng.choice(self._addresses)])
            await asyncio.sleep(ASK_EVERY_S)

    async def _show(self, copy: Copy) -> None:
        ctx, (owner, version) = self._ctx, copy
        while not (ctx.members.is_alive(owner) and await ctx.rpc.call(owner, Holding(version), SHOW_S, 4)):
            await asyncio.sleep(ASK_EVERY_S / 2)
        assert self._states is not None
        del self._states[copy]

    def _on_get_manifest(self, request: GetManifest, sender: int) -> list[Manifest]:
        return [each for each in self._held(request.owner) if each.version.session == request.session]

    async def _read(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        """Some members may be only in memory, and others only on the disk."""
        latest = self._latest.records if self._latest and wanted.key == self._id else {}
        if latest.keys() >= set(wanted.names):
            return first_that_fit(wanted.names, latest, room_bytes)
        on_disk = await self._snapshots.read(wanted.key, wanted.names, room_bytes)
        return first_that_fit(wanted.names, latest | {each.ref: each for each in on_disk}, room_bytes)


class _Over(Exception):
    """Ends the courier's task group, and with it every task."""
