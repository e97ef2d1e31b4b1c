"""Predicts the loss at a point from an island's members, by kernel interpolation.

No one kernel suits every function, so each is fitted and the one with the least leave-one-out error is used. Points are
scaled by the members' spread, which makes the models the same at every stage of convergence.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
Kernel = Callable[[Array], Array]  # of some points against each member

NUGGET = 1e-6
SHRINKAGE = 1e-4  # of the members' correlations, which may be singular
ADDITIVE_AXES = 32  # beyond them that kernel costs more than it finds
LEAST_SPREAD = 1e-12


class Surrogate(NamedTuple):
    error: float  # leave-one-out, in standard deviations of the losses
    kernel: Kernel
    weights: Array

    def predict(self, points: Array) -> Array:
        return self.kernel(points) @ self.weights


def fit(members: Array, losses: Array) -> Surrogate:
    """The losses must not all be equal."""
    size = len(members)
    targets = losses / np.abs(losses).max()  # first, or the squares could overflow
    targets = (targets - targets.mean()) / targets.std()
    models = []
    for kernel in kernels_for(members):
        inverse = np.linalg.inv(kernel(members) + NUGGET * np.eye(size))
        weights = inverse @ targets
        models.append(Surrogate(float(np.mean(np.abs(weights / np.diag(inverse)))), kernel, weights))
    return min(models, key=lambda model: model.error)


def kernels_for(members: Array) -> list[Kernel]:
    size, axes = members.shape
    makers = _isotropic, *[_additive] * (axes <= ADDITIVE_AXES), *[_rotated] * (2 * axes < size)
    return [make(members) for make in makers]


def _isotropic(members: Array) -> Kernel:
    """A round bowl, for which few members are enough."""
    mean, spread = members.mean(0), np.sqrt(members.var(0).sum()) + LEAST_SPREAD
    known = (members - mean) / spread

    def kernel(points: Array) -> Array:
        new = (points - mean) / spread
        squares = 0.01 * len(mean) * new**2 @ known.T**2
        return np.asarray(1 + new @ known.T + np.outer(_norms(new), _norms(known)) + squares)

    return kernel


def _additive(members: Array) -> Kernel:
    """A sum of one smooth curve for each axis."""
    mean, spread = members.mean(0), members.std(0) + LEAST_SPREAD
    known = (members - mean) / spread

    def kernel(points: Array) -> Array:
        new = (points - mean) / spread
        # Axis by axis, as one large temporary array would cost more in page faults than in arithmetic.
        curves = sum(_matern(np.abs(ours[:, None] - theirs)) for ours, theirs in zip(new.T, known.T, strict=True))
        return np.asarray(1 + (new @ known.T + new**2 @ known.T**2 + curves) / len(mean))

    return kernel


def _rotated(members: Array) -> Kernel:
    """A full quadratic and local corrections, in the coordinates that make the members' cloud round."""
    mean, spread = members.mean(0), members.std(0) + LEAST_SPREAD
    scaled, axes = (members - mean) / spread, len(mean)
    correlation = scaled.T @ scaled / len(members) + SHRINKAGE * np.eye(axes)
    whiten = np.linalg.inv(np.linalg.cholesky(correlation * axes)).T / spread[:, None]
    known = (members - mean) @ whiten

    def kernel(points: Array) -> Array:
        new = (points - mean) @ whiten
        products = new @ known.T
        distances = np.sqrt(np.maximum(_norms(new)[:, None] + _norms(known) - 2 * products, 0))
        return np.asarray((1 + products) ** 2 + np.outer(_norms(new), _norms(known)) + 0.05 * _matern(distances))

    return kernel


def _norms(points: Array) -> Array:
    squared: Array = (points**2).sum(1)
    return squared


def _matern(distances: Array) -> Array:
    return (1 + distances) * np.exp(-distances)
