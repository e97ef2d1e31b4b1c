"""Assembles the parts of one boot, and takes them through a start and a shutdown."""

import asyncio
from collections.abc import Sequence

from evoring.model.search import Run
from evoring.peer.archive.champion import keep_the_best
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.listing import Listing
from evoring.peer.archive.lookup import Lookup
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.promotion import Promoter
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.shelf import Shelf
from evoring.peer.archive.writes import Writer
from evoring.peer.context import Context
from evoring.peer.copies.holder import Holder
from evoring.peer.copies.sender import Sender
from evoring.peer.copies.vault import Vault
from evoring.peer.evolve.breeder import Breeder
from evoring.peer.evolve.claims import Claims
from evoring.peer.evolve.failures import Failures
from evoring.peer.evolve.migration import Migration
from evoring.peer.evolve.state import State
from evoring.peer.evolve.verifier import Verifier
from evoring.peer.finish.bookkeeper import Bookkeeper
from evoring.peer.finish.ending import Ending
from evoring.peer.finish.ledger import Ledger
from evoring.peer.finish.quota import Quota
from evoring.peer.finish.token import TokenRing
from evoring.peer.ports import Evaluator, Ports
from evoring.peer.quorum.catchup import CatchUp
from evoring.peer.quorum.decisions import Decisions
from evoring.peer.quorum.facts import Facts, Start
from evoring.peer.quorum.opening import Opening
from evoring.peer.quorum.poll import Poller
from evoring.peer.quorum.register import Register
from evoring.peer.restart.restore import Restart
from evoring.peer.restart.survey import Surveyor
from evoring.peer.ring.detector import Detector
from evoring.peer.ring.news import NewsDesk
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import Bell, within

JOIN_S = 1.0
FACTS_S = 0.5
DRAIN_S = 1.0
FLUSH_S = 3.0


class Boot:
    def __init__(self, run: Run, me: int, ports: Ports, seeds: Sequence[str]) -> None:
        ctx = self.ctx = Context(run, me, ports)
        self.news = NewsDesk(ctx)
        self.detector = Detector(ctx, self.news, seeds)

        poller = Poller(ctx)
        self.register = Register(ctx, poller, self.news)
        self.catch_up = CatchUp(ctx, self.register, self.detector)
        self.decisions = Decisions(ctx, self.register, self.detector)
        self.opening = Opening(ctx, self.register, self.catch_up)

        self.shelf = Shelf(ctx, self.register)
        self.outbox = Outbox(ctx, self.register)
        self.writer = Writer(ctx, self.shelf, self.register)
        self.repair = Repair(ctx, self.shelf, self.register, self.writer)
        self.lookup = Lookup(ctx, self.shelf, self.register, poller, self.repair)
        self.listing = Listing(ctx, self.shelf, self.outbox, self.register, poller)
        self.leaderboard = Leaderboard(ctx, self.register, self.listing)

        self.ledger: Ledger = Ledger(ctx, lambda: self.bookkeeper.own_row(), self._on_ledger_merged)
        self.promoter = Promoter(
            ctx, self.shelf, self.register, self.writer, self.repair, lambda: self.ledger.elapsed_s
        )
        self.token = TokenRing(ctx, self.ledger, self.register)

        self.state = State(ctx, self.outbox)
        self.vault = Vault(ctx)
        surveyor = Surveyor(ctx, self.vault, poller, self.ledger.heard_of)
        self.restart = Restart(ctx, self.vault, surveyor, self.detector, self.state, ports.evaluator)
        self.sender = Sender(ctx, self.vault, self.state.snapshot, self.restart.take_from)
        self.holder = Holder(ctx, self.vault, self.sender)

        self.claims = Claims(ctx, self.ledger.settled_claims)
        self._wire_the_search(ports.evaluator)
        self.register.is_busy = lambda: self.ending.is_busy() or self.promoter.is_busy
        self.token.on_pulse = lambda: ctx.spawn(self.ending.on_pulse())
        self.bookkeeper = Bookkeeper(
            ctx,
            self.ledger,
            self.token,
            self.register,
            self.state,
            self.breeder,
            self.sender,
            self.restart.reporter,
            self.repair,
            self.ending,
            self.claims.known,
        )

        self.loaded = False
        self.serving = False
        self.evolving = False

    def _wire_the_search(self, evaluator: Evaluator) -> None:
        """The ending looks at the breeder, and the breeder asks the ending, so some links are looked up late."""
        ctx, state, register, wake = self.ctx, self.state, self.register, Bell()

        def look() -> None:
            self.ending.look()

        def has_ever_worked() -> bool:
            return bool(register.facts.best or state.islands.records or state.infeasible)

        self.migration = Migration(ctx, state, self.shelf, self.writer, self.leaderboard, look)
        self.failures = Failures(ctx, wake, has_ever_worked, self.ledger.note_failure)
        verifier = Verifier(ctx, evaluator, state, register, lambda: self.breeder.has_room(), self.ledger.note_failure)
        parts = self.sender, self.migration, self.failures, verifier
        self.breeder: Breeder = Breeder(ctx, evaluator, state, *parts, wake, lambda: self.ending.allowance(), look)
        quota = Quota(ctx, self.ledger, self.claims)
        self.ending: Ending = Ending(
            ctx, register, self.ledger, state, self.breeder, self.migration, self.sender, quota
        )

    def _on_ledger_merged(self) -> None:
        self.claims.settle()
        self.ending.look()

    async def start(self, finished: asyncio.Event, disk_was_damaged: bool) -> None:
        """Nothing is answered before the disk has been read, so an answer of "I hold nothing" is true."""
        ctx = self.ctx
        await until_readable(ctx.store.open)
        for part in (self.detector, self.register, self.shelf, self.vault, self.ledger, self.claims, self.failures):
            await until_readable(part.load)
        ctx.log("boot", life=ctx.life, boot=ctx.members.mine.boot)
        ctx.rpc.open(self.detector.hung_up)
        self.loaded = self.serving = True
        for work in (self.detector.run(), self.news.run(), self.catch_up.run(), self.ending.await_finish(finished)):
            ctx.spawn(work)
        ctx.spawn(self._start_search(disk_was_damaged))
        await within(JOIN_S, self.detector.joined.wait())
        for work in (self.repair.run(), self.holder.run(), self.token.run(), self.shelf.scrub()):
            ctx.spawn(work)
        ctx.spawn(self.promoter.run())
        ctx.spawn(self.lookup.mend())
        ctx.spawn(keep_the_best(ctx, self.register, self.lookup, self.shelf))
        await self.opening.running.wait()
        await self.claims.run()

    async def wind_down(self) -> None:
        """Save everything, here and on the holders. An evaluation that takes long is left to the next boot."""
        if self.evolving:
            await within(DRAIN_S, self._drain())
            await within(FLUSH_S, self.sender.flush())
        if self.serving:
            await within(DRAIN_S, self._save_the_rest())

    async def _drain(self) -> None:
        self.breeder.pause()
        while self.breeder.is_evaluating or self.state.outbox:
            await asyncio.sleep(0.05)

    async def _save_the_rest(self) -> None:
        await asyncio.gather(
            self.register.sync(), self.bookkeeper.close(), self.claims.save(), self.failures.save(), self.news.save()
        )

    async def _start_search(self, disk_was_damaged: bool) -> None:
        ctx, reporter = self.ctx, self.restart.reporter
        if self.vault.of(ctx.me):
            self.register.learn(Facts(start=Start.RUNNING))
        is_first_start = await self.opening.is_first_start()
        if is_first_start:
            reporter.report_first_start(disk_was_damaged)
        await self.opening.running.wait()
        ctx.log("started")
        self.ledger.set_running(not self.register.facts.finished)
        if not is_first_start:
            await self.restart.restore(disk_was_damaged)
            ctx.spawn(self.restart.keep_asking())
            await within(FACTS_S, self.catch_up.has_voted.wait())  # an old disk may not know that this peer is done
        self.evolving = True
        if reporter.latest and reporter.latest.outcome == "lost":
            ctx.spawn(self.migration.refill())
        for work in (self.sender.run(), self.migration.run(), self.breeder.run(), self.bookkeeper.run()):
            ctx.spawn(work)
        await self.ending.run()
