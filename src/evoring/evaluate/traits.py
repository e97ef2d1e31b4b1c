"""Checks the figures by which a result is ranked: its fitness or objectives, its violation and its niche."""

import math
import numbers
import reprlib
from decimal import Decimal

from evoring.model.candidate import Result
from evoring.model.errors import InvalidInput
from evoring.model.record import Traits
from evoring.model.search import ProblemSettings

INFEASIBLE_HINT = "if the structure is infeasible, raise evoring.Infeasible"


def measured(result: Result, settings: ProblemSettings) -> tuple[float, Traits | None]:
    """The fitness, and the traits unless the result is a plain one."""
    objectives = _objectives(result.fitness, list(settings.objectives))
    violation = _number(result.violation, "the violation")
    if not 0 <= violation < math.inf:
        raise InvalidInput(f"the violation must be finite and not negative, not {violation}; 0 means feasible")
    niche = _niche(result.niche, settings.niches, is_needed=not violation)
    if len(objectives) > 1:
        return objectives[0], Traits(objectives, niche, violation)
    return objectives[0], Traits((), niche, violation) if niche or violation else None


def later_figures(result: Result) -> list[float]:
    """The violation, the later objectives and the niche."""
    return [
        _number(each, "a figure") for each in (result.violation, *_items(result.fitness)[1:], *_items(result.niche))
    ]


def _objectives(fitness: object, names: list[str]) -> tuple[float, ...]:
    values = _items(fitness)
    if not names and len(values) > 1:
        raise InvalidInput(
            f"the fitness must be a number, not {reprlib.repr(fitness)}; for several, name them in `objectives`"
        )
    if not names:
        return (_finite(fitness, "the fitness"),)
    if len(values) != len(names):
        raise InvalidInput(
            f"the fitness must have one number for each objective ({', '.join(names)}), not {reprlib.repr(fitness)}"
        )
    return tuple([_finite(value, f"the objective {name!r}") for value, name in zip(values, names, strict=True)])


def _niche(niche: object, shape: tuple[int, ...], is_needed: bool) -> tuple[int, ...]:
    cell = _items(niche)
    if not cell and not (shape and is_needed):
        return ()
    if not shape:
        raise InvalidInput(f"the result has the niche {reprlib.repr(niche)}, but the search has no `niches`")
    if len(cell) != len(shape):
        raise InvalidInput(
            f"the niche must have one index for each side of the grid {shape}, not {reprlib.repr(niche)}"
        )
    indexes = [_number(each, "a niche's index") for each in cell]
    if not all(each.is_integer() for each in indexes):
        raise InvalidInput(f"a niche's indexes must be whole numbers, not {reprlib.repr(niche)}")
    if not all(0 <= index < side for index, side in zip(indexes, shape, strict=True)):
        raise InvalidInput(f"the niche {reprlib.repr(niche)} is outside the grid {shape}, whose indexes count from 0")
    return tuple(map(int, indexes))


def _items(value: object) -> tuple[object, ...]:
    """Of a tuple, a list or an array. Anything else is a single item."""
    if hasattr(value, "tolist"):
        value = value.tolist()
    return tuple(value) if isinstance(value, tuple | list) else (value,)


def _finite(value: object, name: str) -> float:
    if not math.isfinite(number := _number(value, name)):
        raise InvalidInput(f"{name} must be a finite number, not {number}; {INFEASIBLE_HINT}")
    return number


def _number(value: object, name: str) -> float:
    if type(value) is float:
        return value + 0.0
    if getattr(value, "ndim", None) == 0 and hasattr(value, "item"):  # an array or a tensor of no dimensions
        value = value.item()
    # numpy registers its scalars as Real; its arrays and booleans are not.
    if isinstance(value, bool) or not isinstance(value, numbers.Real):
        raise InvalidInput(f"{name} must be a number, not {reprlib.repr(value)}")
    if isinstance(value, numbers.Integral) and not _is_exact(int(value)):
        raise InvalidInput(
            f"{name} is kept as a float, which would round the integer {reprlib.repr(int(value))}; "
            "subtract a constant, or return float(...) if its last digits do not matter"
        )
    return float(value) + 0.0


def _is_exact(whole: int) -> bool:
    """Whether a float holds it, or at least is written as it, as 1e30 is."""
    return whole == int(float(whole)) or whole == Decimal(repr(float(whole)))
