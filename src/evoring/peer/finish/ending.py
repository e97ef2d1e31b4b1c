"""Stop rules, this peer's done report, and the declaration that the run is finished (P5, P7).

A peer is done when a stop rule is met, nothing is in flight, its outbox is empty and its state is saved. Done is final,
and migrants never wake a peer, so acknowledgements do the job of Safra's message counts. When every peer is done or
retired, the token's holder holds a fresh ballot, and declares only if it carries and nobody has results left.
"""

import asyncio
import math
from collections.abc import Callable

from evoring.model.search import StopRules
from evoring.peer.context import Context
from evoring.peer.copies.sender import Sender
from evoring.peer.evolve.breeder import Breeder
from evoring.peer.evolve.state import State
from evoring.peer.finish.ledger import Ledger
from evoring.peer.quorum.facts import Facts, Start
from evoring.peer.quorum.register import Register
from evoring.peer.ring import peerset
from evoring.peer.waiting import Bell, within

LOOK_EVERY_S = 1.0
FLUSH_S = 2.0
FAILURES_AT_THE_END = 5
EXHAUSTED = "the search space has run out: no new structure could be bred"


class Ending:
    def __init__(
        self, ctx: Context, register: Register, ledger: Ledger, state: State, breeder: Breeder, sender: Sender
    ) -> None:
        self.before_done: Callable[[], None] = lambda: None
        self._ctx = ctx
        self._register = register
        self._ledger = ledger
        self._state = state
        self._breeder = breeder
        self._sender = sender
        self._declared = False
        self._bell = Bell()
        self._finished = Bell()
        breeder.allowance = self._allowance
        breeder.on_progress = self.look
        register.is_busy = self._is_busy
        register.listeners += [self.look, self._finished.ring]
        ledger.listeners.append(self.look)

    @property
    def rules(self) -> StopRules:
        rules = self._register.facts.rules
        return rules.rules if rules else self._ctx.run.stop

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
        return EXHAUSTED if self._breeder.exhausted else None

    def look(self) -> None:
        self._apply_ring_wide_rules()
        if self.reason():
            self._bell.ring()

    async def report_done(self) -> None:
        """Runs once the islands are restored. A peer that learns that it was done before winds down all the same."""
        announced = None
        while True:
            self._apply_ring_wide_rules()
            if reason := self.reason():
                if reason != announced:
                    announced = reason
                    self._ctx.log("stopping", reason=reason)
                    self._breeder.withdraw()
                if await self._is_ready_to_be_done():
                    break
            elif announced:  # the rules were changed in time
                announced = None
                self._breeder.feed()
            await self._bell.wait(self._ctx.beat_in(LOOK_EVERY_S))
        self._ctx.log("done", reason=self.reason())
        self._register.learn(Facts(done=peerset.pack(1 << self._ctx.me), exhausted=self._breeder.exhausted))
        await self._register.sync()

    async def on_pulse(self) -> None:
        """Spreads the facts, gathers done reports, and finishes the run if it can."""
        register = self._register
        await register.settle(thorough=True)
        if register.facts.finished or register.facts.awaited(self._ctx.run.peers):
            return
        settled = await register.settle(thorough=True)
        if settled is not None and not settled.busy and not register.facts.finished:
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
        while not await self._register.sync():
            await asyncio.sleep(LOOK_EVERY_S)
        finished.set()

    async def _is_ready_to_be_done(self) -> bool:
        self.before_done()
        if self._is_busy():
            return False
        self._breeder.failures.stop_if_hopeless(FAILURES_AT_THE_END)
        if self.done:
            return True
        if not await self._sender.commit():
            return False
        await within(FLUSH_S, self._sender.flush())
        return self.reason() is not None and not self._is_busy()

    def _is_busy(self) -> bool:
        return bool(self._state.outbox) or self._breeder.in_flight

    def _allowance(self) -> float:
        if self.reason():
            return 0
        limit = self.rules.evaluations_per_peer
        return math.inf if limit is None else limit - self._state.evaluations

    def _apply_ring_wide_rules(self) -> None:
        facts = self._register.facts
        if facts.start == Start.RUNNING and not facts.stop_reason and (reason := self._ring_wide_reason()):
            self._register.learn(Facts(stop_reason=reason))

    def _ring_wide_reason(self) -> str | None:
        rules, best = self.rules, self._register.facts.best
        if rules.target_fitness is not None and best and best.score >= rules.target_fitness * self._ctx.sign:
            return f"the target fitness of {rules.target_fitness:g} was reached"
        if rules.evaluations and self._ledger.others_evaluations + self._state.evaluations >= rules.evaluations:
            return f"the ring has made its {rules.evaluations:,} evaluations"
        if rules.duration_s and self._ledger.elapsed_s >= rules.duration_s:
            return f"the run has lasted its {rules.duration_s:,g} s"
        return None
