"""What a process does whose id another has taken: it gives the ring all that it holds, and says whether that worked.

It may hold the only copy of hours of work, if it was cut off. It cannot go on as that id, since calls to the id reach
its successor. So it is a *courier*: it has no id, and takes, votes on and answers nothing. It offers its entries and
its history as a leaver does. Each island state goes to its owner, or else to the owner's holders. Only their answers
count, and nothing that was confirmed before, as the peers that confirmed it may have been replaced too.
"""

import asyncio
import dataclasses

from evoring.model.record import Record
from evoring.peer.archive.index import Index
from evoring.peer.archive.pull import Pull, WillPull
from evoring.peer.archive.repair import ListSegment, Repair
from evoring.peer.archive.rescue import GetPiece, ListAcknowledged
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.copies.history import HistoryCopies
from evoring.peer.membership.gossip import Gossip, SyncTable
from evoring.peer.node import Node
from evoring.peer.ports import Ports
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.calls import ANYONE, transfer_timeout_s
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.peer.saved.manifest import Manifest
from evoring.peer.saved.replicator import COPIES
from evoring.peer.saved.store import SavedStateStore
from evoring.peer.saved.transfer import (
    PULL_BYTES,
    GetManifest,
    GetRecords,
    Holding,
    Stored,
    WeighRecords,
    Whole,
    first_that_fit,
    serve_records,
)
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import now

LOOK_S = 0.1
ASK_EVERY_S = 1.0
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
        writer = Writer(ctx, self._archive, Index(ctx, self._register), self._register)
        self._repair = Repair(ctx, self._archive, self._register, writer)
        self._snapshots = SavedStateStore(ctx)
        self._history = HistoryCopies(ctx, lambda: 0)
        self._states: list[tuple[int, Manifest]] | None = None  # that are still to go, with their owners
        self._fetched: set[bytes] = set()
        ctx.rpc.serve(GetManifest, self._on_get_manifest)
        serve_records(ctx, self._on_get_records)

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
            progress = len(self._states or ()), len(self._fetched), self._repair.missing_copies(), self._history.lacking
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
        owners = {owner for owner, _ in self._states}
        parts = {
            "its islands and latest results": self._id in owners,
            "its copies of other peers' islands": bool(owners - {self._id}),
            "some archive entries": not self._repair.has_handed_over(),
            "its history": not self._history.has_handed_over(),
        }
        return [part for part, is_left in parts.items() if is_left]

    async def _work(self) -> None:
        ctx = self._ctx
        for part in (self._snapshots, self._archive):
            await until_readable(part.load)
        owners = sorted({self._id, *self._snapshots.manifests})
        self._states = [(owner, each) for owner in owners for each in self._held(owner)]
        ctx.rpc.open_only(
            GetManifest, GetRecords, WeighRecords, ListSegment, Pull, WillPull, ListAcknowledged, GetPiece
        )
        for work in (self._repair.run(), self._history.run(), *(self._deliver(*state) for state in self._states)):
            ctx.spawn(work)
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

    async def _deliver(self, owner: int, manifest: Manifest) -> None:
        rpc, members, timeout_s = self._ctx.rpc, self._ctx.members, transfer_timeout_s(PULL_BYTES)
        stored, refusing = set[int](), set[int]()
        while not (members.is_alive(owner) and await rpc.call(owner, Holding(manifest.version), timeout_s / 4, 4)):
            others = members.successors(owner) if owner in members.config.by_id else members.holders(0)
            for peer in members.with_fallbacks(others, COPIES, refusing):
                if peer not in stored:
                    answer = await rpc.call(peer, Whole(owner, manifest), timeout_s)
                    (stored if answer == Stored.YES else refusing).add(peer)
            enough = min(COPIES, len(members.config.staying) - members.stays(owner))
            if len(stored) >= max(enough, 1):
                break
            await asyncio.sleep(ASK_EVERY_S / 2)
        assert self._states is not None
        self._states.remove((owner, manifest))

    def _on_get_manifest(self, request: GetManifest, sender: int) -> list[Manifest]:
        return [each for each in self._held(request.owner) if each.version.session == request.session]

    async def _on_get_records(self, request: GetRecords, sender: int) -> list[Record]:
        latest = self._latest.records if self._latest and request.owner == self._id else {}
        if latest.keys() >= set(request.refs):
            records = first_that_fit(request.refs, latest)
        else:
            records = await self._snapshots.read(request.owner, request.refs, PULL_BYTES)
        self._fetched.update(record.ref for record in records)
        return records


class _Over(Exception):
    """Ends the courier's task group, and with it every task."""
