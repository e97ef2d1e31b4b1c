"""Assembles the parts of one boot. All the wiring is here."""

import math
from collections.abc import Sequence

from evoring.model.search import Run
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.listing import Listing
from evoring.peer.archive.lookup import Lookup
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.promotion import Promoter
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.shelf import Shelf
from evoring.peer.archive.writes import Writer
from evoring.peer.change.admission import Admission
from evoring.peer.change.lobby import Lobby
from evoring.peer.change.operator import Operator
from evoring.peer.change.tenure import Tenure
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
from evoring.peer.quorum.best import BestReader
from evoring.peer.quorum.catchup import CatchUp
from evoring.peer.quorum.poll import Poller
from evoring.peer.quorum.reconfigure import Reconfigurer
from evoring.peer.quorum.register import Register
from evoring.peer.restart.restore import Restart
from evoring.peer.restart.survey import Surveyor
from evoring.peer.ring.detector import Detector
from evoring.peer.ring.news import NewsDesk
from evoring.peer.waiting import Bell, now


class Boot:
    def __init__(self, run: Run, me: int, ports: Ports, seeds: Sequence[str]) -> None:
        """A few parts need one that is made after them, and look it up when they call it."""
        ctx = self.ctx = Context(run, me, ports)
        self.news = NewsDesk(ctx)
        self.detector = Detector(ctx, self.news, seeds)

        poller = Poller(ctx)
        self.register = Register(ctx, poller, self.news, lambda: self._is_busy())
        self.catch_up = CatchUp(ctx, self.register, self.detector)
        self.best = BestReader(ctx, self.register)
        self.reconfigurer = Reconfigurer(ctx, self.register)

        self.shelf = Shelf(ctx, self.register)
        self.outbox = Outbox(ctx, self.register)
        self.writer = Writer(ctx, self.shelf, self.register)
        self.repair = Repair(ctx, self.shelf, self.register, self.writer)
        self.lookup = Lookup(ctx, self.shelf, self.register, poller, self.repair)
        self.listing = Listing(ctx, self.shelf, self.outbox, self.register, poller)
        self.leaderboard = Leaderboard(ctx, self.register, self.listing)

        self.ledger: Ledger = Ledger(ctx, lambda: self.bookkeeper.own_row(), self._on_ledger_merged)
        self.promoter = Promoter(
            ctx, self.shelf, self.register, self.writer, self.repair, self.leaderboard, lambda: self.ledger.elapsed_s
        )
        self.token = TokenRing(ctx, self.ledger, self.register, self._on_pulse)

        self.state = State(ctx, self.outbox)
        self.vault = Vault(ctx)
        surveyor = Surveyor(ctx, self.vault, poller, self.ledger.heard_of)
        self.restart = Restart(ctx, self.vault, surveyor, self.detector, self.state, ports.evaluator)
        self.sender = Sender(ctx, self.vault, self.state.snapshot, self.restart.take_from)
        self.holder = Holder(ctx, self.vault, self.sender, self.state.adopt)

        self.claims = Claims(ctx, self.ledger.settled_claims)
        self._wire_the_search(ports.evaluator)
        self._wire_the_changes(seeds, ports.seat)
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
        self.evaluates_until = math.inf  # if it is leaving

    def _wire_the_search(self, evaluator: Evaluator) -> None:
        """The ending looks at the breeder, and the breeder asks the ending, so some links are looked up late."""
        ctx, state, register, wake = self.ctx, self.state, self.register, Bell()

        def look() -> None:
            self.ending.look()

        def follow_the_settings() -> None:
            state.islands.configure(ctx.run.islands)
            evaluator.timeout_s = ctx.run.problem.timeout_s

        def has_ever_worked() -> bool:
            return bool(register.facts.best or state.islands.records or state.infeasible)

        register.listeners.append(follow_the_settings)
        ctx.members.listeners.append(lambda peer: wake.ring() if peer == ctx.me else None)
        self.migration = Migration(ctx, state, self.shelf, self.writer, self.leaderboard, look)
        self.failures = Failures(ctx, wake, has_ever_worked, self.ledger.note_failure)
        verifier = Verifier(ctx, evaluator, state, register, lambda: self.breeder.has_room(), self.ledger.note_failure)
        parts = self.sender, self.migration, self.failures, verifier
        self.breeder: Breeder = Breeder(ctx, evaluator, state, *parts, wake, lambda: self.ending.allowance(), look)
        quota = Quota(ctx, self.ledger, self.claims)
        self.ending: Ending = Ending(
            ctx, register, self.ledger, state, self.breeder, self.migration, self.sender, quota, self.reconfigurer
        )

    def _wire_the_changes(self, seeds: Sequence[str], seat: str) -> None:
        ctx, register, reconfigurer = self.ctx, self.register, self.reconfigurer
        admission = self.admission = Admission(ctx, register, reconfigurer, self.ledger.evaluations_of)
        self.lobby = Lobby(ctx, register, admission, self.detector, seeds, seat)
        self.tenure = Tenure(ctx, register, admission, self.repair, self._hand_over, lambda: self.state.evaluations)
        self.operator = Operator(
            ctx, register, reconfigurer, admission, self.lobby, self.detector, self.ending.rule_met
        )

    def _on_ledger_merged(self) -> None:
        self.claims.settle()
        self.ending.look()

    def _is_busy(self) -> bool:
        return self.ending.is_busy() or self.promoter.is_busy or self.holder.has_orphans

    def _on_pulse(self) -> None:
        self.ctx.spawn(self.ending.on_pulse())
        self.ctx.spawn(self.admission.on_pulse())

    def _hand_over(self) -> bool:
        """Stops the search. Whether peers that stay have confirmed all that this one holds."""
        if not self.evolving:
            return False
        self.breeder.pause()
        is_working = bool(self.outbox) or (self.breeder.is_evaluating and now() < self.evaluates_until)
        return not is_working and all(part.has_handed_over() for part in (self.sender, self.holder, self.repair))
