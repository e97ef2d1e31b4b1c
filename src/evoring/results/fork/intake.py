"""The one way by which an old run's results enter a node. Nothing else in `fork` knows the node's parts.

They take the paths of the peer's own results, so every promise covers them from then on.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Literal

from msgspec.structs import replace

from evoring.model.record import Record
from evoring.peer.archive.budget import LEADERS_SHARE, budget_of
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.node import Node
from evoring.peer.ports import WITHDRAWN, Failed
from evoring.peer.quorum.imports import Imports, Reach
from evoring.peer.quorum.run_state import RunState
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.termination.importers import Importers
from evoring.peer.waiting import until

LOOK_S = 0.1
RETRY_S = 2.0
OLD_ARCHIVE_SHARE = 2 - LEADERS_SHARE  # with the new leaders, no disk then holds over twice its budget

Outcome = Literal["known", "added", "failed"]


class Inherit(Request[bool], frozen=True):
    """A member of a copy, for the peer that has imported the same islands. The answer says that it is saved."""

    traffic = "repair"
    island: int
    record: Record


class Intake:
    def __init__(self, node: Node) -> None:
        self.run, self.log, self.spawn = node.ctx.run, node.ctx.log, node.ctx.spawn
        self.peer = node.ctx.me
        self.slots = node.breeder.slots
        # By old folder: how many results are left, and a digest of their order. It is saved with the islands, so a
        # restart from any disk or copy goes on from where that state was saved.
        self.progress = node.state.imports
        # That of the peers whose islands are on this disk, such as this machine's under the id with which it left.
        heads = (each.head for owner in node.snapshots.manifests for each in node.snapshots.of(owner))
        self.earlier_progress = {part for head in heads for part in head.imports.items()}
        self._node = node
        self._changed = asyncio.Event()
        self._results_before = self._results()
        self._submitted: dict[bytes, None] = {}
        node.register.listeners += [self._changed.set, self._heed_a_stop]
        node.ctx.rpc.serve(Inherit, self._on_inherit)

    def begin(self, work: Callable[[], Awaitable[object]]) -> None:
        """The peer is not done, and does not leave, until the work has ended."""

        async def run() -> None:
            await work()
            self.set_importing(False)

        self._node.state.is_importing = True
        self.spawn(run())

    def set_importing(self, is_importing: bool) -> None:
        if self._node.state.is_importing != is_importing:
            self._node.state.is_importing = is_importing
            self._node.termination.look()

    @property
    def can_tell_an_outage(self) -> bool:
        """Whether the evaluator has a result that it could repeat."""
        return self.run.reference.record() is not None or self._results() > self._results_before

    @property
    def ring_size(self) -> int:
        return max(1, len(self._node.ctx.config.members))

    @property
    def is_open(self) -> bool:
        return self._node.register.owes_imports

    @property
    def knows_the_old_members(self) -> bool:
        return bool(self._node.register.run_state.imports.members[1])

    @property
    def owed(self) -> PeerSet:
        return self._node.register.run_state.imports.owed(self._node.ctx.run.fork)

    @property
    def read(self) -> PeerSet:
        return peerset.unpack(self._node.register.run_state.imports.read)

    @property
    def awaited(self) -> Mapping[int, int]:
        return self._node.register.run_state.imports.versions.awaited

    @property
    def read_whole(self) -> PeerSet:
        return self.read - peerset.unpack(self._node.register.run_state.imports.damaged)

    @property
    def copied(self) -> PeerSet:
        return peerset.unpack(self._node.register.run_state.imports.copied)

    @property
    def needed_copies(self) -> list[tuple[int, int]]:
        return self._node.register.run_state.imports.needed_copies(self._node.ctx.run.fork)

    @property
    def scores_differ(self) -> bool:
        return self._node.register.run_state.imports.differs

    @property
    def given_up(self) -> PeerSet:
        return peerset.of(self._node.ctx.run.fork.without)

    def note(self, imports: Imports) -> None:
        self._node.register.merge(RunState(imports=imports))

    def set_reach(self, reach: Reach) -> None:
        self._node.state.reach = reach

    def set_failing(self, is_failing: bool) -> None:
        if (reach := self._node.state.reach) and reach.is_failing != is_failing:
            self.set_reach(replace(reach, is_failing=is_failing))

    def importers(self) -> Importers:
        return self._node.importers()

    async def until_it_opens_or_ends(self) -> None:
        was_open = self.is_open
        await until(self._node.register.listeners, lambda: self.is_open != was_open)

    async def await_room(self, archive_bytes: float) -> None:
        """For an old archive of this size. It was acknowledged, so no part of it may be left out."""
        ctx, state = self._node.ctx, self._node.state

        def budgets() -> float:
            return archive_bytes / len(ctx.config.spans) / budget_of(ctx).segment_bytes

        if budgets() > OLD_ARCHIVE_SHARE and (reach := state.reach):
            needs_mb = math.ceil(2 * budgets() * ctx.run.archive.disk_mb)  # and as much for the new run
            self.log("import_waits", error=f"the old archive needs `evoring configure archive.disk_mb={needs_mb}`")
            state.reach = replace(reach, needs_disk_mb=needs_mb)
            await until(self._node.register.listeners, lambda: budgets() <= OLD_ARCHIVE_SHARE)
            state.reach = reach

    async def catch_up(self) -> bool:
        """With the run state of every live peer. False without a majority."""
        return await self._node.register.read_with_writeback(thorough=True) is not None

    def note_known(self, ids: Iterable[bytes]) -> None:
        """So that no peer is granted them by this one."""
        for id in ids:
            self._node.claims.known.add(id)

    def reserve(self, evaluations: int) -> None:
        """Keeps that much of the budget from the search, for calls of `evaluate` with `reserved`."""
        self._node.state.reserved += evaluations

    async def evaluate(
        self, id: bytes, structure: bytes, old: tuple[Record, ...] = (), *, reserved: bool = False
    ) -> Record | Failed:
        """`old` is an earlier result to score again, and its parents."""
        while True:
            await self._await_a_turn()
            self.reserve(-reserved)  # the submit counts in its place
            self._submitted[id] = None
            result = await self._node.breeder.submit(id, structure, old)
            self._submitted.pop(id, None)
            if not isinstance(result, Failed) or (result.began and result.error != WITHDRAWN):
                return result
            self.reserve(reserved)
            await asyncio.sleep(RETRY_S)

    async def add(
        self,
        old: Record,
        island: int | None,
        archived: bool,
        rescore: Callable[[], Awaitable[Record | None]] | None,
        copy_of: int | None = None,
    ) -> Outcome:
        """Without `rescore` it keeps its old score. A saved outbox forgets which results are for the archive, so such
        a one is added only once it is there."""
        node, record = self._node, old
        await self._await_a_turn()
        found = await node.lookup.find_nearby(old.id) if island is None or rescore else None
        if found and island is None and (found.archived or not archived):
            return "known"
        if rescore:  # another peer may have scored it, or this one before a crash
            scored = self._held(old.id) or (found and await node.lookup.fetch(old.id, found.holders)) or await rescore()
            if scored is None:
                return "failed"
            record = scored
        if island is None or copy_of is None or not await self._pass_on(copy_of, Inherit(island, record)):
            node.state.islands.inherit(island, record)
        if archived:
            await asyncio.shield(node.migration.send_with_receipt(record))
            return "added"
        node.outbox.post(record, late=True)
        while island is None and record.id in node.outbox.records:
            await asyncio.sleep(LOOK_S)
        return "added"

    async def save(self) -> None:
        self._node.replicator.changed()
        await self._node.replicator.flush()

    async def _pass_on(self, owner: int, request: Inherit) -> bool:
        """Here it would displace a member of another old peer's islands."""
        ctx, heir = self._node.ctx, dict(self._node.register.run_state.imports.heirs).get(owner)
        if heir is None or heir == ctx.me or not ctx.members.is_alive(heir):
            return False
        return bool(await ctx.rpc.call(heir, request, transfer_timeout_s(len(request.record.body)), tries=2))

    async def _on_inherit(self, request: Inherit, sender: int) -> bool:
        node = self._node
        if node.register.exiting or not (node.ctx.members.stays(node.ctx.me) and request.record.is_intact()):
            return False
        node.state.islands.inherit(request.island, request.record)
        node.replicator.changed()
        return await asyncio.shield(node.replicator.commit())

    def _results(self) -> int:
        state = self._node.state
        return state.evaluations - state.failures - state.infeasible

    def _held(self, id: bytes) -> Record | None:
        state = self._node.state
        members = state.islands.records.values() if id in state.islands else ()
        return next((record for record in members if record.id == id), state.outbox.records.get(id))

    def _heed_a_stop(self) -> None:
        for id in list(self._submitted) if self._node.register.run_state.stop_asked else ():
            self._node.breeder.withdraw_submit(id)

    async def _await_a_turn(self) -> None:
        """An operator's stop puts the rest off until the run is continued."""
        register, replicator = self._node.register, self._node.replicator
        while register.puts_imports_off:
            self._changed.clear()
            await self._changed.wait()
        await replicator.until(lambda: replicator.keeps_up)
