"""A function and a space as a problem that a ring can search."""

import pkgutil
from collections.abc import Callable, Sequence
from random import Random

import numpy as np

from evoring.model.candidate import Candidate, Result, Structure
from evoring.model.errors import InvalidInput
from evoring.optimize import shipping
from evoring.optimize.encoding import Encoding
from evoring.optimize.operators import Operators
from evoring.optimize.space import Space
from evoring.optimize.surrogate import Array


class FunctionProblem:
    """`function` and `space` are the objects themselves or, in a search file, their names as "module:name"."""

    def __init__(self, function: str | Callable[[Structure], float | Result], space: Space, version: str = "") -> None:
        self._function = _named(function)
        if not callable(self._function):
            raise InvalidInput(f"{function} is not a function")
        self._encoding = Encoding(_named(space))
        self._operators = Operators(self._encoding.axes)
        self._points: dict[str, Array] = {}  # of the last parents, by id
        self.identity = {"version": str(version), **self._encoding.description}

    def random(self, rng: Random) -> Structure:
        return self._encoding.decode([rng.random() for _ in self._encoding.axes])

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        members = parents[2:] or parents  # the best first, which also tells the direction
        points = [self._point(member) for member in members]
        self._points = {member.id: point for member, point in zip(members, points, strict=True)}
        losses = np.array([member.fitness for member in members])
        losses *= 1 if losses[0] <= losses[-1] else -1
        child = self._operators.breed(np.array(points), losses, np.random.default_rng(rng.getrandbits(64)))
        return self._encoding.decode(child.tolist())

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        self._encoding.encode(structure)  # a client may submit anything
        outcome = self._function(structure)
        return outcome if isinstance(outcome, Result) else Result(outcome)

    def _point(self, member: Candidate) -> Array:
        known = self._points.get(member.id)
        return np.array(self._encoding.encode(member.structure)) if known is None else known


def shipped() -> FunctionProblem:
    """The factory of the runs that `minimize` and `maximize` make."""
    function, space, identity = shipping.unpack()
    problem = FunctionProblem(function, space)
    problem.identity = identity
    return problem


def _named(value: object) -> Space:
    return pkgutil.resolve_name(value) if isinstance(value, str) else value
