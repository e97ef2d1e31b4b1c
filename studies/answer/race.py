"""One run of one method on one problem."""

import math
from dataclasses import dataclass, field
from random import Random
from typing import Any

from studies.answer.problems import Problem


class Over(KeyboardInterrupt):
    """The target or the time limit is reached. The simulator lets this kind of exception through."""


@dataclass(frozen=True)
class Conditions:
    cost_s: float = 0.8
    """The mean time of an evaluation. Each takes 0.5 to 1.5 times that."""
    breed_s: float = 0.001
    """What breeding a child takes of its evaluator's time."""
    width: int = 8
    """The cores of each peer."""
    churn: float = 0.03
    """The share of the peers that crash in a minute. Central methods never fail."""
    weights_bytes: int = 0
    """What each child inherits."""
    noise: float = 0.0
    """The standard deviation of a score. With noise, the true loss of the ring's winner must reach the target."""
    zones_round_trip_s: float = 0.0
    """If not 0, the peers are in three zones, so far apart."""
    cut: tuple[float, float] = (0.0, 0.0)
    """When a partition cuts off 40% of the peers, and for how long."""
    target: float | None = None
    """In place of the problem's."""
    limit_s: float = 5000.0
    """A run that takes longer has missed."""
    islands: str = "{}"
    """JSON that changes evoring's settings."""
    pygmo: str | None = None
    """A virtual environment with pygmo, for the method of that name."""
    propulate: str | None = None
    """A virtual environment with Propulate and MPICH, for the method of that name."""


@dataclass
class Outcome:
    seconds: float = math.inf  # to the target
    ended_s: float = 0.0
    loss: float = math.inf  # of the last answer
    evaluations: int = 0
    notes: dict[str, float] = field(default_factory=dict)


class Race:
    def __init__(self, problem: Problem, conditions: Conditions, cores: int, seed: int) -> None:
        self.problem, self.conditions, self.cores, self.seed = problem, conditions, cores, seed
        self.rng, self.outcome = Random(seed), Outcome()
        self.target = problem.target if conditions.target is None else conditions.target

    def cost_s(self, structure: Any = None) -> float:
        return self.conditions.cost_s * self.rng.uniform(0.5, 1.5)

    def score(self, loss: float) -> float:
        self.outcome.evaluations += 1
        return loss + self.rng.gauss(0, self.conditions.noise) if self.conditions.noise else loss

    def answer(self, loss: float, at_s: float) -> None:
        """The true loss of what the method's user would take now. Raises Over."""
        self.outcome.loss, self.outcome.ended_s = loss, at_s
        if loss <= self.target:
            self.outcome.seconds = at_s
        if loss <= self.target or at_s > self.conditions.limit_s:
            raise Over
