"""Stop rules, this peer's done report, and the declaration that the run is finished (P5, P7).

A peer is done when a stop rule is met, nothing is in flight, its outbox is empty and its state is saved, here or on a
holder. Only a change of the rules that it had missed wakes it again. Migrants never do, so acknowledgements do the job
of Safra's message counts. When every peer is done or retired, the token's holder holds a fresh ballot, and declares
only if it carries among sure peers and nobody has results left.
"""

import asyncio
import math

from evoring.model.search import StopRules
from evoring.peer.context import Context
from evoring.peer.copies.sender import Sender
from evoring.peer.evolve.breeder import Breeder
from evoring.peer.evolve.migration import Migration
from evoring.peer.evolve.state import State
from evoring.peer.finish.ledger import Ledger
from evoring.peer.finish.quota import Quota
from evoring.peer.finish.token import lap_s
from evoring.peer.quorum.facts import Facts, Start
from evoring.peer.quorum.register import Register
from evoring.peer.ring import peerset
from evoring.peer.waiting import Bell, now, within

LOOK_EVERY_S = 1.0
FLUSH_S = 2.0
PROMOTION_PAUSES_S = (0.03, 0.1, 0.3, 0.0)
FAILURES_AT_THE_END = 5
EXHAUSTED = "the search space has run out: no new structure could be bred"


class Ending:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        ledger: Ledger,
        state: State,
        breeder: Breeder,
        migration: Migration,
        sender: Sender,
        quota: Quota,
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._ledger = ledger
        self._state = state
        self._breeder = breeder
        self._migration = migration
        self._sender = sender
        self.quota = quota
        self._all_stuck_since = math.inf
        self._announced: str | None = None
        self._declared = False
        self._bell = Bell()
        self._finished = Bell()
        register.listeners += [self.look, self._finished.ring]

    @property
    def rules(self) -> StopRules:
        return self._register.facts.stop_rules(self._ctx.run.stop)

    @property
    def done(self) -> bool:
        return peerset.has(peerset.unpack(self._register.facts.done), self._ctx.me)

    def reason(self) -> str | None:
        """Why this peer begins no more evaluations."""
        facts, limit = self._register.facts, self.rules.evaluations_per_peer
        if facts.stop_reason:
            return facts.stop_reason
        if not peerset.has(facts.awaited(self._ctx.run.peers), self._ctx.me):
            return "this peer is done or retired"
        if limit is not None and self._state.evaluations >= limit:
            return f"this peer has made its {limit:,} evaluations"
        return EXHAUSTED if facts.exhausted and self._breeder.is_stuck else None

    def look(self) -> None:
        self._apply_ring_wide_rules()
        if self.reason() or self._announced:
            self._bell.ring()

    async def run(self) -> None:
        """From when the islands are restored. A peer that learns that it was done before winds down all the same."""
        register = self._register
        while True:
            self._migration.takes_migrants = True
            await self._wind_down()
            self._migration.takes_migrants = False
            self._ctx.log("done", reason=self.reason())
            register.learn(Facts(rules=register.facts.rules, done=peerset.pack(1 << self._ctx.me)))
            await within(FLUSH_S, register.sync())
            while self.done or register.facts.finished:
                await self._bell.wait(3600)

    async def on_pulse(self) -> None:
        """Spreads the facts, gathers done reports, and finishes the run if it can."""
        register, peers = self._register, self._ctx.run.peers
        await register.settle(thorough=True)
        if register.facts.finished or register.facts.awaited(peers):
            return
        for pause_s in PROMOTION_PAUSES_S:  # the peers have just learned that it is time to archive the leaders
            if (settled := await register.settle(thorough=True, sure=True)) is None or not settled.busy:
                break
            await asyncio.sleep(pause_s)
        if settled and not settled.busy and not register.facts.finished and not register.facts.awaited(peers):
            self._declared = True
            self._ctx.log("finished", declared=True)
            register.learn(Facts(finished=True))
            await register.settle(thorough=True)

    async def await_finish(self, finished: asyncio.Event) -> None:
        while not self._register.facts.finished:
            await self._finished.wait(3600)
        self._ledger.set_running(False)
        if not self._declared:
            self._ctx.log("finished", declared=False)
        await within(FLUSH_S, self._register.sync())  # if no disk has it, a restarted ring finishes again
        finished.set()

    async def _wind_down(self) -> None:
        """Waits for a reason to stop, and then until this peer is ready to be done."""
        while True:
            self._apply_ring_wide_rules()
            self._note_exhaustion()
            reason = self.reason()
            if reason != self._announced:
                self._announced = reason
                if reason:
                    self._ctx.log("stopping", reason=reason)
                    self._breeder.withdraw()
                else:
                    self._breeder.feed()
            if reason and await self._is_ready_to_be_done():
                return
            await self._bell.wait(self._ctx.beat_in(LOOK_EVERY_S))

    async def _is_ready_to_be_done(self) -> bool:
        if self.is_busy():
            return False
        self._breeder.failures.stop_if_hopeless(FAILURES_AT_THE_END)
        if self.done:
            return True
        await within(FLUSH_S, self._sender.flush())
        return not self._sender.has_unsaved_results and self.reason() is not None and not self.is_busy()

    def is_busy(self) -> bool:
        return bool(self._state.outbox) or self._breeder.in_flight

    def allowance(self) -> float:
        if self.reason():
            return 0
        rules, made = self.rules, self._state.evaluations
        own = (rules.evaluations_per_peer or math.inf) - made
        return (
            min(own, self.quota.allowance(rules.evaluations, made, self._breeder.slots)) if rules.evaluations else own
        )

    def renew_quota(self) -> None:
        """For the holder of the token."""
        breeder = self._breeder
        if (budget := self.rules.evaluations) is not None:
            before = self.allowance()
            self.quota.renew(budget, self._state.evaluations, breeder.begun, breeder.rate)
            if self.allowance() > before:
                breeder.feed()

    def _apply_ring_wide_rules(self) -> None:
        facts = self._register.facts
        if facts.start == Start.RUNNING and not facts.stop_reason and (reason := self._ring_wide_reason()):
            self._register.learn(Facts(rules=facts.rules, rule_met=reason))

    def _note_exhaustion(self) -> None:
        """Rows are up to a lap old, so they have to agree for longer than that."""
        peers = self._ctx.run.peers
        awaited = peerset.ids(self._register.facts.awaited(peers)) if self._breeder.is_stuck else []
        if not awaited or not all(map(self._ledger.is_stuck, awaited)):
            self._all_stuck_since = math.inf
        elif now() - self._all_stuck_since > 2 * lap_s(peers):
            self._register.learn(Facts(exhausted=True))
        else:
            self._all_stuck_since = min(self._all_stuck_since, now())

    def _ring_wide_reason(self) -> str | None:
        rules, best = self.rules, self._register.facts.best
        if rules.target_fitness is not None and best and best.score >= rules.target_fitness * self._ctx.sign:
            return f"the target fitness of {rules.target_fitness:g} was reached"
        made = max(self._ledger.others_evaluations + self._state.evaluations, self.quota.spent)
        if rules.evaluations and made >= rules.evaluations:
            return f"the ring has made its {rules.evaluations:,} evaluations"
        if rules.duration_s and self._ledger.elapsed_s >= rules.duration_s:
            return f"the run has lasted its {rules.duration_s:,g} s"
        return None
