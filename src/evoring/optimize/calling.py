"""The problem of the runs that `minimize` and `maximize` make: it calls the caller's function, in an evaluator."""

import math
from collections.abc import Sequence
from random import Random

from evoring.model.candidate import Candidate, Infeasible, Result, Structure
from evoring.optimize import randomness, shipping, task
from evoring.optimize.doubts import Doubts
from evoring.optimize.problem import FunctionProblem


class CallersProblem(FunctionProblem):
    def __init__(self) -> None:
        self._task = given = task.inherited or shipping.unpack()
        super().__init__(given.function, given.space)
        self.identity = given.identity
        self._doubts = Doubts(given.scratch)
        if task.inherited:
            self._doubts.begin()
        randomness.reseed_globals()
        for generator in given.generators if given.noisy else ():
            randomness.reseed(generator)
        # A function that is not noisy may copy a seeded generator, as scikit-learn's `clone` does, and so depend on it.
        self._untried = [] if given.noisy else [(each, randomness.state_of(each)) for each in given.generators]

    def random(self, rng: Random) -> Structure:
        seed = self.identity.get("seed")
        return super().random(rng if seed is None else randomness.next_draw(self._task.scratch, int(seed)))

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
        untried, self._untried = self._untried, []
        drawn_from = [each for each, state in untried if randomness.state_of(each) != state]
        for generator in drawn_from:  # every evaluator's first draw is the same, which would hide the noise
            randomness.reseed(generator)
        return self.evaluate(structure, parents) if drawn_from else result
