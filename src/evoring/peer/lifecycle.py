"""Takes the parts of one boot through a start, its time as a member, and a shutdown."""

import asyncio
import contextlib
from collections.abc import Callable

from evoring.model.errors import Unsure
from evoring.peer.archive.champion import keep_the_best
from evoring.peer.boot import Boot
from evoring.peer.change.lobby import Admitted, Apply, Found
from evoring.peer.change.tenure import End
from evoring.peer.quorum import stored
from evoring.peer.quorum.agreement import Agreement, Proposal
from evoring.peer.quorum.facts import Facts
from evoring.peer.ring.rpc import ANYONE
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import Bell, now, within

IDENTITY = "identity"
JOIN_S = 1.0
FACTS_S = 0.5
ANSWERS_S = 0.05
DRAIN_S = 1.0
FLUSH_S = 3.0


class Lifecycle:
    def __init__(self, boot: Boot, admitted: Admitted | None, disk_was_damaged: bool) -> None:
        self.is_over = asyncio.Event()  # it has left the ring, or has another id
        self.next: Admitted | None = None
        self._boot = boot
        self._ctx = boot.ctx
        self._admitted = admitted
        self._disk_was_damaged = disk_was_damaged

    @property
    def _is_newcomer(self) -> bool:
        member = self._ctx.config.by_id.get(self._ctx.me)
        return member is not None and member.nonce == (self._admitted.nonce if self._admitted else self._ctx.life)

    async def start(self, finished: asyncio.Event) -> None:
        """Nothing is answered before the disk has been read, so an answer of "I hold nothing" is true."""
        boot, ctx = self._boot, self._ctx
        if not await self._load():
            return
        ctx.rpc.open(boot.detector.hung_up, only=(Apply, Found) if ctx.me == ANYONE else None)
        boot.loaded = boot.serving = True
        ctx.spawn(boot.register.run())
        ctx.spawn(self._belong())
        if ctx.me == ANYONE:
            return
        for work in (boot.detector.run(), boot.news.run(), boot.catch_up.run(), self._search(finished)):
            ctx.spawn(work)
        await within(JOIN_S, boot.detector.joined.wait())
        await self._until(lambda: bool(ctx.config.members))
        for part in (boot.repair, boot.holder, boot.token, boot.promoter, boot.admission):
            ctx.spawn(part.run())
        for work in (
            boot.shelf.scrub(),
            boot.lookup.mend(),
            keep_the_best(ctx, boot.register, boot.lookup, boot.shelf),
        ):
            ctx.spawn(work)
        await self._until(lambda: ctx.config.is_started)
        await boot.claims.run()

    async def leave(self, within_s: float) -> None:
        """For a process that has been told to exit. It stays a member unless it can hand everything over in time."""

        async def leave() -> None:
            if await self._boot.tenure.begin_leaving():
                await self.is_over.wait()

        if self._boot.evolving:
            self._boot.evaluates_until = now() + within_s / 3
            await within(within_s, leave())

    async def wind_down(self) -> None:
        """Save everything, here and on the holders. An evaluation that takes long is left to the next boot."""
        boot = self._boot
        boot.register.exiting = True
        if boot.evolving:
            await within(DRAIN_S, self._finish_evaluating())
            await within(FLUSH_S, boot.sender.flush())
        if boot.serving and self._ctx.me != ANYONE:
            saves = boot.register.sync(), boot.bookkeeper.close(), boot.claims.save(), boot.failures.save()
            await within(DRAIN_S, asyncio.gather(*saves, boot.news.save()))

    async def _finish_evaluating(self) -> None:
        self._boot.breeder.pause()
        while self._boot.breeder.is_evaluating or self._boot.outbox:
            await asyncio.sleep(0.05)

    async def _load(self) -> bool:
        """False if the disk knows this peer by another id."""
        boot, ctx, admitted = self._boot, self._ctx, self._admitted
        await until_readable(ctx.store.open)
        id = await until_readable(lambda: ctx.store.get(IDENTITY, int))
        if admitted is None and id is not None and id != ctx.me:
            self._go_on_as(Admitted(id, Facts(), ctx.config, nonce=-1))
            return False
        await until_readable(boot.register.load)
        if admitted:
            boot.register.learn(admitted.facts, admitted.config)
        if ctx.me != ANYONE:
            await until_readable(lambda: boot.detector.load(self._is_newcomer))
            for part in (boot.shelf, boot.vault, boot.ledger, boot.claims, boot.failures):
                await until_readable(part.load)
            ctx.log("boot", life=ctx.life, boot=ctx.members.mine.boot, peer=ctx.me)
        else:
            ctx.log("applying", life=ctx.life)
        if boot.vault.manifests and not ctx.config.epoch and ctx.me in ctx.config.by_id:
            self._recall_the_start()
        return True

    def _recall_the_start(self) -> None:
        """Damage has taken the config, but islands show that the run had begun. Perhaps no other disk does."""

        async def complete() -> None:
            while not self._ctx.config.is_started:
                with contextlib.suppress(Unsure):
                    await self._boot.admission.complete()
                await asyncio.sleep(FACTS_S)

        proposal = Proposal((0, 1), stored.first_running(self._ctx.run.peers))
        self._boot.register.learn(Facts(Agreement(promised=proposal.number, accepted=proposal)))
        self._ctx.spawn(complete())

    async def _belong(self) -> None:
        boot, ctx = self._boot, self._ctx
        if ctx.me in ctx.config.by_id:  # then it nearly always hears of the start without asking
            await within(JOIN_S, self._until(lambda: ctx.config.epoch > 0))
        if ctx.me == ANYONE or not ctx.config.is_former(ctx.me):
            admitted = await boot.lobby.apply()
            if admitted.id != ctx.me:
                await boot.register.sync()
                await asyncio.sleep(ANSWERS_S)
                return self._go_on_as(admitted)
        if ctx.me in ctx.config.by_id and ctx.config.by_id[ctx.me].nonce:
            ctx.spawn(self._remember_the_id())
        if await boot.tenure.run() == End.LEFT:
            ctx.log("left", epoch=ctx.config.epoch)
            return self.is_over.set()
        ctx.log("removed", epoch=ctx.config.epoch)
        return self._go_on_as(await boot.lobby.apply())

    async def _remember_the_id(self) -> None:
        while not await self._ctx.store.put(IDENTITY, self._ctx.me):
            await asyncio.sleep(FLUSH_S)

    def _go_on_as(self, admitted: Admitted) -> None:
        self.next = admitted
        self.is_over.set()

    async def _search(self, finished: asyncio.Event) -> None:
        boot, ctx, reporter = self._boot, self._ctx, self._boot.restart.reporter

        def is_running() -> bool:
            return ctx.config.is_started and ctx.me in ctx.config.by_id

        await self._until(lambda: boot.catch_up.saw_waiting or is_running())
        if is_first_start := boot.catch_up.saw_waiting or self._is_newcomer:
            reporter.report_first_start(self._disk_was_damaged)
        await self._until(is_running)
        if self._is_newcomer:
            ctx.log("joined", peer=ctx.me, epoch=ctx.config.epoch)
        ctx.log("started")
        boot.ledger.set_running(not boot.register.finished)
        ctx.spawn(boot.ending.follow_the_phase(finished))
        if not is_first_start:
            await boot.restart.restore(self._disk_was_damaged)
            ctx.spawn(boot.restart.keep_asking())
            await within(FACTS_S, boot.catch_up.was_sure.wait())  # an old disk may not know that this peer is done
        boot.evolving = True
        if reporter.latest and reporter.latest.outcome == "lost":
            ctx.spawn(boot.migration.refill())
        for part in (boot.sender, boot.migration, boot.breeder, boot.bookkeeper):
            ctx.spawn(part.run())
        await boot.ending.run()

    async def _until(self, condition: Callable[[], bool]) -> None:
        """For a condition that new facts make true."""
        changed, listeners = Bell(), self._boot.register.listeners
        listeners.append(changed.ring)
        while not condition():
            await changed.wait(3600)
        listeners.remove(changed.ring)
