"""What a user's problem sees, and how a structure gets its id."""

import hashlib
import math
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from random import Random
from typing import Any, Protocol, TypeAlias

import msgspec

from evoring.model import limits
from evoring.model.costs import Receipt, checked_cost
from evoring.model.errors import InvalidInput, NotFound

Structure: TypeAlias = Any
"""A JSON value."""

Metrics: TypeAlias = dict[str, int | float | str | None]
"""None is a figure that is missing. An integer is one that a float would round."""

ID_BYTES = 16
WEIGHTS_NOT_KEPT = (
    "evoring.weights_not_kept"  # the metric of an earlier search's result of which only the score is left
)
_PLAIN = frozenset((int, str, bool, type(None)))
_FLOAT = frozenset((float,))
_encode_sorted = msgspec.json.Encoder(order="sorted").encode


class Infeasible(Exception):
    """Raised by a problem for a structure that breaks a constraint. It gets no fitness, and is no failure."""

    cost = 0.0  # of finding that out, as in `Result`

    def __init__(self, *args: object, cost: float = 0.0) -> None:
        super().__init__(*args)
        self.cost = checked_cost(cost)


class RateLimited(Exception):
    """Raised by `breed`, which is then called again later. That is no failure, and nor is an HTTP error 429."""

    def __init__(self, retry_after_s: float | None = None) -> None:
        super().__init__(retry_after_s)
        self.retry_after_s = retry_after_s


class Pruned(Infeasible):
    """Ends an evaluation early. It gets no fitness, and is no failure. `trial().report` raises it, and so may you."""

    last_report: Metrics | None = None


class Result(msgspec.Struct, frozen=True):
    """What one evaluation found."""

    fitness: Any  # a number; with several objectives, a tuple, a list or an array of them
    weights: bytes = b""
    metrics: Mapping[str, float | str | None] = {}
    files: str | os.PathLike[str] | None = None  # weights as a folder
    violation: float = 0.0  # by how much it breaks a constraint
    niche: Sequence[int] = ()  # its cell in the search's grid
    cost: float = 0.0  # in the unit of `stop.cost`


class Child(msgspec.Struct, frozen=True):
    """What `breed` or `random` may return in place of a bare structure."""

    structure: Structure
    notes: Mapping[str, Any] = {}  # JSON values. They are no part of the id
    cost: float = 0.0  # of making it, in the unit of `stop.cost`


def fitness_of(result: Result) -> float:
    """With several objectives, the first."""
    fitness = result.fitness
    return float(fitness[0] if isinstance(fitness, tuple | list) or getattr(fitness, "ndim", 0) > 0 else fitness)


def require_weights(metrics: Metrics) -> None:
    if WEIGHTS_NOT_KEPT in metrics:
        raise NotFound("only its score is left of an earlier search, so evaluate its structure again for the weights")


class Origin(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where a result came from. A stored result may have none."""

    peer: int
    time: float  # Unix seconds, by that peer's clock
    code: str  # a hash of the problem's source files
    lineage: str = ""  # the id of its founder: the ancestor, by first parents, that had no parents
    snapshot: str = ""  # the name of the project's snapshot that scored it; empty if its run has none
    notes: dict[str, Any] = {}  # this and the next are its `Child`'s
    breeding_cost: float = 0.0
    evaluation_cost: float = 0.0

    @property
    def cost(self) -> float:
        return self.breeding_cost + self.evaluation_cost

    @property
    def receipt(self) -> Receipt:
        return Receipt(self.breeding_cost, self.notes)


class Candidate(msgspec.Struct, frozen=True):
    """An evaluated structure. `parents` are the ids that it was bred from."""

    id: str
    structure: Structure
    fitness: float
    weights: bytes = b""
    metrics: Metrics = {}
    parents: tuple[str, ...] = ()
    origin: Origin | None = None
    objectives: tuple[float, ...] = ()  # if the search has several; the first is the fitness
    niche: tuple[int, ...] = ()
    violation: float = 0.0
    files: Path | None = None  # if its result had them: a read-only copy, which lasts until the problem returns

    @property
    def notes(self) -> dict[str, Any]:
        return dict(self.origin.notes) if self.origin else {}

    @property
    def cost(self) -> float:
        """Of breeding and evaluating it."""
        return self.origin.cost if self.origin else 0.0


class Problem(Protocol):
    """A search problem.

    It may also have `identity`, a dict of strings such as its version or a hash of each data file.
    A peer whose problem has another identity than the run's is refused. The optional methods `rescore`,
    `assess` and `export` serve `evoring export`; see docs/problems.md.
    """

    def random(self, rng: Random) -> Structure: ...

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        """It may return a `Child`, and may be `async`; see docs/language-models.md."""

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result: ...


def canonical(structure: Structure) -> bytes:
    """Encode a structure as JSON in which neither key order nor 1 against 1.0 shows."""
    try:
        encoded = _encode_sorted(_normal(structure, limits.STRUCTURE_DEPTH))
    except ValueError as error:  # a lone surrogate, or an integer of thousands of digits
        raise InvalidInput(f"the structure cannot be written as JSON: {error}") from None
    if len(encoded) > limits.STRUCTURE_BYTES:
        raise InvalidInput(f"the structure takes {len(encoded)} bytes; the limit is {limits.STRUCTURE_BYTES}")
    return encoded


def structure_id(structure: Structure) -> bytes:
    """The id of a structure. Users see it as hex."""
    return hashlib.blake2b(canonical(structure), digest_size=ID_BYTES).digest()


def parse_id(text: str) -> bytes:
    try:
        parsed = bytes.fromhex(text)
    except (ValueError, TypeError):
        parsed = b""
    if len(parsed) != ID_BYTES:
        raise InvalidInput(f"a candidate's id is {2 * ID_BYTES} hex digits, not {str(text)[:80]!r}")
    return parsed


def _are_fractions(items: list[Any], kinds: set[type]) -> bool:
    return kinds == _FLOAT and math.isfinite(sum(items)) and not any(map(float.is_integer, items))


def _normal(value: object, depth_left: int) -> object:
    """Items that need no change get no call of their own. Only a finite fraction leaves a remainder."""
    if isinstance(value, (list, tuple, dict)):
        if depth_left == 0:
            raise InvalidInput(f"the structure is nested more than {limits.STRUCTURE_DEPTH} deep")
        if not isinstance(value, dict):
            if type(value) is list and ((kinds := {*map(type, value)}) <= _PLAIN or _are_fractions(value, kinds)):
                return value
            return [
                item
                if (type(item) is float and item % 1.0 > 0.0) or type(item) in _PLAIN
                else _normal(item, depth_left - 1)
                for item in value
            ]
        normal = {}
        for key, item in value.items():
            if not isinstance(key, str):
                raise InvalidInput("a structure is JSON, whose keys are strings")
            is_plain = type(item) in _PLAIN or (type(item) is float and item % 1.0 > 0.0)
            normal[key] = item if is_plain else _normal(item, depth_left - 1)
        return normal
    if value is None or isinstance(value, int):
        return value
    if isinstance(value, str):
        return value if type(value) is str else "".join(value)  # numpy's strings are a subclass
    if isinstance(value, float):
        if not math.isfinite(value):
            raise InvalidInput(f"a structure is JSON, which has no {value}")
        return int(value) if value.is_integer() else float(value)
    hint = "; convert it with .tolist()" if hasattr(value, "tolist") else ""
    raise InvalidInput(f"a structure is JSON, which has no {type(value).__name__}{hint}")
