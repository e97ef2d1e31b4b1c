"""Bayesian optimization, for when every evaluation counts: a Gaussian process, and a confidence bound to choose by.

Losses above the median are compressed, so a diverged training cannot flatten the rest. Each call draws its own degree
of optimism and its own trial points, which keeps the children of many evaluators apart though none knows of the others.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from evoring.optimize.methods.surrogate import Array

MOST_AXES = 40
MOST_POINTS = 96  # the best half of them, and a sample of the rest
FIT_STEPS = 16
FIT_RATE = 0.25
USUAL_WEIGHT = 3.0  # of all axes together
OPTION_GAP = 0.25  # squared, between two options of a choice
WORST_TARGET = 10.0
LEADERS = 5
TRIALS = 200  # in a round
ROUNDS = 3
OPTIMISM = 0.0, 2.5  # its range, in standard deviations


class GaussianProcess:
    """With a Matérn 5/2 kernel. The weight of each axis, and the noise, are those most probable given the data."""

    def __init__(self, points: Array, targets: Array, unordered: NDArray[np.bool_]) -> None:
        self._points, self._unordered = points, unordered
        size, axes = points.shape
        gaps = np.stack([self._gaps(points, axis).ravel() for axis in range(axes)])
        prior = np.array([*[math.log(USUAL_WEIGHT / axes)] * axes, math.log(0.02)])
        logs, mean, square = prior.copy(), np.zeros(axes + 1), np.zeros(axes + 1)
        for step in range(1, FIT_STEPS + 2):  # Adam
            self._weights, noise = np.exp(logs[:-1]), math.exp(logs[-1])
            distance = np.sqrt(5 * self._weights @ gaps).reshape(size, size)
            decay = np.exp(-distance)
            self._inverse = np.linalg.inv((1 + distance + distance**2 / 3) * decay + 1 + noise * np.eye(size))
            self._fitted = self._inverse @ targets
            self._variance = float(targets @ self._fitted) / size
            misfit = np.outer(self._fitted, self._fitted) / self._variance - self._inverse
            slopes = -5 / 12 * self._weights * (gaps @ (misfit * (1 + distance) * decay).ravel())
            gradient = np.append(slopes, noise * np.trace(misfit) / 2) - (logs - prior) / 3
            mean, square = 0.6 * mean + 0.4 * gradient, 0.9 * square + 0.1 * gradient**2
            logs += FIT_RATE * mean / (1 - 0.6**step) / (np.sqrt(square / (1 - 0.9**step)) + 1e-9)

    def lower_bound(self, points: Array, optimism: float) -> Array:
        squares = sum(weight * self._gaps(points, axis) for axis, weight in enumerate(self._weights))
        distance = np.sqrt(5 * squares)
        kernel = (1 + distance + distance**2 / 3) * np.exp(-distance) + 1
        variance = self._variance * np.maximum(2 - ((kernel @ self._inverse) * kernel).sum(1), 0)
        return np.asarray(kernel @ self._fitted - optimism * np.sqrt(variance))

    def _gaps(self, points: Array, axis: int) -> Array:
        """Squared. An axis that is not used counts as at its middle, and a choice as none of its options."""
        unordered = self._unordered[axis]
        ours, theirs = (np.nan_to_num(each[:, axis], nan=-1 if unordered else 0.5) for each in (points, self._points))
        return np.asarray(OPTION_GAP * (ours[:, None] != theirs) if unordered else (ours[:, None] - theirs) ** 2)


def ranked_trials(
    points: Array, losses: Array, unordered: NDArray[np.bool_], as_used: Callable[[Array], Array], rng: Generator
) -> Array:
    """The most promising first. `points` are in the order of their losses, which must not all be equal.

    `as_used` puts trials on the levels of discrete axes, and NaN on those that they do not use.
    """
    size, axes = points.shape
    scaled = losses / np.abs(losses).max()  # first, or the differences could overflow
    usual = max(scaled[size // 2], scaled[scaled > scaled[0]].min(initial=1.0))
    targets = np.minimum(scaled - usual, WORST_TARGET * (usual - scaled[0])) / (usual - scaled[0] or 1.0)
    targets = np.where(targets < 0, targets, np.log1p(np.abs(targets)))
    kept = np.arange(size)
    if size > MOST_POINTS:
        kept = np.append(kept[: MOST_POINTS // 2], rng.choice(kept[MOST_POINTS // 2 :], MOST_POINTS // 2, False))
    model, optimism = GaussianProcess(points[kept], targets[kept], unordered), rng.uniform(*OPTIMISM)
    leaders, trials = points[:LEADERS], rng.random((TRIALS, axes))
    for _ in range(ROUNDS):
        start = leaders[rng.integers(len(leaders), size=TRIALS)]
        anew = rng.random(start.shape)
        stepped = start + 10 ** rng.uniform(-2, -0.5, (TRIALS, 1)) * rng.standard_normal(start.shape)
        moved = np.where(unordered | (rng.random(start.shape) < 0.1), anew, stepped)
        moves = rng.random(start.shape) < np.where(unordered, 0.5, 1.0) * rng.uniform(1 / axes, 1, (TRIALS, 1))
        trials = np.vstack([trials, np.where(np.isnan(start), anew, np.where(moves, moved, start))])
        trials = trials[np.argsort(model.lower_bound(as_used(trials), optimism))[:TRIALS]]
        leaders = trials[:LEADERS]
    return trials
