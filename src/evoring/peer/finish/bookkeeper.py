"""Writes this peer's own row of the ledger, and samples the run's progress for the charts."""

import asyncio
import itertools

from evoring.peer.archive.repair import Repair
from evoring.peer.context import Context
from evoring.peer.copies.sender import Sender
from evoring.peer.evolve.breeder import Breeder
from evoring.peer.evolve.known import KnownIds
from evoring.peer.evolve.state import State
from evoring.peer.finish.ending import Ending
from evoring.peer.finish.ledger import OUTCOMES, Ledger, Row
from evoring.peer.finish.token import TokenRing
from evoring.peer.quorum.register import Register
from evoring.peer.restart.report import Reporter

SAMPLE_EVERY_S = 2.0
SAMPLES_PER_SAVE = 10


class Bookkeeper:
    def __init__(
        self,
        ctx: Context,
        ledger: Ledger,
        token: TokenRing,
        register: Register,
        state: State,
        breeder: Breeder,
        sender: Sender,
        reporter: Reporter,
        repair: Repair,
        ending: Ending,
        known: KnownIds,
    ) -> None:
        self._ctx = ctx
        self._ledger = ledger
        self._token = token
        self._register = register
        self._state = state
        self._breeder = breeder
        self._sender = sender
        self._reporter = reporter
        self._repair = repair
        self._ending = ending
        self._known = known
        self._ticks = itertools.count()
        self._is_restored = False

    @property
    def evaluations(self) -> int:
        """Ring-wide, as far as this peer has heard."""
        own = self._ledger.rows.get(self._ctx.me)
        mine = own.evaluations if own and not self._is_restored else self._state.evaluations
        return self._ledger.others_evaluations + mine

    async def run(self) -> None:
        """From when the islands are restored."""
        ledger = self._ledger
        self._is_restored = True
        for turn in itertools.count(1):
            await asyncio.sleep(self._ctx.beat_in(SAMPLE_EVERY_S))
            last = ledger.history[-1] if ledger.history else None
            if not (self._register.finished and last and last.best_score == self._token.best_score):
                ledger.record_sample(self.evaluations, self._token.best_score)
            if turn % SAMPLES_PER_SAVE == 0 or (turn < SAMPLES_PER_SAVE and turn % 2 == 0):
                self._ctx.spawn(ledger.save(patience_s=SAMPLE_EVERY_S))

    async def close(self) -> None:
        facts = self._register.facts
        if self._register.finished and facts.best:
            self._ledger.record_sample(self.evaluations, facts.best.score)
        await self._ledger.save()

    def own_row(self) -> Row | None:
        ctx, state, breeder, report = self._ctx, self._state, self._breeder, self._reporter.latest
        if report is None or not self._is_restored:
            return None
        saved = self._sender.committed.manifest if self._sender.committed else None
        # Being stuck outlasts a restart, or under churn the peers would never all be stuck at once.
        last = self._ledger.rows.get(ctx.me)
        was_stuck = last is not None and last.stuck and last.evaluations == state.evaluations
        if self._token.held:
            self._ending.renew_quota()
        return Row(
            peer=ctx.me,
            boot=ctx.members.mine.boot,
            tick=next(self._ticks),
            life=ctx.life,
            step=saved.version.step if saved else 0,
            time=int(saved.head.stamp.time) if saved else ctx.began,
            evaluations=state.evaluations,
            failures=state.failures,
            settled_claims=self._sender.settled_claims,
            missing_copies=self._repair.missing_copies(),
            disk_fails=ctx.store.trouble is not None,
            outcome=OUTCOMES.index(report.outcome),
            started=ctx.began,
            evaluations_fail=breeder.failures.are_many,
            stuck=breeder.is_stuck or (was_stuck and not breeder.is_evaluating),
            made=state.lineage.current.evaluations,
            losses=state.losses,
            waits=breeder.waits_for_a_save,
            infeasible=state.infeasible,
            forgets_ids=self._known.forgetting,
            reserved=self._ending.quota.reserved,
            rate=self._ending.quota.rate,
        )
