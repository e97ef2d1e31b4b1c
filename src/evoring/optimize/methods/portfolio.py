"""Shares the children between CMA-ES and the island's own operators, by which of them is improving.

CMA-ES moves the continuous axes that the best member uses, and keeps that member's other values. It needs many steps
one after another, so it takes part only once every worker has had many results, and there is one for each entry of
its covariance. See journal/cma-es.md.
"""

import math
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from evoring.model.candidate import Structure, structure_id
from evoring.optimize.methods.strategy import Strategy
from evoring.optimize.methods.surrogate import Array

AXES = range(2, 101)  # with more, a covariance takes too long to learn
START_PER_WORKER = 96  # results
LEAST_SHARE, FAIR_SHARE, MOST_SHARE = 0.15, 0.6, 0.9  # of the children, for CMA-ES
SHARE_PER_SAVING = 1.3
MEMORY_PER_AXIS = 20  # children, over which an operator's gains fade
IDLE_GAIN = 1e-4  # for each child
FIRST_SPREAD, LATER_SPREAD = 0.1, 0.2
CENTRE_MEMBERS = 8
DOUBLINGS = 5  # of the generation's size, before it is small again
PATIENCE = 8  # results for each worker


class Credit(msgspec.Struct):
    gain: float = 0.0
    children: float = 1.0

    @property
    def rate(self) -> float:
        return self.gain / self.children

    def spend(self, axes: int) -> None:
        kept = 1 - 1 / (MEMORY_PER_AXIS * axes)
        self.gain, self.children = self.gain * kept, self.children * kept + 1


class Asked(msgspec.Struct, array_like=True):
    generation: int
    place: int
    point: Any
    due: int  # the count of results at which it is given up


class Portfolio(msgspec.Struct):
    strategy: Strategy | None = None
    base: Any = None  # the point whose other values the strategy keeps
    runs: int = 0
    results: int = 0
    workers: int = 1
    best: float = math.inf
    ours: Credit = msgspec.field(default_factory=Credit)  # what the strategy has added to that best
    theirs: Credit = msgspec.field(default_factory=Credit)  # what all else has, on any peer
    pursuit: Credit = msgspec.field(default_factory=Credit)  # what the strategy has added to its own best, as a loss
    asked: dict[bytes, Asked] = {}  # by the id of the structure

    def observe(self, id: bytes, loss: float) -> None:
        """Of any evaluation. A child that turned out to be known, or went to another machine, never has one."""
        self.results += 1
        for each in [each for each, asked in self.asked.items() if each == id or asked.due <= self.results]:
            asked, strategy = self.asked.pop(each), self.strategy
            assert strategy
            before = strategy.best
            strategy.tell(asked.generation, asked.place, asked.point, loss if each == id else math.inf)
            self.pursuit.spend(len(asked.point))
            self.pursuit.gain += before - strategy.best if before < math.inf else 0.0

    def propose(
        self,
        members: Array,
        losses: Array,
        continuous: NDArray[np.bool_],
        decode: Callable[[list[float]], Structure],
        rng: Generator,
    ) -> Structure | None:
        """A child of CMA-ES, or None if it is the island's turn. The best member comes first."""
        if self.results < max(START_PER_WORKER * self.workers, continuous.sum() ** 2):
            return None
        self._credit(losses)
        if self.strategy:
            self.strategy.advance(rng)
        if not self.strategy or self.strategy.has_ended:
            self._restart(members, continuous & ~np.isnan(members[0]), rng)
        asked = self.strategy.ask() if self.strategy and rng.random() < self._share(self.strategy) else None
        (self.ours if asked else self.theirs).spend(len(continuous))
        if not asked:
            return None
        point = self.base.copy()
        point[continuous & ~np.isnan(point)] = asked[2]
        structure = decode(point.tolist())
        if (id := structure_id(structure)) in self.asked:  # as in a corner of the cube
            self.observe(id, math.inf)
        self.asked[id] = Asked(*asked, self.results + PATIENCE * self.workers)
        return structure

    def _share(self, strategy: Strategy) -> float:
        """A run gains nothing until it has caught up, so its prospects count too."""
        share = (self.ours.rate + FAIR_SHARE * IDLE_GAIN) / (self.ours.rate + self.theirs.rate + IDLE_GAIN)
        if strategy.best - self.best < self.pursuit.rate * self.results:
            share = max(share, FAIR_SHARE)
        if self.runs == 1:
            share = max(share, SHARE_PER_SAVING * strategy.saving)
        return min(max(share, LEAST_SHARE), MOST_SHARE)

    def _credit(self, losses: Array) -> None:
        """A gain counts by the island's spread of losses, so that early and late ones weigh alike."""
        if losses[0] < self.best < math.inf:
            finder = self.ours if self.strategy and self.strategy.best == losses[0] else self.theirs
            finder.gain += float((self.best - losses[0]) / (max(losses[len(losses) // 2], self.best) - losses[0]))
        self.best = min(self.best, float(losses[0]))

    def _restart(self, members: Array, free: NDArray[np.bool_], rng: Generator) -> None:
        """The first run starts among the best members. Later ones start anywhere, with ever larger generations."""
        self.strategy, self.base, self.asked, self.pursuit = None, members[0].copy(), {}, Credit()
        if (axes := int(free.sum())) in AXES:
            size = max(int(6 + 4.5 * math.log(axes)), self.workers) * 2 ** (self.runs % DOUBLINGS)
            mean = rng.uniform(0.3, 0.7, axes) if self.runs else np.nanmean(members[:CENTRE_MEMBERS, free], 0)
            self.strategy = Strategy.start(mean, LATER_SPREAD if self.runs else FIRST_SPREAD, size, rng)
            self.runs += 1
