"""Functions of an array, which are searched as `minimize` does. The central methods do not take them."""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from evoring import Array, Candidate, FunctionProblem, Result, Structure
from evoring.model.candidate import structure_id
from evoring.model.search import ProblemSettings
from studies.answer.problems import Ellipsoid

Vector = NDArray[np.float64]


class Function:
    target: float
    space: Array
    is_noisy = False

    def loss(self, x: Vector) -> float:
        raise NotImplementedError

    def observed(self, x: Vector) -> float:
        return self.loss(x)


class Bbob(Function):
    def __init__(self, function: int, axes: int, target: float) -> None:
        import ioh

        self.target, self.space = target, Array(axes, -5, 5)
        self._inner: Any = ioh.get_problem(function, 1, axes)

    def loss(self, x: Vector) -> float:
        return float(self._inner(x) - self._inner.optimum.y)


class EllipsoidArray(Function):
    """`ellipsoid` without its `breed`, to set beside other tools' own operators."""

    target, space = Ellipsoid.target, Array(30, -5, 5)

    def __init__(self) -> None:
        self._inner = Ellipsoid()

    def loss(self, x: Vector) -> float:
        return self._inner.loss(x.tolist())


class Policy(Function):
    """A network of 1,088 weights imitates another. An evaluation sees only 16 of 512 states."""

    target, space, is_noisy = 0.15, Array(32 * (30 + 4), -1, 1), True

    def __init__(self) -> None:
        rng, self._noise = np.random.default_rng(1), np.random.default_rng(0)
        self._states = rng.standard_normal((512, 30)) * np.geomspace(1, 0.2, 30) * 3 / math.sqrt(30)
        self._wanted = self._act(rng.uniform(-1, 1, self.space.size), slice(None))

    def _act(self, x: Vector, rows: Any) -> Vector:
        return np.asarray(np.tanh(self._states[rows] @ x[: 30 * 32].reshape(30, 32)) @ x[30 * 32 :].reshape(32, 4))

    def loss(self, x: Vector, rows: Any = slice(None)) -> float:
        return float(((self._act(x, rows) - self._wanted[rows]) ** 2).mean() / (self._wanted**2).mean())

    def observed(self, x: Vector) -> float:
        return self.loss(x, self._noise.integers(512, size=16))


class Searched(FunctionProblem):
    def __init__(self, function: Function, settings: ProblemSettings, count: Callable[[float], float]) -> None:
        def observed(x: Vector) -> float:
            self._latest = x
            return count(function.observed(x))

        super().__init__(observed, function.space)
        self.use_settings(settings)
        self.true_losses: dict[str, float] = {}  # by id, of those that were repeated
        self._true_loss = function.loss
        self._seen: set[str] = set()

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        result, id = super().evaluate(structure, parents), structure_id(structure).hex()
        if id in self._seen and id not in self.true_losses:
            self.true_losses[id] = self._true_loss(self._latest)
        self._seen.add(id)
        return result


FUNCTIONS: dict[str, Callable[[], Any]] = {
    "policy": Policy,
    "ellipsoid-array": EllipsoidArray,
    "f10-10": lambda: Bbob(10, 10, 1e-3),  # rotated ellipsoid
    "f10-40": lambda: Bbob(10, 40, 1e3),
    "f15-40": lambda: Bbob(15, 40, 250),  # rotated Rastrigin
    "f8-200": lambda: Bbob(8, 200, 1e4),  # Rosenbrock
}
