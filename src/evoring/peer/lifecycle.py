"""Takes the parts of one node through a start, its time as a member, and a shutdown."""

import asyncio
import contextlib
from collections.abc import Callable

from evoring.model.errors import Unsure
from evoring.peer import history
from evoring.peer.archive.best_copy import keep_the_best
from evoring.peer.change.lobby import Admitted, Apply, Found
from evoring.peer.change.tenure import End
from evoring.peer.node import Node
from evoring.peer.quorum import stored
from evoring.peer.quorum.agreement import Agreement, Proposal
from evoring.peer.quorum.run_state import RunState
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import AutoResetEvent, now, within

IDENTITY = "identity"
JOIN_S = 1.0
RUN_STATE_S = 0.5
ANSWERS_S = 0.05
DRAIN_S = 1.0
FLUSH_S = 3.0
HISTORY_S = 60.0


class Lifecycle:
    def __init__(self, node: Node, admitted: Admitted | None, disk_was_damaged: bool) -> None:
        self.is_over = asyncio.Event()  # it has left the ring, or has another id
        self.next: Admitted | None = None
        self._node = node
        self._ctx = node.ctx
        self._admitted = admitted
        self._disk_was_damaged = disk_was_damaged

    @property
    def _is_newcomer(self) -> bool:
        member = self._ctx.config.by_id.get(self._ctx.me)
        return member is not None and member.nonce == (self._admitted.nonce if self._admitted else self._ctx.session)

    async def start(self, finished: asyncio.Event) -> None:
        """Nothing is answered before the disk has been read, so an answer of "I hold nothing" is true."""
        node, ctx = self._node, self._ctx
        if not await self._load():
            return
        ctx.rpc.open(node.detector.hung_up, only=(Apply, Found) if ctx.me == ANYONE else None)
        node.loaded = node.serving = True
        ctx.spawn(node.register.run())
        ctx.spawn(self._belong())
        if ctx.me == ANYONE:
            return
        for work in (node.detector.run(), node.gossip.run(), node.recovery.run(), self._search(finished)):
            ctx.spawn(work)
        await within(JOIN_S, node.detector.joined.wait())
        await self._until(lambda: bool(ctx.config.members))
        for part in (node.repair, node.replica, node.token, node.promoter, node.admission):
            ctx.spawn(part.run())
        for work in (
            node.archive.scrub(),
            node.lookup.mend(),
            keep_the_best(ctx, node.register, node.lookup, node.archive),
        ):
            ctx.spawn(work)
        await self._until(lambda: ctx.config.is_started)
        await node.claims.run()

    async def leave(self, within_s: float) -> None:
        """For a process that has been told to exit. It stays a member unless it can hand everything over in time."""

        async def leave() -> None:
            if await self._node.tenure.begin_leaving():
                await self.is_over.wait()

        if self._node.evolving:
            self._node.evaluates_until = now() + within_s / 3
            await within(within_s, leave())

    async def wind_down(self) -> None:
        """Save everything, here and on the holders. An evaluation that takes long is left to the next node."""
        node = self._node
        node.register.exiting = True
        if node.evolving:
            await within(DRAIN_S, self._finish_evaluating())
            await within(FLUSH_S, node.replicator.flush())
        if node.serving and self._ctx.me != ANYONE:
            saves = node.register.sync(), node.progress_reporter.close(), node.claims.save(), node.failures.save()
            await within(DRAIN_S, asyncio.gather(*saves, node.gossip.save()))

    async def _finish_evaluating(self) -> None:
        self._node.breeder.pause()
        while self._node.breeder.is_evaluating or self._node.outbox:
            await asyncio.sleep(0.05)

    async def _load(self) -> bool:
        """False if the disk knows this peer by another id."""
        node, ctx, admitted = self._node, self._ctx, self._admitted
        await until_readable(ctx.store.open)
        id = await until_readable(lambda: ctx.store.get(IDENTITY, int))
        if admitted is None and id is not None and id != ctx.me:
            self._go_on_as(Admitted(id, RunState(), ctx.config, nonce=-1))
            return False
        await until_readable(node.register.load)
        if admitted:
            node.register.merge(admitted.run_state, admitted.config)
        if ctx.me != ANYONE:
            await until_readable(lambda: node.detector.load(self._is_newcomer))
            for part in (node.archive, node.snapshots, node.progress, node.claims, node.failures):
                await until_readable(part.load)
            ctx.log("boot", life=ctx.session, boot=ctx.members.mine.incarnation, peer=ctx.me)
        else:
            ctx.log("applying", life=ctx.session)
        if node.snapshots.manifests and not ctx.config.epoch and ctx.me in ctx.config.by_id:
            self._recall_the_start()
        return True

    def _recall_the_start(self) -> None:
        """Damage has taken the config, but islands show that the run had begun. Perhaps no other disk does."""

        async def complete() -> None:
            while not self._ctx.config.is_started:
                with contextlib.suppress(Unsure):
                    await self._node.admission.complete()
                await asyncio.sleep(RUN_STATE_S)

        proposal = Proposal((0, 1), stored.first_running(self._ctx.run.peers))
        self._node.register.merge(RunState(Agreement(promised=proposal.number, accepted=proposal)))
        self._ctx.spawn(complete())

    async def _belong(self) -> None:
        node, ctx = self._node, self._ctx
        if ctx.me in ctx.config.by_id:  # then it nearly always hears of the start without asking
            await within(JOIN_S, self._until(lambda: ctx.config.epoch > 0))
        if ctx.me == ANYONE or not ctx.config.is_former(ctx.me):
            admitted = await node.lobby.apply()
            if admitted.id != ctx.me:
                await node.register.sync()
                await asyncio.sleep(ANSWERS_S)
                return self._go_on_as(admitted)
        if ctx.me in ctx.config.by_id and ctx.config.by_id[ctx.me].nonce:
            ctx.spawn(self._remember_the_id())
        if await node.tenure.run() == End.LEFT:
            ctx.log("left", epoch=ctx.config.epoch)
            try:
                await node.tenure.note_left()
                return await within(HISTORY_S, history.hand_over(ctx))
            finally:  # it has left, even if it is told to exit meanwhile
                self.is_over.set()
        ctx.log("removed", epoch=ctx.config.epoch)
        return self._go_on_as(await node.lobby.apply())

    async def _remember_the_id(self) -> None:
        while not await self._ctx.store.put(IDENTITY, self._ctx.me):
            await asyncio.sleep(FLUSH_S)

    def _go_on_as(self, admitted: Admitted) -> None:
        self.next = admitted
        self.is_over.set()

    async def _search(self, finished: asyncio.Event) -> None:
        node, ctx, reporter = self._node, self._ctx, self._node.restart.reporter

        def is_running() -> bool:
            return ctx.config.is_started and ctx.me in ctx.config.by_id

        await self._until(lambda: node.recovery.saw_waiting or is_running())
        if is_first_start := node.recovery.saw_waiting or self._is_newcomer:
            reporter.report_first_start(self._disk_was_damaged)
        await self._until(is_running)
        if self._is_newcomer:
            ctx.log("joined", peer=ctx.me, epoch=ctx.config.epoch)
        ctx.log("started")
        node.progress.set_running(not node.register.finished)
        ctx.spawn(node.termination.follow_the_phase(finished))
        if not is_first_start:
            await node.restart.restore(self._disk_was_damaged)
            ctx.spawn(node.restart.keep_asking())
            await within(
                RUN_STATE_S, node.recovery.has_caught_up.wait()
            )  # an old disk may not know that this peer is done
        node.evolving = True
        if reporter.latest and reporter.latest.outcome == "lost":
            ctx.spawn(node.migration.refill())
        for part in (node.replicator, node.migration, node.breeder, node.progress_reporter):
            ctx.spawn(part.run())
        ctx.on_evolving(node)
        await node.termination.run()

    async def _until(self, condition: Callable[[], bool]) -> None:
        """For a condition that a new run state make true."""
        changed, listeners = AutoResetEvent(), self._node.register.listeners
        listeners.append(changed.set)
        while not condition():
            await changed.wait(3600)
        listeners.remove(changed.set)
