"""One run of CMA-ES, in which a model ranks most of each generation.

The points of a generation are evaluated in the order in which the model ranks them. Once the model also ranks the
latest results well, it ranks the rest, and the next generation begins. On a rugged function that never happens, and
this is plain CMA-ES. Results may come late, in any order, or never.
"""

import functools
import importlib
import math
import os
import sys
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from numpy.random import Generator

from evoring.evaluate.watch.audit import is_installed
from evoring.optimize.methods.surrogate import Array

MOST_POINTS = 120  # that the model is fitted to
JUDGED_POINTS = 18
GOOD_AGREEMENT = 0.6  # Kendall's tau
POOR_AGREEMENT = 0.35  # then the model is not fitted again within the generation
RESULTS_PER_STEP, MOST_STEPS = 4, 4
SAVING_GENERATIONS = 7
LENGTH = 2.0  # of the kernel, in median distances of the points from the mean
NUGGET = 1e-10
OUTSIDE_PENALTY = 0.1  # in shares of the ranking, for one standard deviation beyond a bound


@functools.cache
def cma_class() -> Any:
    """It imports scipy if that is installed, which small searches need not wait for.

    The user may have a `cmaes` of their own, which stays theirs.
    """
    path, theirs = sys.path[:], sys.modules.pop("cmaes", None)
    sys.path.sort(key=lambda folder: not (is_installed(folder) or os.path.isfile(f"{folder}/cmaes/_cma.py")))
    try:
        return importlib.import_module("cmaes").CMA
    finally:
        sys.path[:] = path
        sys.modules.pop("cmaes", None)
        sys.modules.update({"cmaes": theirs} if theirs else {})


class Strategy(msgspec.Struct):
    """Over the unit cube. The fields that are typed `Any` hold arrays, but for `cma`."""

    cma: Any
    points: Any  # the latest that were evaluated
    losses: Any
    generation: Any = None  # its points, which may lie outside the cube
    results: dict[int, float] = {}  # by place in the generation
    asked: int = 0
    judge_at: int = 1  # results
    best: float = math.inf
    saving: float = 1.0  # the share of recent points that needed no evaluation
    fresh: int = 0  # results since the generation began, of earlier ones too
    stall: int = 0  # results since the best

    @classmethod
    def start(cls, mean: Array, spread: float, size: int, rng: Generator) -> "Strategy":
        strategy = cls(cma_class()(mean, spread, population_size=size), np.zeros((0, len(mean))), np.zeros(0))
        strategy._sample(rng)
        return strategy

    @property
    def has_ended(self) -> bool:
        lengths, size = self._shape()[1], len(self.generation)
        is_flat = len(self.losses) >= JUDGED_POINTS and np.ptp(self.losses) <= 1e-9 * abs(self.best)
        is_sound = max(1e-13, lengths.max() / 1e7) < lengths.min() < 10
        return bool(is_flat or not is_sound or self.stall > 10 * size + 30 * len(lengths))

    def ask(self) -> tuple[int, int, Array] | None:
        """A point with its generation and place, unless all wait for results."""
        if self.asked == len(self.generation):
            return None
        self.asked += 1
        return self.cma.generation, self.asked - 1, self.generation[self.asked - 1].clip(0, 1)

    def tell(self, generation: int, place: int, point: Array, loss: float) -> None:
        """The loss is infinite if there is none."""
        self.best, self.stall = (loss, 0) if loss < self.best else (self.best, self.stall + 1)
        self.fresh += 1
        if loss < math.inf:
            self.points = np.vstack([self.points, point])[-min(MOST_POINTS, 20 + len(point) ** 2) :]
            self.losses = np.append(self.losses, loss)[-len(self.points) :]
        if generation == self.cma.generation:
            self.results[place] = loss

    def advance(self, rng: Generator) -> None:
        """To the next generation, if this one can be ranked."""
        count, size = len(self.results), len(self.generation)
        if count < min(self.judge_at, size):
            return
        model, agreement = self._fit()
        is_good, is_poor = agreement >= GOOD_AGREEMENT, agreement < POOR_AGREEMENT
        if count < size and not is_good:
            self.judge_at = size if is_poor else 2 * count
            return
        actual = np.array([loss for _, loss in sorted(self.results.items())])
        self._select(actual if count == size else model(self.generation), rng)
        # Many workers bring many late results for each timely one, and the model alone then takes further steps.
        steps = min(self.fresh // (RESULTS_PER_STEP * count), MOST_STEPS) if is_good else 0
        for _ in range(steps):
            self._select(model(self.generation), rng)
        self.generation = self.generation[np.argsort(model(self.generation))]
        self.saving += (1 - self.fresh / ((1 + steps) * size) - self.saving) / SAVING_GENERATIONS
        self.judge_at, self.fresh = size if is_poor else 1, 0

    def _shape(self) -> tuple[Array, Array]:
        """The distribution's principal axes, as columns, and its standard deviation along each."""
        directions, lengths = self.cma._eigen_decomposition()
        return directions, lengths * self.cma._sigma

    def _select(self, losses: Array, rng: Generator) -> None:
        (directions, lengths), points = self._shape(), self.generation
        outside = ((points - points.clip(0, 1)) ** 2 / (directions**2 @ lengths**2)).sum(1)
        ranks = np.argsort(np.argsort(losses)) / len(points) + OUTSIDE_PENALTY * outside
        self.cma.tell(list(zip(points, ranks, strict=True)))
        self._sample(rng)

    def _sample(self, rng: Generator) -> None:
        """Steps at right angles to each other tell more than independent ones."""
        directions, lengths = self._shape()
        steps = rng.standard_normal((self.cma.population_size, len(lengths)))
        for some in np.split(steps, range(len(lengths), len(steps), len(lengths))):
            basis, triangle = np.linalg.qr(some.T)
            some[:] = (basis * np.sign(np.diag(triangle)) * np.linalg.norm(some, axis=1)).T
        self.generation, self.results, self.asked = self.cma.mean + steps * lengths @ directions.T, {}, 0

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
