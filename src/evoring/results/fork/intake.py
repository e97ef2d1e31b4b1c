"""The one way by which an old run's results enter a node. Nothing else in `fork` knows the node's parts.

They take the paths of the peer's own results, so every promise covers them from then on.
"""

import asyncio
import bisect
import contextlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import Literal

from evoring.model.candidate import ID_BYTES
from evoring.model.elites import order_of
from evoring.model.errors import NotFound, Unsure
from evoring.model.history import size_of
from evoring.model.record import Record
from evoring.peer.archive.budget import LEADERS_SHARE, budget_of
from evoring.peer.archive.store import label_of
from evoring.peer.consensus.owed import Imports
from evoring.peer.consensus.run_state import RunState
from evoring.peer.island_replication.manifest import Waiting
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.node import Node
from evoring.peer.orders import WITHDRAWN, Failed
from evoring.peer.ports import DiskError
from evoring.peer.replication.history import COPIES
from evoring.peer.replication.stock import at_hand
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST, Coverage, Label, Lack, Rank
from evoring.peer.waiting import until
from evoring.peer.winner.contest import Contest
from evoring.results.seal.seal import PaidChild, Seal

LOOK_S = 0.1
RETRY_S = 2.0
OLD_ARCHIVE_SHARE = 2 - LEADERS_SHARE  # with the new leaders, no disk then holds over twice its budget
IMPORTED = 2**32  # as the payer of a child; no peer has that id

Outcome = Literal["known", "added", "failed"]


class Inherit(Request[bool], frozen=True):
    """A member for the heir of an old peer's islands. The answer says that it is saved."""

    traffic = "repair"
    island: int
    record: Record
    is_listable: bool


class HasMember(Request[bool], frozen=True):
    id: bytes


class InheritHistory(Request[bool], frozen=True):
    traffic = "repair"
    name: str
    content: bytes


class Intake:
    def __init__(self, node: Node) -> None:
        self.ctx, self.run, self.log, self.spawn = node.ctx, node.ctx.run, node.ctx.log, node.ctx.spawn
        self.peer = node.ctx.me
        self.slots = node.breeder.slots
        self.scored_here = node.migration.imported
        # The leaders that the present part names, if their scores are kept. Each elite is also there with its packed
        # traits after its id.
        self.expected: set[Rank] = set()
        self.without_weights: set[Rank] = set()  # for these, a worse result of the same id may have come
        self.needs_disk_mb = 0  # while it waits for room
        # By part: how many items are left, and a digest of their order. It is saved with the islands, so a restart
        # from any disk or copy goes on from where that state was saved.
        self.progress = node.state.imports
        # That of the peers whose islands are on this disk, such as this machine's under the id with which it left.
        heads = (each.head for owner in node.snapshots.manifests for each in node.snapshots.of(owner))
        self.earlier_progress = {part for head in heads for part in head.imports.items()}
        self._node = node
        self._jobs: dict[str, bool] = {}  # whether each is at work
        self._reserved_exactly = 0
        self._changed = asyncio.Event()
        self._results_before = self._results()
        self._submitted: dict[bytes, None] = {}
        node.register.listeners += [self._changed.set, self._heed_a_stop, self._hold_the_finish]
        node.outbox.to_import = lambda: () if node.register.puts_imports_off else node.state.old_leaders | self.expected
        node.state.owes_imports = lambda: node.register.owes_imports
        node.state.on_old_leaders = self._on_old_leaders
        node.ctx.rpc.serve(Inherit, self._on_inherit)
        node.ctx.rpc.serve(HasMember, lambda request, _: request.id in node.state.islands)
        node.ctx.rpc.serve(InheritHistory, self._on_inherit_history)

    def begin(self, work: Callable[[], Awaitable[object]], job: str = "import") -> None:
        """The peer is not done, and does not leave, until the work of every job has ended."""

        async def run() -> None:
            await work()
            self.set_importing(False, job)

        self._jobs[job] = self._node.state.is_importing = True
        self.spawn(run())

    def set_importing(self, is_importing: bool, job: str = "import") -> None:
        self._jobs[job] = is_importing
        if self._node.state.is_importing != any(self._jobs.values()):
            self._node.state.is_importing = any(self._jobs.values())
            self._node.termination.look()

    @property
    def can_tell_an_outage(self) -> bool:
        """Whether the evaluator has a result that it could repeat."""
        return self.run.reference.record() is not None or self._results() > self._results_before

    @property
    def awaits_an_evaluation(self) -> bool:
        return self._node.breeder.submitted > 0

    @property
    def members(self) -> PeerSet:
        return self._node.register.unretired

    @property
    def is_open(self) -> bool:
        return self._node.register.owes_imports

    @property
    def is_stopped(self) -> bool:
        return self._node.register.cuts_imports_short

    @property
    def imports(self) -> Imports:
        return self._node.register.run_state.imports

    @property
    def owed(self) -> PeerSet:
        return self.imports.owed(self.ctx.run.fork)

    def note(self, imports: Imports) -> None:
        self._node.register.merge(RunState(imports=imports))

    def restore_the_winner(self, seal: Seal) -> None:
        """Any contest of this ring replaces it. The distribution comes back too; a fork's begins at its best result."""
        if self.run.fork.restores and seal.generation:
            self._node.state.take_generation(seal.generation)
        if self.run.fork.restores and seal.winner:
            made = seal.progress.totals.evaluations
            contest = Contest(nonce=made + seal.repeats, winner=seal.winner, repeats=seal.repeats, evaluations=made)
            self._node.register.merge(RunState(contest=contest))

    def start_the_distribution(self, more_will_come: Callable[[], bool]) -> None:
        """Holds the first generation back while more will come, and then has it begin at the ring's best result."""
        if not (owner := (node := self._node).distribution) or node.state.generation:
            return

        async def start() -> None:
            while not node.state.generation and (more_will_come() or node.state.is_importing):
                await asyncio.sleep(LOOK_S)
            async with contextlib.AsyncExitStack() as held:
                with contextlib.suppress(NotFound, Unsure):  # it then begins at the best of this peer's island
                    if node.breeder.sampler.is_the_hub and not node.state.generation:
                        await node.leader_poll.poll()
                        if best := node.register.run_state.best:
                            record = await node.lookup.fetch_found(best.id, await node.lookup.find(best.id))
                            await held.enter_async_context(at_hand(self.ctx, record))
                            owner.start = record
                owner.awaits_a_start = False
                while owner.start and not node.state.generation:
                    await asyncio.sleep(LOOK_S)
                owner.start = None

        owner.awaits_a_start = True
        self.spawn(start())

    async def until_it_opens_or_ends(self) -> None:
        was_open = self.is_open
        await until(self._node.register.listeners, lambda: self.is_open != was_open)

    async def until_there_is_work(self) -> None:
        """Waits, after the import has ended, until it opens again or an adopted state names old leaders."""
        while not (self.is_open or self._node.state.old_leaders):
            self._changed.clear()
            await self._changed.wait()

    async def make_room(self, seal: Seal, archive_bytes: float) -> None:
        """Makes room for an old archive of this size.

        That archive was acknowledged, so no part of it may be left out. A fork waits for an operator to allow the room.
        A restored run keeps what it had, as a ring does that has shrunk.
        """
        ctx, index = self.ctx, self._node.index

        def budgets() -> float:
            return archive_bytes / len(ctx.config.spans) / budget_of(ctx).segment_bytes

        if self.run.fork.restores:
            index.coverage = index.coverage.merge(
                Coverage(most_segments=max(len(seal.members), seal.board.most_segments))
            )
        elif budgets() > OLD_ARCHIVE_SHARE:
            self.needs_disk_mb = needs_mb = math.ceil(2 * budgets() * ctx.run.archive.disk_mb)  # as much for the new
            self.log("import_waits", error=f"the old archive needs `evoring configure archive.disk_mb={needs_mb}`")
            await until(self._node.register.listeners, lambda: budgets() <= OLD_ARCHIVE_SHARE)
            self.needs_disk_mb = 0

    def doubt_up_to(self, rank: Rank, lacks_elites: Lack = False) -> None:
        """No list is exact from there down."""
        index = self._node.index
        index.coverage = index.coverage.merge(Coverage(gap=rank, lacks_elites=lacks_elites))
        index.save_soon()

    def remember_the_absent(self) -> set[Rank]:
        """The old leaders that the index lacks. They are saved with the islands, as their part is not read again."""
        node = self._node
        least = max(node.index.coverage.gap, (node.register.run_state.floor.score, b"\xff" * ID_BYTES))
        named, self.expected = node.state.old_leaders | self.expected, set()

        def is_absent(score: float, name: bytes) -> bool:
            if traits := name[ID_BYTES:]:
                label = Label(score, name[:ID_BYTES], 0, Retention.LEADER, traits)
                return node.index.coverage.lacks_elites is not True and node.index.lacks_the_elite(label)
            held = node.index.get(name)
            return (score, name) > least and (
                not held or (held.score < score and (score, name) in self.without_weights)
            )

        node.state.old_leaders = {rank for rank in named if is_absent(*rank)}
        return node.state.old_leaders

    async def doubt_the_absent(self) -> None:
        """Ends the exact ranks at the best old leader that no part has brought.

        Once all is imported, such a leader must have been lost with all its holders.
        """
        node, ended = self._node, self.ctx.ring_time()
        while (absent := self.remember_the_absent()) and not self.is_open:
            outcome, best = node.leader_poll.outcome, max(absent)
            is_elite = len(best[1]) > ID_BYTES
            is_passed = outcome.has_all_elites if is_elite else outcome.unsure < best
            if outcome.began > ended and (is_passed or outcome.missing):  # so it is not on its way
                self.log("import_lacks", leaders=len(absent), best=best[1][:ID_BYTES].hex())
                self.doubt_up_to(LOWEST if is_elite else best, is_elite)
                await node.leader_poll.poll()
            await asyncio.sleep(LOOK_S)
            await self.await_a_turn()

    def note_known(self, ids: Iterable[bytes]) -> None:
        """Marks ids as evaluated, so that this peer grants no claim for them."""
        self._node.claims.known.add(b"".join(ids))

    def reserve(self, evaluations: int) -> None:
        """Keeps that much of the budget from the search, for calls of `evaluate` with `reserved`."""
        self._node.state.reserved += evaluations

    def reserve_exactly(self, evaluations: int) -> None:
        """Beside what `reserve` keeps."""
        if self._reserved_exactly != evaluations:
            self.reserve(evaluations - self._reserved_exactly)
            self._reserved_exactly = evaluations
            self._node.termination.look()

    async def evaluate(
        self, id: bytes, structure: bytes, old: tuple[Record, ...] = (), *, reserved: bool = False
    ) -> Record | Failed:
        """`old` is an earlier result to score again, and its parents."""
        while True:
            await self.await_a_turn()
            self.reserve(-reserved)  # the submit counts in its place
            self._submitted[id] = None
            result = await self._node.breeder.submit(id, structure, old)
            self._submitted.pop(id, None)
            if not isinstance(result, Failed):
                return await self._node.records.verdict(result)
            if result.began and result.error != WITHDRAWN:
                return result
            self.reserve(reserved)
            await asyncio.sleep(RETRY_S)

    async def add(
        self,
        old: Record,
        homes: Sequence[tuple[int | None, int]],
        archived: bool,
        rescore: Callable[[], Awaitable[Record | None]] | None,
    ) -> Outcome:
        """Adds an old result to this node, with its old score unless there is a `rescore`.

        A saved outbox forgets which results are for the archive, so such a result is added only once it is archived.
        Each of its `homes` is an old peer (None: this one) and an island.
        """
        node, record = self._node, old
        await self.await_a_turn()
        found, twin = await node.lookup.find_nearby(old.id) if not homes or rescore else None, None
        if found and rescore and _has_weights(old):
            twin = self._if_scored_again(old, await node.lookup.fetch(old.id, found.holders))
            found = found if twin else None
        is_as_good = found and (rescore or found.summary.order(self.ctx.sign) >= order_of(old, self.ctx.sign))
        if old.traits and not rescore and (label := label_of(old, self.ctx.sign)).traits:
            is_as_good = is_as_good and not node.index.lacks_the_elite(label)  # it may be due as a repeat
        if found and is_as_good and not homes and (found.archived or not archived):
            return "known"
        if rescore:  # another peer may have scored it, or this one before a crash
            scored = self._if_scored_again(old, self._held(old.id)) or twin
            scored = scored or (found and await node.lookup.fetch(old.id, found.holders)) or await rescore()
            if scored is None:
                return "failed"
            record = await node.records.verdict(scored)
        async with at_hand(self.ctx, record):
            return await self._place(record, homes, archived, is_late=rescore is None)

    async def add_migrant(self, old: Record, homes: Sequence[tuple[int | None, int]]) -> Outcome:
        """One that is only for breeding."""
        await self.await_a_turn()
        async with at_hand(self.ctx, old):
            await self._send_home(old, homes, is_listable=False)
        return "added"

    def add_paid_child(self, paid: PaidChild, parents: tuple[Record, ...], is_shared: bool) -> None:
        """It waits like an adopted child, so its cost is not counted again. Others may add one that `is_shared`."""
        waiting = Waiting(0, paid.id, paid.structure, (), paid.island, receipt=paid.receipt)
        self._node.state.adopt_paid(waiting, parents, payer=IMPORTED, is_current=not is_shared)

    @contextlib.asynccontextmanager
    async def with_bundles(
        self, records: Sequence[Record], folders: Sequence[str]
    ) -> AsyncIterator[tuple[Record, ...]]:
        """Yields the records whose bundles, if any, could be copied from the old run's folders.

        The bundles are kept until the block ends. Raises Unsure.
        """
        bundles, found = self.ctx.bundles, []
        with bundles.holding([record.bundle for record in records]):
            for record in records:
                try:
                    if not record.bundle or await bundles.port.take(record.bundle, folders):
                        found.append(record)
                except DiskError as error:
                    raise Unsure(f"cannot copy the weights of {record.id.hex()}: {error}") from None
            yield tuple(found)

    async def _send_home(self, record: Record, homes: Sequence[tuple[int | None, int]], is_listable: bool) -> None:
        for owner, island in homes:
            if not await self._pass_on(self._heir(owner), Inherit(island, record, is_listable), record.size):
                self._node.state.islands.inherit(island, record, is_listable)

    async def _place(
        self, record: Record, homes: Sequence[tuple[int | None, int]], archived: bool, is_late: bool
    ) -> Outcome:
        node = self._node
        await self._send_home(record, homes, is_listable=True)
        if not homes and not record.is_repeat:
            node.state.islands.inherit(None, record)
        if archived and not record.violation:
            await asyncio.shield(node.migration.send_with_receipt(record))
            return "added"
        node.outbox.post(record, late=is_late)  # a new score has its usual time to get its copies
        while (not homes or node.outbox.rank(record) in self.expected) and record.id in node.outbox.records:
            await asyncio.sleep(LOOK_S)
        return "added"

    async def save(self) -> None:
        self._node.replicator.changed()
        await self._node.replicator.flush()

    async def heir_has(self, owner: int, id: bytes) -> bool:
        if (heir := self._heir(owner)) == self.peer:
            return id in self._node.state.islands
        return await self._pass_on(heir, HasMember(id), 0)

    async def add_history(self, name: str, content: bytes) -> None:
        """Gives a file all its copies, at its holders or else at any peers. Raises Unsure."""
        await self.await_a_turn()
        staying = self.ctx.config.staying
        lacking = min(COPIES, len(staying))
        for peer in dict.fromkeys([*self._node.history.holders(name), self.peer, *staying]):
            if peer != self.peer:
                lacking -= await self._pass_on(peer, InheritHistory(name, content), len(content))
            else:
                with contextlib.suppress(Unsure):
                    lacking -= await self.ctx.history.keep(name, 0, content) > 0
            if lacking <= 0 or not size_of(name, content):
                return
        raise Unsure(f"too few peers can store {name} of the history")

    def _heir(self, owner: int | None) -> int:
        """Each old peer's islands stay together, on the peer that has the same place among the new members."""
        if owner is None or not (new := list(self.ctx.config.staying)):
            return self.peer
        place = bisect.bisect_left(old := list(peerset.unpack(self.imports.members[1])), owner)
        return new[(place if place < len(old) else owner) % len(new)]

    async def _pass_on(self, peer: int, request: Request[bool], size_bytes: int) -> bool:
        if peer == self.peer or not self.ctx.members.is_alive(peer):
            return False
        return bool(await self.ctx.rpc.call(peer, request, transfer_timeout_s(size_bytes), tries=2))

    async def _on_inherit_history(self, request: InheritHistory, sender: int) -> bool:
        is_staying = self.ctx.members.stays(self.peer) and not self._node.register.exiting
        return is_staying and await self.ctx.history.keep(request.name, 0, request.content) > 0

    async def _on_inherit(self, request: Inherit, sender: int) -> bool:
        node = self._node
        if node.register.exiting or not (node.ctx.members.stays(node.ctx.me) and request.record.is_intact()):
            return False
        try:
            async with at_hand(self.ctx, request.record):
                node.state.islands.inherit(request.island, request.record, request.is_listable)
        except Unsure:
            return False
        node.replicator.changed()
        return await asyncio.shield(node.replicator.commit())

    def _results(self) -> int:
        state = self._node.state
        return state.evaluations - state.failures - state.infeasible

    def _if_scored_again(self, old: Record, new: Record | None) -> Record | None:
        """`new`, unless it may be another model of that structure, which this run's search has trained."""
        if not (new and _has_weights(old)):
            return new
        one, other = old.open(), new.open()
        is_retrained = self._node.has_rescore and (one.weights, one.bundle) != (other.weights, other.bundle)
        return None if is_retrained or one.parents != other.parents else new

    def _held(self, id: bytes) -> Record | None:
        state = self._node.state
        members = state.islands.records.values() if id in state.islands else ()
        return next(
            (each for each in members if each.id == id and each.ref in state.islands.listable),
            state.outbox.records.get(id),
        )

    def _hold_the_finish(self) -> None:
        if self._node.state.old_leaders and not self.is_open:
            self._jobs["import"] = self._node.state.is_importing = True

    def _on_old_leaders(self) -> None:
        self._hold_the_finish()
        self._changed.set()

    def _heed_a_stop(self) -> None:
        for id in list(self._submitted) if self._node.register.cuts_imports_short else ():
            self._node.breeder.withdraw_submit(id)

    async def await_a_turn(self) -> None:
        """An operator's stop puts the rest off until the run is continued."""
        register, replicator = self._node.register, self._node.replicator
        while register.puts_imports_off:
            self._changed.clear()
            await self._changed.wait()
        await replicator.until(lambda: replicator.keeps_up)


def _has_weights(record: Record) -> bool:
    return bool(record.bundle or record.open().weights)
