"""The steady-state loop: pick parents, breed, claim, evaluate, insert, commit.

A few batches of work are always under way, so the evaluator waits neither for a claim nor for the disk. But
nothing is begun while the state cannot be saved anywhere (P2).

Children move from step to step in batches: all that one wake-up of the peer finds. This module decides how many may.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Iterable, Sequence
from typing import cast

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.orders import COMPLAINT, Answer, Bred, Breed, Evaluate, Evaluated, Failed, Job, Output
from evoring.peer.ports import Breeders, Evaluator
from evoring.peer.search.breeding import Breeding
from evoring.peer.search.calls import Calls
from evoring.peer.search.child import Child, receipts_of
from evoring.peer.search.claimant import Claimant
from evoring.peer.search.claims import Refused, Verdict
from evoring.peer.search.evaluations import Evaluations
from evoring.peer.search.failures import Failures
from evoring.peer.search.migration import Migration
from evoring.peer.search.outcomes import Outcomes
from evoring.peer.search.pace import AHEAD_JOBS, Pace
from evoring.peer.search.passing_on import PassingOn
from evoring.peer.search.repeats import Repeats
from evoring.peer.search.state import State
from evoring.peer.search.submit_queue import Outcome, SubmitQueue
from evoring.peer.search.suspects import Suspects
from evoring.peer.search.weights import Weights
from evoring.peer.waiting import AutoResetEvent, within

LOOK_EVERY_S = 1.0


class Breeder:
    def __init__(
        self,
        ctx: Context,
        evaluator: Evaluator,
        breeders: Breeders | None,
        state: State,
        replicator: Replicator,
        migration: Migration,
        failures: Failures,
        wake: AutoResetEvent,
        allowance: Callable[[], float],
        on_progress: Callable[[], None],
    ) -> None:
        """`allowance()` is how many more evaluations may be made. `wake` is set when there may be room for more."""
        self.failures = failures
        self.affordable: Callable[[], float] = lambda: math.inf  # how many more children may be bred, for their cost
        self.affords_a_submit: Callable[[], bool] = lambda: True
        self.awaits_orphans: Callable[[], bool] = lambda: False
        self.at_first: Callable[[int], int] = int  # of so many, how many may be under way before any result
        self.slots = evaluator.slots
        self.submits = SubmitQueue(evaluator, state)
        self.takes_results = True  # those that it does not take stay in the spool, for the next process
        self.waits_for_a_save = False  # and has for long enough to tell people
        self._ctx = ctx
        self._evaluator = evaluator
        self._state = state
        self._replicator = replicator
        self._migration = migration
        self._wake = wake
        self._allowance = allowance
        self._on_progress = on_progress
        self._claimant = Claimant(
            ctx, self._on_verdicts, lambda: len(self._evaluating) < self.slots, lambda: state.evaluations
        )
        self._pace = pace = Pace(ctx, state.islands, self.slots, self._claimant)
        self._repeats = repeats = Repeats(ctx, state.islands, migration, wake)
        self._suspects = Suspects(ctx, state, replicator, failures, self._claimant)
        self.calls = calls = Calls(ctx, breeders, state, replicator, pace, wake)
        self._breeding = Breeding(ctx, state, pace, repeats, failures, calls)
        self.sampler = self._breeding.sampler
        pace.samples_ahead, pace.batch = self.sampler.ahead, evaluator.batch
        self._evaluating = evaluating = Evaluations(ctx, state, replicator)
        self._passing_on = PassingOn(
            ctx, evaluator, state, replicator, failures, evaluating, pace, wake, self._takes_work
        )
        self._outcomes = Outcomes(
            ctx, state, evaluating, self.submits, pace, repeats, failures, self._passing_on, migration, calls
        )
        self.gains, self._outcomes.has_only_paid_retries = self._outcomes.gains, self._has_only_paid_retries
        self.weights = Weights(
            ctx, evaluator, state, replicator.holders, self._take, self._held_back_share, lambda: self.begun
        )
        self.weights.dispatch = self._dispatch
        self._paused = self._rests = self._is_running = False
        self._counted = 0, 0  # evaluations and cost, when outputs were last taken
        replicator.evaluation_s = lambda: pace.bred_cost_s
        replicator.on_room = self._claimant.on_late = wake.set

    @property
    def in_flight(self) -> bool:
        """Children that are put off for want of an allowance are saved, and hold nothing up."""
        are_coming = self.submits.begun or self.submits.unanswered or self._breeding.jobs or self.calls.are_running
        return bool(self._claimed or are_coming or (self._state.inherited and self.has_room()))

    @property
    def _claimed(self) -> int:
        return len(self._state.children) - len(self._state.inherited)

    @property
    def begun(self) -> int:
        """Evaluations that have gone to the evaluator and have not been counted yet."""
        return len(self._evaluating) + self.submitted

    @property
    def submitted(self) -> int:
        return len(self.submits.begun)

    @property
    def advanced(self) -> int:
        return sum(child.has_advanced for child in self._state.children.values())

    @property
    def rows(self) -> int:
        """It rises with each that is added to the history."""
        return self._state.evaluations + self._breeding.rows

    @property
    def paid(self) -> int:
        """The children that have been paid for, or are being. Those that a restore or an adoption may bring are one."""
        is_restored = self._ctx.run.fork.restores and self._ctx.run.stop.cost
        if is_restored and self._state.owes_imports():
            return 1
        if not (self.calls.most or self._state.cost or self.calls.are_running or is_restored):
            return 0
        bred = receipts_of(list(self._state.children.values())).keys() | self._state.to_retry.paid
        return len(self.calls.open) + self.calls.earlier + len(bred) or int(self.awaits_orphans())

    @property
    def under_way(self) -> tuple[int, int]:
        """How many children are being bred, and how many structures are yet to be evaluated."""
        return len(self._breeding.jobs) + self.calls.earlier, len(self._state.children) + self.submitted

    @property
    def is_evaluating(self) -> bool:
        """Or has calls of `breed` to wait for."""
        return self.begun > 0 or self.calls.are_running

    @property
    def awaits_the_evaluator(self) -> bool:
        return self.begun + self.under_way[0] + self.calls.resting > len(self._evaluating.unordered)

    def forget_the_repeats(self) -> None:
        """An update may have widened the search space."""
        self._repeats.note_new(at_random=True)

    @property
    def is_stuck(self) -> bool:
        has_work = self._evaluating or self._state.inherited or self.failures.to_retry or self.calls.open
        return self._repeats.stuck and not has_work

    @property
    def dryness(self) -> int:
        """As that of `Repeats`, but a child that waits counts as found, and one to retry as not stuck."""
        if self._state.inherited or self.failures.due:
            return 0
        return min(self._repeats.dryness, 1) if self.failures.to_retry else self._repeats.dryness

    @property
    def evaluation_s(self) -> float:
        return self._pace.cost_s

    @property
    def rate(self) -> float:
        """Evaluations a second, if it lacks no work."""
        return 1 / 3600 if self.failures.room < math.inf else min(self.slots / self._pace.cost_s, self.calls.rate)

    @property
    def parents(self) -> list[Record]:
        """Of the children that are being bred, and of all the evaluator's jobs."""
        bred = (each for job, (order, _) in self._breeding.jobs.items() for each in order.parents[job - order.job])
        return [*bred, *self._evaluator.parents()]

    def _held_back_share(self) -> float:
        is_held_back = self._replicator.lacks_room or self._migration.is_behind or self.weights.waiting
        return max(0.0, 1 - self.begun / self.slots) if is_held_back and self.slots and self.has_room() else 0.0

    def has_room(self) -> bool:
        return len(self._evaluating) < self._allowance_for_children()

    def _allowance_for_children(self) -> float:
        return 0 if self._is_paused or self._rests or self._submits_come_first else self._allowance() - self.submitted

    @property
    def _submits_come_first(self) -> bool:
        """Those that `stop.cost` does not cover hold up no child, since that may be paid for already."""
        return bool(self.submits.waiting) and self.affords_a_submit()

    def _has_only_paid_retries(self) -> bool:
        return bool(self._state.to_retry.paid) and self.affordable() <= 0

    def _takes_work(self) -> bool:
        return self._is_running and not self._is_paused and self._allowance() > 0

    @property
    def _is_paused(self) -> bool:
        return self._paused or not self._replicator.keeps_up

    async def run(self) -> None:
        self._state.is_restored = True
        if self._state.inherited:
            await self._suspects.blame(self._state.inherited[0])
        self._ctx.spawn(self._feed_when_woken())
        self._ctx.spawn(self._heed_saving())
        self._ctx.spawn(self.weights.run())
        self._is_running, self._counted = True, (self._state.evaluations, self._state.cost)
        self.calls.start(self._take_answers)
        self.feed()
        while True:
            self._take(self.weights.synced(await self._evaluator.outputs()))

    def _take_answers(self, answers: Sequence[Answer]) -> bool:
        """They may be to the calls of an earlier process."""
        if self.takes_results:
            self._breeding.jobs |= {each.job: (Breed(each.job, 0, [each.parents]), [each.island]) for each in answers}
            self._take([output for each in answers if (output := each.bred or each.failed)])
        return self.takes_results

    def _take(self, outputs: list[Output]) -> None:
        if not self._state.made:
            kept = (record for each in outputs if isinstance(each, Evaluated) for record in each.kept.values())
            self._replicator.expect(max((record.size for record in kept), default=0))
        if self.takes_results:
            self._on_outputs(outputs)
        has_paid_children = any(isinstance(each, Bred) and each.receipts for each in outputs)
        if (self._state.evaluations, self._state.cost) != self._counted or has_paid_children:
            self._counted = self._state.evaluations, self._state.cost
            self._replicator.changed()
        if has_paid_children:
            self._replicator.commit()
        self._passing_on.stop_if_hopeless()
        self._on_progress()
        self.feed()

    def _on_outputs(self, outputs: list[Output]) -> None:
        """Results and failures are taken in the order in which they came, since failures in a row are counted."""
        if self.sampler.is_on:
            outputs = self.sampler.take(outputs, self._evaluating.child)
        ended = (each for each in outputs if not isinstance(each, Bred))
        for kind, some in itertools.groupby(ended, type):
            if kind is Evaluated:
                self._outcomes.on_results(cast(Iterable[Evaluated], some))
                continue
            for output in cast(Iterable[Failed], some):
                if output.job in self._breeding.jobs:
                    self._breeding.on_failure(output)
                elif output.job == COMPLAINT:
                    self.failures.log(output)
                else:
                    self._outcomes.on_failure(output)
        bred = [each for each in outputs if isinstance(each, Bred)]
        if children := bred and self._breeding.on_bred(bred):
            if samples := [child.id for child in children if child.tag]:
                self._on_granted(samples, self._allowance_for_children() - len(self._evaluating))
            if len(samples) < len(children):
                self._claim([child for child in children if not child.tag] if samples else children)

    def submit(
        self, id: bytes, structure: bytes, parents: tuple[Record, ...] = (), is_clients: bool = False
    ) -> Outcome:
        """Evaluate ahead of the children, which give back their allowance if a client's structure lacks one."""
        outcome = self.submits.add(
            Evaluate.one(self._state.new_number(), id, structure, parents, True, self._ctx.me), is_clients
        )
        self._begin_submits()
        if self._submits_come_first:
            self._withdraw_children()
        return outcome

    def cannot_afford(self, id: bytes) -> bool:
        return not self.affords_a_submit() and any(id in each.ids for each in self.submits.waiting.values())

    def withdraw_submit(self, id: bytes) -> None:
        """Unless it has begun."""
        self.submits.withdraw(id)

    def _begin_submits(self) -> None:
        while self._submits_come_first and self.begun < self._allowance():
            self.submits.begin_next()

    def withdraw(self) -> None:
        """Put off the children and the clients' submits that have not begun."""
        self.submits.withdraw()
        self._withdraw_children()

    def _withdraw_children(self, at_once: bool = True) -> None:
        """A child that is withdrawn `at_once` counts as granted, although its refusal may be on its way."""
        self._send(self._order_evaluations(0))
        self._on_granted(self._claimant.collect(at_once), room=0)
        self.weights.withdraw()

    def pause(self) -> None:
        """Begin nothing more, but keep the waiting children for the next incarnation."""
        self._paused = True
        self._suspects.acquit()
        self.withdraw()

    def resume(self) -> None:
        if self._paused:
            self._paused = False
            self.feed()

    def rest(self, rests: bool) -> None:
        """Unlike a pause, this holds back only children."""
        has_rested, self._rests = self._rests, rests
        if has_rested and not rests and self._is_running:
            self.feed()

    def feed(self) -> None:
        self._begin_submits()
        state, failures, pace, allowance = self._state, self.failures, self._pace, self._allowance_for_children()
        self._on_granted(self._claimant.collect(), allowance - len(self._evaluating))
        breeding, held = len(self._breeding.jobs), self._evaluator.held_failures()
        held += min(len(self.weights.waiting), self.slots)
        under_way = breeding + self._claimed
        copyable = under_way + self._replicator.room(state.made + under_way)
        ahead = self.calls.ahead() if self.calls.most and state.islands.records else 0
        if not state.made:  # nothing shows yet how large the results are
            copyable = min(copyable, max(self.slots, 1 + AHEAD_JOBS, ahead) + held)
            if (most := self.at_first(self.slots)) < self.slots:
                copyable = min(copyable, most + held)
        if under_way > copyable + self.slots and len(self._evaluating) > self.slots:
            self._withdraw_children(at_once=False)
        room = min((ahead or pace.ahead()) + held, allowance, failures.room, copyable)
        orders = self._order_evaluations(room)
        if state.inherited:
            self._claim_inherited(min(allowance, failures.room, copyable - breeding))
        is_behind = self._migration.is_behind and not self._replicator.may_be_cut_off()
        if room > 0 and not (self._suspects.holds_others_back or is_behind):
            orders += self._order_retries(room)
            if not self._repeats.resting:
                has_idle_slots = breeding + self.begun < self.slots
                room_for_bred = (ahead or pace.ahead(has_parents=True)) + held
                orders += self._breeding.order(room, room_for_bred, self.affordable(), has_idle_slots)
        self._send(orders)

    def _order_evaluations(self, room: float) -> list[Job]:
        if not self._evaluating.unordered:
            return []
        size, unordered = self._pace.evaluations_per_order(room), self._evaluating.unordered
        # A batch waits to be filled while more children are coming, or no evaluator is idle.
        are_coming = self._breeding.jobs or self._claimed > len(self._evaluating)
        is_busy = len(self._evaluating) - len(unordered) % size > (self.slots - 1) * size
        count = len(unordered) - len(unordered) % size * bool(self._pace.batch and room > 0 and (are_coming or is_busy))
        self._evaluating.unordered, rest = unordered[:count], unordered[count:]
        orders, self._evaluating.unordered = self._evaluating.order(size), rest
        return [*orders]

    def _order_retries(self, room: float) -> list[Job]:
        """Each has an order to itself, as it may well fail again."""
        state, failures = self._state, self.failures
        if not self._evaluating and (self._repeats.stuck or self._has_only_paid_retries()):
            failures.retry(self._passing_on.works_or_passes_on)
        if self._pace.batch and not failures.due:
            return []
        orders = self._order_evaluations(0) if self._pace.batch else []
        while failures.due and self._claimed < room:
            waiting = failures.due.pop()
            if waiting.id not in state.children and state.to_retry.retries_of(waiting.id) is not None:
                self._evaluating.unordered.append(state.add_child(waiting, ()))
        return [*orders, *self._evaluating.order(1)] if self._evaluating.unordered else orders

    def _send(self, orders: list[Job]) -> None:
        self._claimant.send()
        self.weights.submit(orders)

    def _dispatch(self, orders: Sequence[Job]) -> None:
        if calls := self.calls.open:
            for order in orders:
                if order.job in calls:
                    self.calls.submit(cast(Breed, order))
            orders = [order for order in orders if order.job not in calls]
        if orders:
            self._evaluator.submit(orders)

    async def _feed_when_woken(self) -> None:
        while True:
            await self._wake.wait(3600)
            self.feed()

    async def _heed_saving(self) -> None:
        """Children that are put off wait among the inherited ones, where those of a fork turn up too."""
        sender = self._replicator
        while True:
            await within(2 * LOOK_EVERY_S, sender.until(lambda: sender.keeps_up))
            if not sender.keeps_up:
                self.waits_for_a_save = True
                self._ctx.log("evaluation_paused")
                await sender.until(lambda: sender.keeps_up)
                self.waits_for_a_save = False
                self._ctx.log("evaluation_resumed")
            self.feed()
            while sender.keeps_up:
                await asyncio.sleep(self._ctx.tick_in(LOOK_EVERY_S))
                self._suspects.note_progress()
                if self._state.inherited or not self.in_flight or self._pace.runs_low(len(self._evaluating)):
                    self.feed()
            self.withdraw()

    def _claim_inherited(self, room: float) -> None:
        inherited, blamed = self._state.inherited, self._suspects.blamed
        inherited.sort(key=lambda child: (child is not blamed, not child.has_advanced))
        count = max(0, math.ceil(min(len(inherited), room - self._claimed)))
        if self._suspects.holds_others_back:
            count = min(count, int(inherited[0] is blamed))
        children, inherited[:count] = inherited[:count], []
        for _, batch in itertools.groupby(children, lambda child: child.number):
            self._claim(list(batch))

    def _claim(self, children: list[Child]) -> None:
        """They share a number."""
        can_wait = not self._pace.runs_low(len(self._evaluating))
        self._claimant.claim(children[0].number, [child.id for child in children], can_wait)

    def _on_verdicts(self, granted: list[bytes], refused: Refused) -> None:
        """A child that is granted stays in the state until it has a result, since its owner then takes it as known.

        So it does not give way to another peer's grant: that peer may be giving way to this one's.
        """
        children, granted = self._state.children, list(granted)
        for id, verdict in refused.items():
            if verdict == Verdict.IN_PROGRESS and children[id].was_granted:
                granted.append(id)
            else:
                self._on_refused(children[id], verdict)
        self._on_granted(granted, self._allowance_for_children() - len(self._evaluating))
        if refused:
            self._on_progress()
        # Otherwise the jobs go with the next batch, or with the rest of their claim, which saves waking for each.
        queued = len(self._evaluating) - len(self._evaluating.unordered)
        awaits_more = self._claimed > len(self._evaluating) and queued > self.slots + self._claimed / 4
        if self._pace.runs_low(queued) and not awaits_more:
            self._wake.set()

    def _on_granted(self, ids: list[bytes], room: float) -> None:
        if not ids:
            return
        children = list(map(self._state.children.__getitem__, ids))
        if adopted := [child for child in children if child.true_id]:
            children = [child for child in children if not child.true_id]
            for child in adopted:
                self._breeding.make_own(child)
            self._replicator.changed()
            self._wake.set()
        for child in children:
            child.was_granted = True
        # This comes before the room counts: a peer that is stuck may have none.
        self._repeats.note_new(at_random=() in [child.parents for child in children])
        count = max(0, math.ceil(min(len(children), room)))
        self._evaluating.unordered += children[:count]
        if count < len(children):
            self._state.inherited += children[count:]
            self._on_progress()

    def _on_refused(self, child: Child, verdict: Verdict) -> None:
        if child.true_id:  # another heir answers for it
            del self._state.children[child.id]
        elif self._is_paused:
            self._state.inherited.append(child)
        else:
            del self._state.children[child.id]
            self._breeding.note_duplicate(child)
            self._repeats.note_repeat(child.island, not child.parents, is_in_progress=verdict == Verdict.IN_PROGRESS)
        if child.receipt:
            self._replicator.changed()  # or an heir would give it another row
        if verdict == Verdict.KNOWN:
            self._state.tried.add([child.id])
