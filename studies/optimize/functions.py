"""Standard test functions, each with a least value of 0. The operators were tuned on TUNING, and never on REPORTED.

A seed moves the optimum away from the centre of the box, where CMA-ES begins, and picks the rotation.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]


class Function(NamedTuple):
    formula: Callable[[Array], float]
    dimensions: int
    low: float
    high: float
    shifted: bool = True
    rotated: bool = False

    def instance(self, seed: int) -> Callable[[Sequence[float]], float]:
        rng, size = np.random.default_rng(seed), self.dimensions
        shift = rng.uniform(-0.25, 0.25, size) * (self.high - self.low) * self.shifted
        rotation = np.linalg.qr(rng.standard_normal((size, size)))[0] if self.rotated else np.eye(size)
        return lambda point: float(self.formula(rotation @ (np.array(point) - shift)))


def _counting(x: Array) -> Array:
    return np.arange(1.0, len(x) + 1)


def _ellipsoid(x: Array) -> float:
    return float(np.logspace(0, 6, len(x)) @ x**2)


def _rosenbrock(x: Array) -> float:
    return float(np.sum(100 * (x[1:] - x[:-1] ** 2) ** 2 + (1 - x[:-1]) ** 2))


def _rastrigin(x: Array) -> float:
    return float(np.sum(x**2 + 10 - 10 * np.cos(2 * np.pi * x)))


def _ackley(x: Array) -> float:
    return 20 + math.e - 20 * math.exp(-0.2 * math.sqrt(np.mean(x**2))) - math.exp(np.mean(np.cos(2 * np.pi * x)))


def _schwefel(x: Array) -> float:
    return float(np.sum(418.9828872724338 - x * np.sin(np.sqrt(np.abs(x)))))


def _levy(x: Array) -> float:
    w = 1 + (x - 1) / 4
    inner = np.sum((w[:-1] - 1) ** 2 * (1 + 10 * np.sin(np.pi * w[:-1] + 1) ** 2))
    return float(np.sin(np.pi * w[0]) ** 2 + inner + (w[-1] - 1) ** 2 * (1 + np.sin(2 * np.pi * w[-1]) ** 2))


def _styblinski_tang(x: Array) -> float:
    return float(np.sum((x**4 - 16 * x**2 + 5 * x) / 2 + 39.16616570377142))


def _zakharov(x: Array) -> float:
    weighted = _counting(x) @ x / 2
    return float(x @ x + weighted**2 + weighted**4)


def _griewank(x: Array) -> float:
    return float(1 + x @ x / 4000 - np.prod(np.cos(x / np.sqrt(_counting(x)))))


def _different_powers(x: Array) -> float:
    return math.sqrt(np.sum(np.abs(x) ** np.linspace(2, 6, len(x))))


def _sharp_ridge(x: Array) -> float:
    return float(x[0] ** 2 + 100 * np.linalg.norm(x[1:]))


def _alpine(x: Array) -> float:
    return float(np.sum(np.abs(x * np.sin(x) + 0.1 * x)))


def _sphere(x: Array) -> float:
    return float(x @ x)


REPORTED = {
    "ellipsoid": Function(_ellipsoid, 10, -5, 5, rotated=True),
    "rosenbrock": Function(_rosenbrock, 10, -5, 5),
    "rastrigin": Function(_rastrigin, 10, -5.12, 5.12),
    "ackley": Function(_ackley, 10, -32.768, 32.768),
    "schwefel": Function(_schwefel, 10, -500, 500, shifted=False),
}
TUNING = {
    "levy": Function(_levy, 12, -10, 10),
    "styblinski-tang": Function(_styblinski_tang, 8, -5, 5, shifted=False),
    "zakharov": Function(_zakharov, 12, -5, 5),
    "griewank": Function(_griewank, 6, -600, 600),
    "different-powers": Function(_different_powers, 8, -5, 5, rotated=True),
    "sharp-ridge": Function(_sharp_ridge, 8, -5, 5, rotated=True),
    "alpine": Function(_alpine, 8, -10, 10),
    "sphere": Function(_sphere, 40, -5, 5),
}
