"""Calls a problem's `evaluate_batch`, which scores many structures at once. See journal/batches.md."""

import math
import reprlib
from collections.abc import Callable, Sequence
from typing import Any, Generic, TypeVar, overload

from evoring.model.candidate import Candidate, Result, Structure
from evoring.model.errors import InvalidInput

S = TypeVar("S")
T = TypeVar("T")

USUAL_BATCH = 256  # if the problem has the method, and the settings give no size


class Lazy(Sequence[T], Generic[S, T]):
    """Makes each item only when it is asked for."""

    def __init__(self, sources: Sequence[S], make: Callable[[S], T]) -> None:
        self._sources, self._make = sources, make

    def __len__(self) -> int:
        return len(self._sources)

    @overload
    def __getitem__(self, at: int) -> T: ...
    @overload
    def __getitem__(self, at: slice) -> list[T]: ...
    def __getitem__(self, at: int | slice) -> T | list[T]:
        return list(map(self._make, self._sources[at])) if isinstance(at, slice) else self._make(self._sources[at])


def size_for(problem: object, setting: int) -> int:
    """0 if it scores one structure at a time."""
    return (setting or USUAL_BATCH) if hasattr(problem, "evaluate_batch") else 0


def outcomes_in(returned: Any, count: int) -> list[Any]:
    """One for each structure: a fitness, a `Result` or an exception. It may have been an array or a tensor."""
    if tuple(getattr(returned, "shape", ())) == (count, 1):
        returned = returned.reshape(count)
    outcomes = returned.tolist() if hasattr(returned, "tolist") else returned
    if not isinstance(outcomes, list | tuple) or len(outcomes) != count:
        raise InvalidInput(
            f"a batch of {count:,} needs a list or an array of as many results: {reprlib.repr(returned)}"
        )
    return list(outcomes)


def are_plain(outcomes: list[Any]) -> bool:
    return {*map(type, outcomes)} == {float} and math.isfinite(sum(outcomes))


def result_in(outcome: Any) -> Result:
    """Raises it, if it is an exception."""
    if isinstance(outcome, Exception):
        raise outcome
    return outcome if isinstance(outcome, Result) else Result(outcome.tolist() if hasattr(outcome, "ndim") else outcome)


def alone(problem: Any) -> Callable[[Structure, Sequence[Candidate]], Result]:
    """The `evaluate` of a problem that has only `evaluate_batch`."""
    return lambda structure, parents: result_in(outcomes_in(problem.evaluate_batch([structure], [parents]), 1)[0])
