"""One run of CMA-ES, in which a model ranks most of each generation.

The points of a generation are evaluated in the order in which the model ranks them. Once the model also ranks the
latest results well, it ranks the rest, and the next generation begins. On a rugged function that never happens, and
this is plain CMA-ES. Results may come late, in any order, or never. Late ones are ranked with the others.
"""

import functools
import math
import os
import runpy
import sys
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.random import Generator

from evoring.evaluate.watch.audit import is_installed
from evoring.optimize.methods.surrogate import Array

MOST_POINTS = 120  # that the model is fitted to
OLDEST, TIMELY_SHARE = 2, 0.25  # a result may be so many generations late, if this share of a generation's is not
STALLED_GENERATIONS = 30
LISTED_POINTS = 64  # of a generation
JUDGED_POINTS = 18
LATE_PER_TIMELY = 16  # results; with fewer timely ones, a model is judged on stale points alone
GOOD_AGREEMENT = 0.6  # Kendall's tau
POOR_AGREEMENT = 0.35  # then the model is not fitted again within the generation
RESULTS_PER_STEP, MOST_STEPS, WHOLE_STEPS = 4, 4, 2
SAVING_GENERATIONS = 7
LENGTH = 2.0  # of the kernel, in median distances of the points from the mean
NUGGET = 1e-10
OUTSIDE_PENALTY = 0.1  # in shares of the ranking, for one standard deviation beyond a bound


@functools.cache
def cma_class() -> Any:
    """From its own file, as the package takes a second to import scipy, and the user may have a `cmaes` too."""
    folders = sorted(sys.path, key=lambda folder: not is_installed(folder))
    return runpy.run_path(next(filter(os.path.isfile, (f"{each}/cmaes/_cma.py" for each in folders))))["CMA"]


class Told(NamedTuple):
    age: int  # in generations
    point: Array  # which may lie outside the cube
    loss: float  # infinite if there is none


class Strategy(msgspec.Struct):
    """Over the unit cube. The fields that are typed `Any` hold arrays, but for `cma`."""

    cma: Any
    points: Any  # the latest that were evaluated
    losses: Any
    generation: Any = None  # its first points, in the order in which they are evaluated
    judge_at: int = 1  # results
    best: float = math.inf
    saving: float = 1.0  # the share of recent points that needed no evaluation
    stall: int = 0  # results since the best
    best_at: int = 0  # its generation

    @classmethod
    def start(cls, mean: Array, spread: float, size: int, rng: Generator) -> "Strategy":
        strategy = cls(cma_class()(mean, spread, population_size=size), np.zeros((0, len(mean))), np.zeros(0))
        strategy.generation = strategy._sample(min(size, LISTED_POINTS), rng)
        return strategy

    @property
    def size(self) -> int:
        return int(self.cma.population_size)

    @property
    def has_ended(self) -> bool:
        lengths = self._shape()[1]
        is_flat = len(self.losses) >= JUDGED_POINTS and np.ptp(self.losses) <= 1e-9 * abs(self.best)
        is_sound = max(1e-13, lengths.max() / 1e7) < lengths.min() < 10
        is_stalled = (
            self.stall > 10 * self.size + 30 * len(lengths) and self.cma.generation > self.best_at + STALLED_GENERATIONS
        )
        return bool(is_flat or not is_sound or is_stalled)

    def ask(self, place: int, seed: int) -> Array:
        """Beyond the listed points, any number of others."""
        if place < len(self.generation):
            return np.asarray(self.generation[place])
        directions, lengths = self._shape()
        return np.asarray(
            self.cma.mean + directions @ (np.random.default_rng(seed).standard_normal(len(lengths)) * lengths)
        )

    def advance(self, results: Sequence[Told], rng: Generator, is_whole: bool = False) -> int:
        """To the next generation, with all results since this one began. Or else gives how many more it needs.

        If generations are evaluated whole, the model saves no evaluation, but takes further steps.
        """
        count, size = sum(not each.age for each in results), self.size
        usable = [each for each in results if each.age <= OLDEST]
        lacking = max(size - len(usable), math.ceil(TIMELY_SHARE * size) - count, 0)
        if lacking and (count < self.judge_at or self.judge_at >= size):
            return lacking if self.judge_at >= size else min(lacking, self.judge_at - count)
        self._note(results)
        model, agreement = self._fit()
        is_good, is_poor = agreement >= GOOD_AGREEMENT, agreement < POOR_AGREEMENT
        if lacking and not is_good:
            return lacking if is_poor else min(lacking, count)
        if lacking:
            points = np.vstack([self.generation, self._sample(size - len(self.generation), rng)])
            self._select(points, model(points))
        else:
            self._select(np.array([each.point for each in usable]), np.array([each.loss for each in usable]))
        # Many workers bring many late results for each timely one, and the model alone then takes further steps.
        is_known = is_good and 2 * len(self.points) >= len(self.cma.mean) ** 2  # or those steps would go astray
        steps = is_known * (WHOLE_STEPS if is_whole else min(len(results) // (RESULTS_PER_STEP * count), MOST_STEPS))
        for _ in range(steps):
            self._select(points := self._sample(size, rng), model(points))
        points = self._sample(min(size, LISTED_POINTS), rng)
        self.generation = points[np.argsort(model(points))]
        self.saving += (max(0.0, 1 - len(results) / ((1 + steps) * size)) - self.saving) / SAVING_GENERATIONS
        self.judge_at = size if is_poor or is_whole else max(1, len(results) // LATE_PER_TIMELY)
        return 0

    def _note(self, results: Sequence[Told]) -> None:
        for each in results:
            self.best, self.stall = (each.loss, 0) if each.loss < self.best else (self.best, self.stall + 1)
        self.best_at = self.cma.generation if self.stall < len(results) else self.best_at
        scored, most = (
            [each for each in results if each.loss < math.inf],
            min(MOST_POINTS, 20 + len(self.cma.mean) ** 2),
        )
        self.points = np.vstack([self.points, *(each.point.clip(0, 1) for each in scored[-most:])])[-most:]
        self.losses = np.append(self.losses, [each.loss for each in scored[-most:]])[-most:]

    def _shape(self) -> tuple[Array, Array]:
        """The distribution's principal axes, as columns, and its standard deviation along each."""
        directions, lengths = self.cma._eigen_decomposition()
        return directions, lengths * self.cma._sigma

    def _select(self, points: Array, losses: Array) -> None:
        """Of more than a generation, the best and the worst count."""
        directions, lengths = self._shape()
        outside = ((points - points.clip(0, 1)) ** 2 / (directions**2 @ lengths**2)).sum(1)
        order = np.argsort(np.argsort(np.argsort(losses)) / len(points) + OUTSIDE_PENALTY * outside)
        chosen = [*order[: self.size // 2], *order[len(order) - self.size + self.size // 2 :]]
        self.cma.tell([(points[at], rank) for rank, at in enumerate(chosen)])

    def _sample(self, count: int, rng: Generator) -> Array:
        """Steps at right angles to each other tell more than independent ones."""
        directions, lengths = self._shape()
        steps = rng.standard_normal((count, len(lengths)))
        for some in np.split(steps, range(len(lengths), len(steps), len(lengths))) if count else ():
            basis, triangle = np.linalg.qr(some.T)
            some[:] = (basis * np.sign(np.diag(triangle)) * np.linalg.norm(some, axis=1)).T
        return np.asarray(self.cma.mean + steps * lengths @ directions.T)

    def _fit(self) -> tuple[Callable[[Array], Array], float]:
        """A model, and how well it ranks the latest results when each is left out.

        It interpolates with a Matérn 5/2 kernel, in the coordinates that make the distribution round. Only ranks
        matter, so it takes whichever of four increasing functions of the losses it ranks best.
        """
        if len(self.losses) < self.points.shape[1] + 2 or not np.ptp(self.losses):
            return lambda points: np.zeros(len(points)), 0.0
        (directions, lengths), centre = self._shape(), self.cma.mean.clip(0, 1)
        whiten = directions / lengths
        whiten /= LENGTH * np.median(np.linalg.norm((self.points - centre) @ whiten, axis=1)) or 1.0
        known = (self.points - centre) @ whiten

        def kernel(points: Array) -> Array:
            new = (points - centre) @ whiten
            distances = np.sqrt(np.maximum((new**2).sum(1)[:, None] + (known**2).sum(1) - 2 * new @ known.T, 0))
            return np.asarray((1 + distances + distances**2 / 3) * np.exp(-distances))

        gaps = self.losses / np.abs(self.losses).max()  # first, or the differences could overflow
        gaps -= gaps.min()
        gaps = np.minimum(gaps / (np.median(gaps) or gaps.max()), 1e9)
        targets = np.stack([gaps, np.log1p(gaps), np.sqrt(gaps + 0.1), (gaps + 1) ** 2], 1)
        matrix = kernel(self.points)
        inverse = np.linalg.inv(matrix + NUGGET * np.diag(np.diag(matrix)))
        weights = inverse @ (targets - targets.mean(0))
        left_out, actual = (targets - weights / np.diag(inverse)[:, None])[-JUDGED_POINTS:], gaps[-JUDGED_POINTS:]
        pairs = np.sign(left_out[:, None] - left_out) * np.sign(actual[:, None] - actual)[..., None]
        agreements = pairs.sum((0, 1)) / (len(actual) * (len(actual) - 1))
        return lambda points: kernel(points) @ weights[:, agreements.argmax()], float(agreements.max())
