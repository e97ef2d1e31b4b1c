"""The problem of the runs that `minimize` and `maximize` make: it calls the caller's function, in an evaluator."""

import math
from collections.abc import Callable, Sequence
from random import Random
from typing import Any, TypeVar

from evoring.evaluate import weights
from evoring.evaluate.trial import discard_trial, has_a_trial
from evoring.evaluate.watch import audit
from evoring.evaluate.workers import generators
from evoring.model.candidate import Candidate, Infeasible, Result, Structure
from evoring.model.search import ProblemSettings
from evoring.optimize import task
from evoring.optimize.methods import randomness
from evoring.optimize.methods.thrift import Thrift
from evoring.optimize.problem import FunctionProblem
from evoring.optimize.resuming import absences, undeclared
from evoring.optimize.resuming.additions import Additions
from evoring.optimize.resuming.reads import TRIES, Reads
from evoring.optimize.shipping import packing
from evoring.optimize.shipping.doubts import Doubts

T = TypeVar("T")


class CallersProblem(FunctionProblem):
    def __init__(self) -> None:
        self._task = given = task.inherited or packing.unpack()
        super().__init__(given.function, given.space)
        in_order = {path: text for path, text in self.identity.items() if path in given.identity}  # of the run's layout
        self.identity = in_order | given.identity
        self._doubts, self._thrift = Doubts(given.scratch), Thrift(True) if given.is_timed else None
        self._reads: Reads | None = None
        self._additions: Additions | None = None
        self._common = given.children or self._common
        # A function that is not noisy may copy a seeded generator, as scikit-learn's `clone` does, and so depend on it.
        self._is_drawn_from = given.drawn_from or bytearray(len(given.generators))
        if task.inherited:
            self._doubts.begin()
        generators.reseed_globals()
        self._untried: list[tuple[int, object]] = []
        for index, generator in enumerate(self._task.generators):
            if self._task.noisy or self._is_drawn_from[index]:
                generators.reseed(generator)
            else:
                self._untried.append((index, generators.state_of(generator)))

    def use_settings(self, settings: ProblemSettings) -> None:
        super().use_settings(settings)
        if self._task.must_declare:
            undeclared.hold_at_a_program(self._task.scratch)
        if "version" not in self.identity and not self._task.has_joined:
            absences.announce()
            call = self._task.scratch, self._task.began_ns
            self._reads = Reads(*call, settings)
            if settings.noisy:
                self._additions = Additions(*call, (*settings.inputs, *settings.outputs))

    def _watching(self, call: Callable[[], T], objects: list[object], tries: int = 1) -> T:
        if not self._reads:
            return super()._watching(call, objects)
        self._reads.begin()
        for name in self._task.variables:
            audit.note_variable(name)
        if self._additions:
            self._additions.begin()
        try:
            result = super()._watching(call, objects)
        except BaseException:
            if self._counts(self._reads, tries):
                raise
        else:
            if self._counts(self._reads, tries):
                return result
        weights.job.show_life()  # each try has the whole timeout
        return self._watching(call, objects, tries + 1)

    def _counts(self, reads: Reads, tries: int) -> bool:
        """Only a repeat shows whether it was the function that read changed data. A trial would resume instead."""
        can_repeat = not (tries >= TRIES or self.is_spent or has_a_trial())
        if (changed := reads.end()) and not can_repeat:
            reads.refuse(changed)
        if self._additions:
            self._additions.end()
        if reads.was_overtaken and has_a_trial() and not (reads.had_children or self.is_spent):
            can_repeat = discard_trial()  # too dear for what may be a child's log
        return not (changed or (reads.was_overtaken and can_repeat))

    def random(self, rng: Random) -> Structure:
        seed = None if self._task.has_joined else self.identity.get("seed")
        return super().random(rng if seed is None else randomness.next_draw(self._task.scratch, int(seed)) or rng)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        self._doubts.note(structure)
        try:
            result = super().evaluate(structure, parents)
            if isinstance(result.fitness, float) and not math.isfinite(result.fitness):  # as for an error it caught
                self._doubts.hold_failure()
        except Exception as error:
            if not isinstance(error, Infeasible):
                self._doubts.hold_failure()
            raise
        finally:
            self._task.flush()
        return self.evaluate(structure, parents) if self._has_drawn_alike() else result

    def _evaluate_batch(self, structures: list[Structure], parents: Sequence[Sequence[Candidate]]) -> list[Any]:
        """If it fails, its structures come again alone, and raise any doubt then."""
        self._doubts.note(structures[0])
        try:
            outcomes = super()._evaluate_batch(structures, parents)
        finally:
            self._task.flush()
        return self._evaluate_batch(structures, parents) if self._has_drawn_alike() else outcomes

    def _has_drawn_alike(self) -> bool:
        if not self._untried:
            return False
        untried, self._untried = self._untried, []
        drawn_from = [index for index, state in untried if generators.state_of(self._task.generators[index]) != state]
        for index in drawn_from:  # every evaluator's first draw is the same, which would hide the noise
            self._is_drawn_from[index] = True
            generators.reseed(self._task.generators[index])
        return bool(drawn_from)
