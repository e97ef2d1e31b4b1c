"""A real problem in a drill. It gets the fitness log that the workload writes, so that the checker can judge it."""

import math
import os
import time
from collections.abc import Sequence
from typing import Any

import msgspec

from evoring.evaluate import problem as user_code
from evoring.evaluate.protocol import CHECKING
from evoring.model.candidate import Candidate, Result, Structure, structure_id
from evoring.model.search import ProblemSettings
from evoring.proving.history import Evaluation, digest
from evoring.proving.sim.evaluator import Logged
from evoring.proving.workload import fitness_log

FACTORY = "evoring.proving.drill.observed:Observed"


class Observed(Logged):
    def __init__(self, *, log: str, problem: dict[str, Any]) -> None:
        logging = fitness_log(log)  # before the problem changes the working folder
        super().__init__(user_code.load(msgspec.convert(problem, ProblemSettings)), 0.0, *logging, time.time)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        fitness, weights, begin, cpu_s = None, "", time.time(), time.process_time()
        try:
            result = self._problem.evaluate(structure, parents)
            fitness, weights = float(result.fitness) if math.isfinite(result.fitness) else None, digest(result.weights)
            return result
        finally:
            id, cpu_s = structure_id(structure).hex(), time.process_time() - cpu_s
            if CHECKING not in os.environ:
                kind: Any = "new" if parents else "fill"
                self._log(Evaluation(begin, time.time(), *self._process, id, kind, fitness, cpu_s, weights=weights))
