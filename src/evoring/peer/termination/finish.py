"""Stop rules, this peer's done report, and the declaration that the run is finished (P5, P7).

A peer is done when a stop rule is met, nothing is in flight, its outbox is empty and its state is saved, here or on a
holder. If scores vary, its machine must have passed a last test for a shift.
In a fork, the ring must also owe no old folder, unless an operator has stopped it.

Only a change of the rules that it had missed wakes it again. Migrants never do, so acknowledgements do the job
of Safra's message counts. When every peer is done or retired, the token's holder proposes a config in which the run is
finished, if nobody has results left and a noisy run has its winner. So a join and the finish cannot both win.
"""

import asyncio
import contextlib
import itertools
import math

from msgspec.structs import replace

from evoring.model.costs import millionths
from evoring.model.errors import Unsure
from evoring.model.search import StopRules
from evoring.model.winner import reaches
from evoring.peer.consensus.reconfigure import Reconfigurer
from evoring.peer.consensus.register import Committed, Register
from evoring.peer.consensus.run_state import NO_ORDER, RunState
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.hubs import Duty
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.migration import Migration
from evoring.peer.search.state import State
from evoring.peer.termination.clock import TICK_S
from evoring.peer.termination.progress import ProgressTable
from evoring.peer.termination.shares import Shares
from evoring.peer.termination.sums import Flag
from evoring.peer.waiting import AutoResetEvent, now, within
from evoring.peer.winner.contest import Contest

LOOK_EVERY_S = 1.0
FLUSH_S = 2.0
ALL_STUCK_S = 4.25
PROMOTION_PAUSES_S = (0.03, 0.1, 0.3, 0.0)
PROMISED_PAUSES_S = (0.5,) * 30
FAILURES_AT_THE_END = 5
COST_SPENT = "the ring has spent its cost of {:,.10g}"
EXHAUSTED = "the search space has run out: no new structure could be bred"


class TryToFinish(Request[bool], frozen=True):
    pass


class Termination:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        progress: ProgressTable,
        state: State,
        breeder: Breeder,
        migration: Migration,
        replicator: Replicator,
        shares: Shares,
        reconfigurer: Reconfigurer,
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._progress = progress
        self._state = state
        self._breeder = breeder
        self._migration = migration
        self._replicator = replicator
        self._shares = shares
        self._all_stuck_since, self._stuck_in = math.inf, 0  # a time, and a continuation
        self._counted = 0  # of this session's evaluations, for the stall
        self._announced: str | None = None
        self._reconfigurer = reconfigurer
        self._wake = AutoResetEvent()
        self._finished = AutoResetEvent()
        self._ending = Duty(ctx, TryToFinish, self._try_to_finish)
        register.listeners += [progress.follow_the_config, self.look, self._finished.set]

    @property
    def rules(self) -> StopRules:
        return self._ctx.run.stop

    @property
    def done(self) -> bool:
        return self._ctx.me in peerset.unpack(self._register.run_state.done)

    def reason(self) -> str | None:
        """Why this peer begins no more evaluations."""
        run_state, limit = self._register.run_state, self.rules.evaluations_per_peer
        if run_state.stop_reason:
            return run_state.stop_reason
        if self._ctx.me not in self._register.awaited and not self._may_stay():
            return "this peer is done or retired"
        if limit is not None and self._state.evaluations >= limit:
            return f"this peer has made its {limit:,} evaluations"
        if run_state.exhausted and (self._breeder.is_stuck or self._ctx.me in peerset.unpack(run_state.ran_out)):
            return EXHAUSTED
        return None

    def _may_stay(self) -> bool:
        """Only the standing order has named this peer. That may lapse, while being done is for good."""
        return self._ctx.me in replace(self._register.run_state, overdue=NO_ORDER).awaited(self._ctx.config)

    def rule_met(self, rules: StopRules) -> str | None:
        """Why these rules would end the run now."""
        if limit := rules.evaluations_per_peer:
            if (signs := self._progress.signs()).fewest_evaluations >= limit:
                return f"every peer has made {limit:,} evaluations"
            if signs.fewest_at_work >= limit and not self._register.finished:
                return f"every peer that is not done has made {limit:,} evaluations"
        if rules.cost and self._progress.others_cost + self._state.spent >= millionths(rules.cost):
            return COST_SPENT.format(rules.cost)
        return self._ring_wide_reason(rules) or self._stall_reason(rules, NOBODY)

    def look(self) -> None:
        self._count_the_stall()
        self._apply_ring_wide_rules()
        self._shares.look()
        if self.reason() or self._announced:
            self._wake.set()

    async def run(self) -> None:
        """From when the islands are restored. A peer that learns that it was done before winds down all the same."""
        register = self._register
        self._ctx.spawn(self._shares.run(self.look))
        while True:
            self._migration.takes_migrants = True
            await self._wind_down()
            self._migration.takes_migrants = False
            self._ctx.log("done", reason=self.reason())
            register.merge(
                RunState(rules_version=register.run_state.rules_version, done=peerset.pack(peerset.of([self._ctx.me])))
            )
            await within(FLUSH_S, register.sync())
            while self.done or register.finished or self._ctx.me not in self._ctx.config.by_id:
                await self._wake.wait(3600)

    async def on_heartbeat(self) -> None:
        register = self._register
        is_ending = register.run_state.done or register.run_state.stop_reason
        if not register.finished and (is_ending or self._stall_reason(self.rules, register.awaited)):
            await self._ending.see_to()

    async def _try_to_finish(self) -> None:
        """Gathers done reports, and finishes the run if it can."""
        register, reconfigurer = self._register, self._reconfigurer
        if not register.awaited and reconfigurer.has_slow_disks:
            reconfigurer.promise_ahead()  # while the leaders are being archived
        # Only after a majority has answered: a side that is cut off may not know who is awaited.
        if await register.read_with_writeback(thorough=True):
            self._stop_for(self._stall_reason(self.rules, register.awaited))
        # The peers have just learned that it is time to archive the leaders. Later holders give way to a promise.
        longer_s = itertools.takewhile(lambda _: reconfigurer.holds_a_promise, PROMISED_PAUSES_S)
        for pause_s in itertools.chain(PROMOTION_PAUSES_S, longer_s):
            if (
                register.finished
                or register.awaited
                or not (committed := await register.read_with_writeback(thorough=True, caught_up=True))
            ):
                return
            if self._finishing(committed) is not committed.config and not reconfigurer.is_under_way:
                with contextlib.suppress(Unsure):
                    await reconfigurer.change(self._finishing)
            await asyncio.sleep(pause_s)

    async def follow_the_phase(self, finished: asyncio.Event) -> None:
        register, clock = self._register, self._progress.clock
        clock.start()
        while True:
            while not register.finished:
                finished.clear()  # an earlier node of this process may have set it
                await self._finished.wait(self._ctx.tick_in(TICK_S))
                clock.tick()
            continuation = self._ctx.config.continuation
            self._ctx.log("finished", declared=self._reconfigurer.last_decided == self._ctx.config.version)
            await within(FLUSH_S, register.sync())  # if no disk has it, a restarted ring finishes again
            finished.set()
            while register.finished and self._ctx.config.continuation == continuation:
                await self._finished.wait(3600)
            finished.clear()
            self._ctx.log("continued")
            self._wake.set()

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
            is_timed = reason or self.rules.duration_s or self._breeder.is_stuck  # `look` brings all other news
            await self._wake.wait(self._ctx.tick_in(LOOK_EVERY_S if is_timed else self._ctx.round_s))

    async def _is_ready_to_be_done(self) -> bool:
        if self.is_busy():
            return False
        self._breeder.failures.stop_if_hopeless(FAILURES_AT_THE_END)
        if self.done:
            return True
        if self._ctx.verify and not await within(FLUSH_S, self._ctx.verify()):
            return False
        await within(FLUSH_S, self._replicator.flush())
        # Some disk must know why, or after a power cut this peer would go back to work.
        if self.reason() == EXHAUSTED:
            if self._replicator.has_unsaved_results or self.is_busy():
                return False
            version, only_me = self._register.run_state.rules_version, peerset.pack(peerset.of([self._ctx.me]))
            self._register.merge(RunState(rules_version=version, ran_out=only_me))
        is_saved = self._register.has_saved_the_stop or await within(FLUSH_S, self._register.sync())
        if not (is_saved or await self._register.read_with_writeback()):
            return False
        return not self._replicator.has_unsaved_results and self.reason() is not None and not self.is_busy()

    def is_busy(self) -> bool:
        is_importing = (
            self._state.is_importing or self._register.owes_imports
        ) and not self._register.cuts_imports_short
        has_results = self._state.outbox.holds_up_the_finish or self._state.has_repeats_due()
        return has_results or self._breeder.in_flight or is_importing

    def may_work(self) -> bool:
        return not self.reason() and self._ctx.members.stays(self._ctx.me)

    def allowance(self) -> float:
        own = (self.rules.evaluations_per_peer or math.inf) - self._state.evaluations if self.may_work() else 0
        return min(own, self._shares.allowance()) if self.rules.evaluations else own

    def _apply_ring_wide_rules(self) -> None:
        self._stop_for(self._ring_wide_reason(self.rules))

    def _stop_for(self, reason: str | None) -> None:
        """A peer that has been removed would count its evaluations twice, since the config has them too."""
        run_state, config = self._register.run_state, self._ctx.config
        if reason and config.phase == Phase.RUNNING and self._ctx.me in config.by_id and not run_state.stop_reason:
            self._register.merge(RunState(rules_version=run_state.rules_version, rule_met=reason))

    def _count_the_stall(self) -> None:
        ctx, state, best = self._ctx, self._state, self._register.run_state.best
        stall, clock, made = self._progress.stall, self._progress.clock, state.made
        found = max(state.outbox.highest_score, -math.inf if best else state.islands.violating_merit)
        is_improved = stall.note_scores(best.score if best else -math.inf, found)
        if not is_improved and made > self._counted and ctx.me in ctx.members.positions:
            stall.count(self._progress.place, made - self._counted)
        self._counted, elapsed_s = made, clock.elapsed_s
        if clock.is_current:
            stall.note_time(elapsed_s)
        if state.is_restored and (limit := self.rules.evaluations_without_improvement):
            being_checked = (rank[0] for rank, _ in state.outbox.expected.values())
            stall.confirm(ctx.me, limit, max(being_checked, default=-math.inf))

    def _stall_reason(self, rules: StopRules, confirmed_by: PeerSet) -> str | None:
        if (limit := rules.evaluations_without_improvement) and self._progress.stall.is_confirmed(limit, confirmed_by):
            return f"the best has not improved in {limit:,} evaluations"
        return None

    def _note_exhaustion(self) -> None:
        """Rows are up to two heartbeats old, so they have to agree for longer than that."""
        if self._stuck_in != (continuation := self._register.run_state.continuation):
            self._stuck_in = continuation
            self._breeder.forget_the_repeats()
        awaited = self._register.awaited if self._breeder.is_stuck else NOBODY
        if not awaited or awaited - self._progress.flagged(Flag.STUCK):
            self._all_stuck_since = math.inf
        elif now() - self._all_stuck_since > ALL_STUCK_S + 2 * self._ctx.health.slack_s:
            self._register.merge(RunState(continuation=self._register.run_state.continuation, exhausted=True))
        else:
            self._all_stuck_since = min(self._all_stuck_since, now())

    def _ring_wide_reason(self, rules: StopRules) -> str | None:
        if rules.target_fitness is not None and self._has_reached(rules.target_fitness):
            return f"the target fitness of {rules.target_fitness:g} was reached"
        made = max(self._progress.others_evaluations + self._state.counted, self._shares.spent)
        if rules.evaluations and made >= rules.evaluations:
            return f"the ring has made its {rules.evaluations:,} evaluations"
        if rules.cost and rules.cost == self.rules.cost and self._shares.is_cost_spent:
            return COST_SPENT.format(rules.cost)
        if rules.duration_s and self._progress.elapsed_s >= rules.duration_s:
            return f"the run has lasted its {rules.duration_s:,g} s"
        return None

    def _has_reached(self, target: float) -> bool:
        """A noisy run goes by its winner, unless its leaders cannot be repeated."""
        run_state, sign = self._register.run_state, self._ctx.sign
        contest = run_state.contest or Contest()
        if self._ctx.run.problem.noisy and not contest.inherits:
            repeated = contest.winner or contest.unvaried
            return repeated is not None and reaches(repeated, target, sign)
        return run_state.best_rank[0] >= target * sign

    def _finishing(self, committed: Committed) -> Config:
        config = committed.config
        is_over = config.phase == Phase.RUNNING and not committed.run_state.awaited(config) and not committed.votes.busy
        if self._ctx.run.problem.noisy and (committed.run_state.contest or Contest()).closed < config.continuation:
            return config
        if not (is_over and config.is_larger_side(committed.votes.voters(caught_up=False))):
            return config
        return replace(config, phase=Phase.FINISHED, finished_after_s=self._progress.elapsed_s)
