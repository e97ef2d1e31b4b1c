"""One peer, from its start to its end. It is a single node, unless a fault of its disk or a new id begins another."""

import asyncio
from collections.abc import Callable, Sequence
from sqlite3 import Connection

from evoring.model.errors import Unsure
from evoring.model.search import Run
from evoring.peer.consensus.handover import Handover
from evoring.peer.lifecycle import Lifecycle
from evoring.peer.membership.config import Phase
from evoring.peer.node import Node
from evoring.peer.ports import DiskDamaged, DiskError, PeerStopped, Ports, Replaced
from evoring.peer.replication.courier import Courier
from evoring.peer.replication.hand_over import HANDED_OVER
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.storage.salvage import salvage
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import now, within

REBUILD_RETRY_S = 5.0
HURRIED_RETRY_S = 0.5  # with notice
LAST_TRY_S = 3.0
SLOW_LAST_TRY_S = 8.0  # for a disk that has not failed


class Unsaved(PeerStopped, Unsure):
    """The peer was told to exit while no disk would take its results. Starting it again is right."""


class _NodeStopped(Exception):
    """Ends a node's task group, and with it every task."""


class Peer:
    def __init__(
        self,
        run: Run,
        id: int | None,
        ports: Ports,
        join: Sequence[str],
        rescue: Callable[[Connection, Connection], None] | None = None,
    ) -> None:
        """`rescue` fills a new database from a damaged one, if that takes more than `salvage`."""
        self._rescue = rescue
        self.finished = asyncio.Event()
        self.has_left = False
        self.handed: Handover | None = None  # by the process before, if the disk is as that left it
        self.node = Node(run, ANYONE if id is None else id, ports, join)
        self._ports = ports
        self._join = join
        self._leave_until = 0.0
        self._shut_down = asyncio.Event()

    def pause(self) -> None:
        """Begin no further evaluation. Those that have begun may still end, before `shut_down`."""
        self.node.breeder.pause()
        self.node.replicator.commit()

    def shut_down(self, leave_within_s: float = 0.0) -> None:
        """Given the time, and a ring to stay behind, the peer first hands everything over and leaves the ring."""
        self._leave_until = now() + leave_within_s if leave_within_s else 0.0
        self._shut_down.set()

    async def run(self) -> None:
        """Returns after `shut_down`, or when it has left the ring. Raises PeerStopped."""
        try:
            await self._run_nodes()
        except Replaced as replaced:
            raise Replaced(f"{replaced}. {await self._hand_over_to(replaced.successor)}", replaced.successor) from None

    def handover(self) -> Handover | None:
        """Once `run` has returned."""
        node = self.node
        return None if self.has_left else Handover.of(node.ctx, node.register, node.gossip)

    @property
    def _has_time(self) -> bool:
        return not self._shut_down.is_set() or now() < self._leave_until

    async def _hand_over_to(self, successor: str) -> str:
        """Says how that went."""
        node = self.node
        node.ctx.log("replaced", by=successor)
        courier = Courier(node, successor, self._ports)
        self._ports.evaluator.withdraw()
        node.is_replaced, node.evolving = True, False
        if not (left := await courier.hand_over(self._shut_down)):
            return HANDED_OVER
        return (
            f"This one could not hand over {', or '.join(left)}. Keep its folder, which may have the only copy: a peer "
            "that is started on it, while the ring and the other process are up, hands over the rest and exits."
        )

    async def _run_nodes(self) -> None:
        rebuilt = has_lost_results = False
        admitted = None
        goes_on = self._has_time
        while goes_on:
            ctx, lifecycle = self.node.ctx, Lifecycle(self.node, admitted, rebuilt)  # which lets go of the last node
            lifecycle.handed, self.handed = self.handed, None
            await self._run_node(lifecycle)
            admitted = lifecycle.next
            has_reported = self.node.restart.reporter.latest is not None
            has_lost_results = self.node.replicator.has_unsaved_results or (has_lost_results and not has_reported)
            has_lost_results |= self.node.breeder.weights.has_refused_results
            self.has_left = lifecycle.is_over.is_set() and admitted is None
            may_go_on = not self.has_left and not lifecycle.stays_a_member
            if may_go_on and self._has_time:
                addresses = [*ctx.rpc.turned_away_by, *(row.address for row in ctx.members.table())]
                id = admitted.id if admitted else ctx.me
                self._ports.evaluator.withdraw(self.node.state.submitted)  # nobody would take their results
                memory = self.node.register.memory() if admitted is None else None
                forked_at = self.node.register.forked_at
                self.node = Node(ctx.run_file, id, self._ports, [*self._join, *addresses[:16]])
                self.node.register.remembered, self.node.register.forked_at = memory, forked_at
                if admitted and admitted.config.phase != Phase.FINISHED:
                    self.finished.clear()
                self.node.restart.evidence.lacks_results = has_lost_results
                self._ports.evaluator.withdraw()
                if ctx.store.damaged.is_set():
                    await self._rebuild()
                rebuilt = ctx.store.damaged.is_set() or (rebuilt and admitted is not None and not admitted.is_new)
            goes_on = may_go_on and self._has_time
            if may_go_on and not goes_on and self._leave_until and (admitted or not ctx.config.is_former(ctx.me)):
                lifecycle.note_not_left("it was given a new id too late" if admitted else "it could not read its disk")
            if self._shut_down.is_set() and not goes_on and has_lost_results:
                silent = (
                    "its database was found damaged" if rebuilt and not has_reported else "its disk does not respond"
                )
                message = (
                    f"peer {ctx.me} could not save its latest results, on its own disk or on another peer's, and they "
                    f"are lost: {ctx.store.trouble or silent}"
                )
                ctx.log("unsaved", message=message)
                raise Unsaved(message)

    async def _run_node(self, lifecycle: Lifecycle) -> None:
        node, ctx = self.node, self.node.ctx
        stopped: list[BaseException] = []
        try:
            async with ctx.tasks:
                try:
                    ctx.spawn(lifecycle.start(self.finished))
                    await self._until_the_end(node, lifecycle)
                finally:
                    node.serving = False
                    ctx.rpc.close()
                raise _NodeStopped
        except* (_NodeStopped, Unreadable):
            pass
        except* PeerStopped as group:
            stopped += group.exceptions
        if stopped:
            raise stopped[0]

    async def _until_the_end(self, node: Node, lifecycle: Lifecycle) -> None:
        ctx = node.ctx
        endings = (self._shut_down, ctx.store.damaged, node.detector.duplicate_found, lifecycle.is_over)
        await asyncio.wait([ctx.spawn(event.wait()) for event in endings], return_when=asyncio.FIRST_COMPLETED)
        if ctx.store.damaged.is_set():
            return
        if self._leave_until and not lifecycle.is_over.is_set() and not node.detector.duplicate:
            await lifecycle.leave(self._leave_until)
            lifecycle.stays_a_member = not lifecycle.is_over.is_set()
        await lifecycle.wind_down()
        await node.records.wind_down()
        replicator = node.replicator
        node.breeder.takes_results = False  # or a wide peer would never have saved them all
        replicator.commit()
        last_try_s = LAST_TRY_S if ctx.store.trouble else SLOW_LAST_TRY_S
        await within(last_try_s, replicator.until(lambda: not replicator.has_unsaved_results))
        if (duplicate := node.detector.duplicate) is not None and node.detector.is_another_peer(duplicate):
            lifecycle.give_way()
        elif duplicate is not None:
            message = f"a newer process runs as peer {ctx.me} at {duplicate.address}, so this one exits"
            raise Replaced(message, duplicate.address)

    async def _rebuild(self) -> None:
        store = self.node.ctx.store
        store.trouble = "the database is damaged, and is being rebuilt"
        while self._has_time:
            try:
                await self._ports.disk.rebuild(self._rescue or salvage)
            except (DiskError, DiskDamaged) as error:
                if store.trouble != (trouble := f"the database is damaged, and cannot be rebuilt yet: {error}"):
                    self._ports.log("disk_error", error=trouble)
                store.trouble = trouble
                await within(REBUILD_RETRY_S, self._shut_down.wait())
                await asyncio.sleep(max(0.0, min(self._leave_until - now(), HURRIED_RETRY_S)))
            else:
                self._ports.log("disk_rebuilt")
                store.trouble = None
                return
