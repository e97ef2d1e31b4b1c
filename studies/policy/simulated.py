"""The same problems on the real peer code, in the simulator, to check the model against."""

from collections.abc import Sequence
from random import Random

import numpy as np

from evoring.model.candidate import Candidate, Result, Structure
from evoring.model.search import IslandSettings
from studies.policy.problems import PROBLEMS, Problem
from studies.rings import Setting, run_ring


class OneAtATime:
    def __init__(self, problem: Problem) -> None:
        self._problem = problem

    def random(self, rng: Random) -> Structure:
        return self._problem.random(1, np.random.default_rng(rng.getrandbits(64)))[0].tolist()

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        first, second = (np.array([parent.structure]) for parent in parents)
        return self._problem.breed(first, second, np.random.default_rng(rng.getrandbits(64)))[0].tolist()

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        return Result(-float(self._problem.loss(np.array([structure]))[0]))


def losses(peers: int, evaluations: int, problem: str, seed: int) -> list[tuple[int, float]]:
    scalar = OneAtATime(PROBLEMS[problem](np.random.default_rng(seed)))
    evaluated, _ = run_ring(scalar, Setting(peers, evaluations, IslandSettings(wide=False)), seed)
    return [(made, -each.fitness) for made, each in enumerate(evaluated, 1)]
