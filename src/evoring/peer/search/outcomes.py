"""Counts what the evaluator gives back, and takes it into the history, the outbox and the islands.

Losers are taken in bulk. Only a result that may be kept, a failure or a submit is handled by itself.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Sequence

from evoring.model.errors import OUTSIDE
from evoring.peer.context import Context
from evoring.peer.orders import WITHDRAWN, Evaluate, Evaluated, Failed, Parents
from evoring.peer.search.calls import Calls
from evoring.peer.search.child import Child
from evoring.peer.search.evaluations import Evaluations
from evoring.peer.search.failures import Failures
from evoring.peer.search.gains import Gains
from evoring.peer.search.islands import WIDE
from evoring.peer.search.migration import Migration
from evoring.peer.search.pace import Pace
from evoring.peer.search.passing_on import HAND_OVER_S, PassingOn
from evoring.peer.search.repeats import Repeats
from evoring.peer.search.state import State
from evoring.peer.search.submit_queue import SubmitQueue


class Outcomes:
    def __init__(
        self,
        ctx: Context,
        state: State,
        evaluations: Evaluations,
        submits: SubmitQueue,
        pace: Pace,
        repeats: Repeats,
        failures: Failures,
        passing_on: PassingOn,
        migration: Migration,
        calls: Calls,
    ) -> None:
        self._ctx = ctx
        self._state = state
        self._evaluations = evaluations
        self._submits = submits
        self._pace = pace
        self._repeats = repeats
        self._failures = failures
        self._passing_on = passing_on
        self._migration = migration
        self.gains = Gains(state, ctx.sign)
        self.has_only_paid_retries: Callable[[], bool] = lambda: False
        self._calls = calls

    def on_results(self, outputs: Iterable[Evaluated]) -> None:
        """Jobs of an earlier incarnation are ignored, here and below."""
        bred: list[Evaluated] = []
        for output in outputs:
            if output.job in self._evaluations:
                bred.append(output)
            elif submitted := self._submits.begun.get(output.job):
                self._take_in(bred)  # so that all are counted in the order in which they came
                bred = []
                self._count(submitted, output)
                waited_s = self._waited_s(output, 0)
                if not self._state.withhold(output.record, submitted.parents[0], output.seconds[0], waited_s):
                    self._state.outbox.post(output.record, waited_s=waited_s)
                self._state.outbox.expected.pop(output.record.id, None)
                self._state.islands.note_best(output.record)
                self._submits.end(output.job, output.record)
            else:
                for record in output.kept.values():
                    self._state.outbox.expected.pop(record.id, None)
        self._take_in(bred)

    def _count(self, order: Evaluate, output: Evaluated) -> None:
        ctx, state = self._ctx, self._state
        ctx.history.add(order, output, state.evaluations + 1, ctx.session, state.made + 1)
        state.count_results(len(output.fitness))
        state.spend(output.costs.values())
        state.prices.note_evaluations(output.costs.values())

    def _post(self, ids: Sequence[bytes], parents: Sequence[Parents], output: Evaluated) -> None:
        """The best of those that the outbox does not take stands for them all."""
        outbox, sign = self._state.outbox, self._ctx.sign
        floor, bar = outbox.floor_score, outbox.bar()
        scores = [each * sign for each in output.fitness]
        for offset, record in output.kept.items():
            if bar <= scores[offset] > floor:
                scores[offset], waited_s = -math.inf, self._waited_s(output, offset)
                is_withheld = self._state.withhold(record, parents[offset], output.seconds[offset], waited_s)
                outbox.post_own(record, waited_s, is_withheld)
        if (best := max(scores)) > floor:
            id = max(itertools.compress(ids, map(best.__eq__, scores)))
            outbox.note_dropped((best + 0.0, id), self._waited_s(output, output.began.index(min(output.began))))
        for id in ids if outbox.expected else ():
            outbox.expected.pop(id, None)

    def _waited_s(self, output: Evaluated, offset: int) -> float:
        """Since it was made. An evaluator may take long to hand a result over, as on a full core (P8)."""
        return max(0.0, self._ctx.evaluators_clock() - output.began[offset] - output.seconds[offset] - HAND_OVER_S)

    def _take_in(self, outputs: list[Evaluated]) -> None:
        if not outputs:
            return
        order, children = self._evaluations.end(itertools.chain.from_iterable([each.jobs for each in outputs]))
        output = Evaluated.joined(outputs)
        ids, parents, fitness, seconds, kept = order.ids, order.parents, output.fitness, output.seconds, output.kept
        self._count(order, output)
        self.gains.note(children, kept, parents.count(()))
        self._post(ids, parents, output)
        self._state.forget(ids)
        if all(parents):
            self._pace.note_evaluations(True, seconds)
        else:
            for kind in (False, True):
                self._pace.note_evaluations(kind, [s for s, p in zip(seconds, parents, strict=True) if bool(p) == kind])
        self._failures.note_successes(ids)
        self._repeats.note_new(at_random=False)  # they may have children that nobody has tried
        self._state.islands.add_results(islands := [child.island for child in children], parents, fitness, kept)
        self._migration.now_and_then(len(islands) - islands.count(WIDE))

    def on_failure(self, failure: Failed) -> None:
        state, failures, child = self._state, self._failures, None
        if failure.job in self._evaluations:
            order, (child,) = self._evaluations.end(range(failure.job, failure.job + 1))
        elif failure.job in self._submits.begun:
            order = self._submits.begun[failure.job]
        else:
            return
        id = order.ids[failure.job - order.job]
        is_stuck = (self._repeats.stuck and not self._passing_on.others_may_work) or self.has_only_paid_retries()
        failure = failures.with_patience(id, failure, child is not None, is_stuck)
        if was_made := failure.began and failure.error not in (WITHDRAWN, f"Infeasible: {OUTSIDE}"):
            state.count_failure(failure)
            self._ctx.history.add(order, failure, state.evaluations, self._ctx.session, state.made)
        state.outbox.expected.pop(id, None)
        if child is None:
            if was_made and not failure.infeasible:
                failures.log(failure, id, order.structures[0])
            self._submits.end(failure.job, failure)
        elif was_made:
            self._on_failed(child, failure)
        else:
            self._passing_on.put_off(child, failure)

    def _on_failed(self, child: Child, failure: Failed) -> None:
        self._state.forget([child.id])
        self._calls.note_failure(child, failure)
        self._pace.note_evaluations(bool(child.parents), [failure.seconds])
        if child.parents:
            self._state.islands.note_attempts(child.island)
        if failure.infeasible:
            self._failures.note_successes([child.id])
        else:
            self._failures.note(child.waiting, failure)
