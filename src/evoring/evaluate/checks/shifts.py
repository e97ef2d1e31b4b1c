"""Holds a machine whose varying scores have shifted, whatever the cause. Each machine judges only itself.

It draws the structure of the run's baseline until `shift_test` has a verdict: before its first job, after a change of
its inputs, at the finish, and once in `EVERY` evaluations. Long tests put the next ones off, so that draws stay within
`SHARE`. A sound test clears the results before it. A shift flags those since, and the peer stops.

A baseline that is not in the run file comes from `baselines`. Peers pass it on with what is flagged, beneath the ring
as `samples` are, so that a newcomer is tested before it applies. See journal/shifts.md.
"""

import asyncio
import dataclasses
import math
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from evoring.evaluate.checks import noise
from evoring.evaluate.checks.baselines import MISSES, Drawing, Maker, without_draws
from evoring.evaluate.checks.reproduction import Subject
from evoring.evaluate.checks.samples import Exchange, News
from evoring.evaluate.checks.shift_test import FIRM, Shift, ShiftTest, begin_test
from evoring.evaluate.checks.state import CheckState, Standing, Tested
from evoring.model.baseline import Baseline, Flagged
from evoring.model.limits import LARGE_ARRAYS
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, Run
from evoring.peer.context import Context
from evoring.peer.orders import Evaluate, Evaluated
from evoring.peer.ports import Ports

EVERY = 200  # evaluations
SHARE = 0.01
SPARE_DRAWS = 64  # that a quiet time may save up
LEAST_GAP_S = 0.25  # between tests, since quick results come only so often
FIRM_WORKERS, MOST_WORKERS = 4, 16  # that draw at once; the latter once a test is `SUSPICIOUS`
SUSPICIOUS = 4  # draws
SLOW_ROUNDS = 10  # of slow evaluations, after which a machine can afford a test at the finish
NEWCOMERS_S = 600.0  # the slowest draw for which a new machine waits
SAVE_EVERY_S, TELL_EVERY_S = 10.0, 30.0
ASK_EVERY_S, PATIENCE_S = 0.25, 2.0
SHIFTED = "has shifted from about"
FLAGGED = "These results are flagged, as they may have wrong scores:"


def finding(shift: Shift, flagged: Flagged | None = None) -> str:
    name = "the fitness" if shift.objective == "fitness" else f"the objective {shift.objective}"
    digits = next((each for each in (3, 6) if f"{shift.before:.{each}g}" != f"{shift.now:.{each}g}"), 17)
    found = f"{name} of one structure {SHIFTED} {shift.before:.{digits}g} to about {shift.now:.{digits}g}"
    return f"{found}. {FLAGGED} those of {flagged.in_words()}" if flagged else found


def advice(shift: Shift, run: Run) -> str:
    measured = msgspec.json.encode([*(run.problem.measured or ()), shift.objective]).decode()
    if run.problem.is_a_call:
        anew, declare = "give a new dir and this one as start_from", f"pass measured={measured}"
    else:
        anew, declare = "use `evoring fork --rescore`", f"set `measured = {measured}` under [problem]"
    remedy = f"Restore what the function reads, or mend this machine, and resume. To score all results again, {anew}"
    is_declared = run.problem.may_be_measured(shift.objective)
    remedy += ". What each evaluator draws only once, such as a split of the data, needs a fixed seed"
    return remedy if is_declared else f"{remedy}. If it varies with the machine, as a time does, {declare}"


class Shifts:
    def __init__(
        self, run: Run, state: CheckState, network: Exchange, kept: Tested, has_varying_objective: Callable[[], bool]
    ) -> None:
        self.baseline = run.reference.baseline.merged(kept.baseline)
        self.workers: Callable[[], Sequence[Subject]] = list  # the pool's, that are ready
        self.slots = self.batch = 1  # a draw may take as long as a whole batch
        self.hold_results: Callable[[bool], None] = lambda holds: None  # tells its workers `holds_results`
        self._run, self._state, self._network = run, state, network
        self._is_needed: Callable[[], bool] = lambda: run.problem.noisy or has_varying_objective()
        self._now = asyncio.get_running_loop().time
        self.drawing = Drawing()
        self._maker = Maker(run, state, kept.draft, self.drawing, self._on_draft)
        self._ctx: Context | None = None
        self._is_new = not state.passes.hashes
        self._asking: asyncio.Task[None] | None = None
        self._answered: set[str] = set()
        self._test: ShiftTest | None = None
        self._is_firm, self._is_owed = False, True
        self._vouches = False  # for a baseline that was complete when the test began
        self._unchecked = self._saved_unchecked = kept.unchecked  # from the first result after the last sound test
        self._uncovered: Flagged | None = None  # likewise, of those since the open test began
        self._results = self._tested_at = self._verified = 0  # of this process: now, and when those tests began
        self._latest = 0.0  # when the last of them began
        self._credit = SPARE_DRAWS / 4  # draws, of which the first tests take some
        self._turn = 0
        self._began_at = self._saved_at = self._told_at = -math.inf
        network.hear_news = self._hear

    def attached_to(self, ports: Ports) -> Ports:
        def on_evolving(node: Any) -> None:
            self._ctx = node.ctx
            self.hold_results(self.holds_results)
            self._gossip()
            ports.on_evolving(node)

        flagged = lambda: self._run.problem.still_flagged(self.baseline)  # noqa: E731
        return dataclasses.replace(ports, on_evolving=on_evolving, verify=self.verify, flagged=flagged)

    @property
    def holds_results(self) -> bool:
        """Whether workers must ask before they hand over any, so that `precede` sees the first."""
        return self._maker.holds_results and self._is_the_maker

    async def precede(self, worker: Subject, record: Record, has_parents: bool, seconds: float) -> bool:
        """Whether the job must be done again, as the baseline has been drawn meanwhile."""
        if self.holds_results:
            body = record.open()
            first = without_draws(body.structure, body.origin.time if body.origin else 0.0, seconds)
            await self._maker.precede(worker, first, has_parents and self._may_inherit, self.slots)
        return self._maker.is_too_early(worker, seconds)

    async def admit(self, worker: Subject, has_new_inputs: bool) -> None:
        """Returns once the worker may take jobs."""
        if self._run.problem.noisy and not (self.baseline.structure or self._state.has_passed.is_set()):
            self._asking = self._asking or asyncio.create_task(self._ask_the_seeds())
            await asyncio.shield(self._asking)
        self._is_owed |= has_new_inputs
        may_wait = self._is_quick or self._state.began_as == Standing.REFUSED
        may_wait |= self._is_new and self._compared.seconds < NEWCOMERS_S
        while self._is_owed and may_wait and self._test:
            await self._help_or_wait(worker)
        if self._is_owed and may_wait:
            self._begin(is_firm=True)
        while (self._test and self._is_firm and (may_wait or self._results)) or worker in self.drawing.workers:
            await self._help_or_wait(worker)

    def note(self, order: Evaluate, results: Evaluated) -> None:
        """For all results that are handed over."""
        if not (self.baseline.draws or self._is_needed()) or self._state.refusal:
            return
        self.hold_results(self.holds_results)
        self._results += (count := len(results.fitness))
        self._credit = min(self._credit + count * SHARE / self.batch, SPARE_DRAWS)
        span, self._latest = Flagged(min(results.began), order.peer), max(self._latest, *results.began)
        self._uncovered = min(self._uncovered or span, span)
        if not self._unchecked or span < self._unchecked:
            self._unchecked = span
            self._save(at_once=not self._saved_unchecked)
        is_due = self._results - self._tested_at >= EVERY and self._credit > 0
        if not self._test and (self._is_owed or (is_due and self._now() - self._began_at >= LEAST_GAP_S)):
            self._begin(is_firm=self._is_owed)
        if self._test:
            self._summon()
        elif self._is_the_maker and self._ctx and (due := self._maker.due(count * (len(self._ctx.members.up) or 1))):
            at = results.job - order.job
            latest = without_draws(order.structures[at], results.began[0], results.seconds[0])
            for worker in self._in_turn()[:due]:
                inherits = bool(order.parents[at]) and self._may_inherit
                worker.spawn(self._maker.grow(worker, latest, inherits))
        if self._now() - self._told_at > TELL_EVERY_S:
            self._gossip()

    async def verify(self, again: bool = False) -> bool:
        """Returns once a firm test has followed all results so far, if the run has one and can afford it.

        `again` is for a caller that has evaluated something which `note` does not see.
        """
        results = self._results = self._results + again
        while self._state.refusal or (self._verified < results and self._can_verify):
            if not (self._test or self._state.refusal):
                self._begin(is_firm=True)
            self._summon()
            await self.drawing.change()
        while self.drawing.workers and self._is_quick and self._maker.draft.seconds < SLOW_REFERENCE_S:
            await self.drawing.change()  # the finish would kill a spare draw, perhaps while it holds a lock
        return True

    @property
    def _compared(self) -> Baseline:
        return self.baseline if self.baseline.structure else self._maker.first_draws

    @property
    def _has_a_test(self) -> bool:
        """Not if nothing varies in the baseline of a run without noise."""
        return bool(draws := self._compared.draws) and ShiftTest(draws, self._run.problem).is_open

    @property
    def _can_verify(self) -> bool:
        return self._has_a_test and (self._is_quick or self._results >= SLOW_ROUNDS * self.slots)

    @property
    def _may_inherit(self) -> bool:
        return not self._run.problem.is_a_call or LARGE_ARRAYS in self._run.identity

    @property
    def _is_quick(self) -> bool:
        return self._compared.seconds < SLOW_REFERENCE_S

    @property
    def _is_the_maker(self) -> bool:
        ctx = self._ctx
        return not self.baseline.structure and ctx is not None and ctx.me <= next(iter(ctx.members.up), ctx.me)

    def _begin(self, is_firm: bool) -> None:
        if self._has_a_test:
            self._test = begin_test(self._compared.draws, self._run.problem, FIRM * is_firm * self._is_quick)
            self._vouches = self._maker.is_complete
            self._is_firm, self._is_owed, self.drawing.misses = is_firm, False, 0
            self._tested_at, self._began_at, self._uncovered = self._results, self._now(), None

    @property
    def _room(self) -> int:
        """For more workers to draw."""
        if not self._test or self._state.refusal:
            return 0
        at_first = FIRM_WORKERS if self._is_firm and self._is_quick and self.baseline.draws else 1
        return (MOST_WORKERS if len(self._test.draws) >= SUSPICIOUS else at_first) - len(self.drawing.workers)

    def _in_turn(self) -> list[Subject]:
        workers, self._turn = [each for each in self.workers() if each not in self.drawing.workers], self._turn + 1
        return [workers[(self._turn + at) % len(workers)] for at in range(len(workers))]

    def _summon(self) -> None:
        for worker in self._in_turn()[: self._room] if self._room > 0 else ():
            worker.spawn(self._help(worker))

    async def _help_or_wait(self, worker: Subject) -> None:
        if not await self._help(worker):
            await self.drawing.change()

    async def _help(self, worker: Subject) -> bool:
        """With the open test, for as long as that has room. Whether it had any."""
        had_room = False
        while (test := self._test) and self._room > 0 and worker not in self.drawing.workers:
            had_room = True
            if self.drawing.misses >= MISSES:
                self._end(is_sound=False)
            else:
                await self.drawing.by(worker, self._draw(worker, test))
        return had_room

    async def _draw(self, worker: Subject, test: ShiftTest) -> bool:
        self._credit -= 1
        found = await self.drawing.draw(worker, noise.subject_of(self._compared.structure))
        if found and test is self._test and test.is_open:
            test.add(noise.scores_of(found))
        if test.shift and test is self._test and not self.baseline.structure:
            await self._maker.doubt(worker)
        if found and test is self._test and not self._state.refusal:
            if test.shift:
                await self._hold(test.shift, origin.time if (origin := found.open().origin) else 0.0)
            elif not test.is_open:
                self._end(is_sound=True)
        return found is not None

    def _end(self, is_sound: bool) -> None:
        """Draws that fail show no shift. A machine that has no results yet is tested again once it has."""
        self._test, self.drawing.misses = None, 0
        if self._is_firm:
            self._verified = self._tested_at
        if not (is_sound or self._results):
            self._tested_at = -EVERY
        if self._vouches:
            self._adopt()
        if is_sound and self._unchecked:
            self._unchecked = self._uncovered
            self._save(at_once=self._is_firm)
        self.drawing.wake()

    async def _hold(self, shift: Shift, now: float) -> None:
        until, is_measured = max(now, self._latest), self._run.problem.may_be_measured(shift.objective)
        flagged = self._unchecked and Flagged(
            self._unchecked.since, self._unchecked.peer, until, shift.objective, is_measured
        )
        if flagged:
            self.baseline = self.baseline.merged(Baseline(flagged=(flagged,)))
            flagged = next((each for each in self.baseline.flagged if each.since == flagged.since), flagged)
            self._save()
            self._tell(self._others())
        await self._state.refuse(finding(shift, flagged), advice(shift, self._run))

    def _on_draft(self) -> None:
        if self._maker.is_complete and self._maker.is_spread and self._maker.first_draws.draws:
            self._is_owed |= not self.baseline.structure  # a shift among its draws would hide itself
        elif self._maker.is_complete:
            self._adopt()
        elif not self._results:
            self._is_owed = False
        self._save(at_once=not self._maker.holds_results)

    def _adopt(self) -> None:
        if not self.baseline.structure:
            self.baseline, self._is_owed = self.baseline.merged(self._maker.draft), False
            self._test, self._tested_at = None, self._results
            self._tell(self._others())
            self._save()

    def _save(self, at_once: bool = True) -> None:
        """An older `unchecked` only flags more."""
        if at_once or self._now() - self._saved_at > SAVE_EVERY_S:
            self._saved_at, self._saved_unchecked = self._now(), self._unchecked
            draft = Baseline() if self.baseline.structure or self._maker.holds_results else self._maker.draft
            self._state.keep(Tested(self.baseline, self._unchecked, draft))

    def _others(self) -> list[str]:
        rows = self._ctx.members.rows.values() if self._ctx else ()
        return sorted({row.address for row in rows} - {self._network.address})

    def _tell(self, addresses: Sequence[str], asks: bool = False) -> None:
        for address in addresses:
            self._network.tell(address, News(self._network.address, self.baseline, asks))

    def _gossip(self) -> None:
        """With one member after another, beginning at the next. All have what the run file has."""
        self._told_at, self._turn = self._now(), self._turn + 1
        is_lacking = self._is_needed() and not self.baseline.structure
        if (is_lacking or self.baseline != self._run.reference.baseline) and (others := self._others()):
            self._tell([others[(self._turn + sum(each < self._network.address for each in others)) % len(others)]])

    async def _ask_the_seeds(self) -> None:
        deadline = self._now() + (PATIENCE_S if self._state.is_applicant else ASK_EVERY_S)
        while not self.baseline.structure and len(self._answered) < len(self._network.seeds) and self._now() < deadline:
            self._tell(self._network.seeds, asks=True)
            await asyncio.sleep(ASK_EVERY_S / 5)

    def _hear(self, news: News) -> None:
        self._answered.add(news.sender)
        old, self.baseline = self.baseline, self.baseline.merged(news.baseline)
        if (old.structure, old.draws) != (self.baseline.structure, self.baseline.draws):
            self._test, self._is_owed, self._verified, self._maker.holds_results = None, True, 0, False
            self.drawing.wake()
        if old != self.baseline:
            self._save()
        if news.asks or news.baseline != self.baseline:
            self._tell([news.sender])
