"""What a search may vary. A space is one of these, or a dict, list or tuple of spaces; anything else is a constant."""

import math
import numbers
from collections.abc import Iterable, Mapping
from typing import Any, TypeAlias

import msgspec

from evoring.model.errors import InvalidInput

Space: TypeAlias = Any

MAX_PARAMETERS = 2500  # so many floats still fit in a structure
_EXACT_INTEGERS = 2**53


class Float(msgspec.Struct, frozen=True):
    """A number from `low` to `high`, both included. With `log`, each factor of ten is as likely as any other.

    With `step`, it is `low` plus a multiple of that.
    """

    low: float
    high: float
    log: bool = False
    step: float | None = None

    def __post_init__(self) -> None:
        _check_range(self, numbers.Real, "finite numbers")


class Int(msgspec.Struct, frozen=True):
    """An integer from `low` to `high`, both included. `log` and `step` are as for `Float`."""

    low: int
    high: int
    log: bool = False
    step: int | None = None

    def __post_init__(self) -> None:
        _check_range(self, numbers.Integral, "integers")
        if max(-self.low, self.high) > _EXACT_INTEGERS:
            raise InvalidInput(f"{self}: the bounds must lie within 2**53 of zero")


class Choice(msgspec.Struct, frozen=True):
    """One of `options`, which have no order. An option may be a space, for parameters that only it has."""

    options: Iterable[Space]

    def __post_init__(self) -> None:
        options = self.options
        if isinstance(options, str | bytes | Mapping) or not isinstance(options, Iterable):
            raise InvalidInput(f"{self}: give a list of at least one option")
        # A set of strings has another order in each process.
        listed = sorted(options, key=repr) if isinstance(options, set | frozenset) else list(options)
        msgspec.structs.force_setattr(self, "options", listed)
        if not listed:
            raise InvalidInput(f"{self}: give a list of at least one option")


class List(msgspec.Struct, frozen=True):
    """From `min_length` to `max_length` values, each from the space `item`."""

    item: Space
    min_length: int
    max_length: int

    def __post_init__(self) -> None:
        lengths = (self.min_length, self.max_length)
        if not all(isinstance(length, numbers.Integral) for length in lengths) or not 0 <= lengths[0] <= lengths[1]:
            raise InvalidInput(f"{self}: the lengths must be integers with 0 <= min_length <= max_length")
        if self.max_length > MAX_PARAMETERS:
            raise InvalidInput(f"{self}: a space has at most {MAX_PARAMETERS:,} parameters")


def _check_range(space: Float | Int, kind: type, kind_name: str) -> None:
    if not (isinstance(space.low, kind) and isinstance(space.high, kind) and math.isfinite(space.high - space.low)):
        raise InvalidInput(f"{space}: the bounds must be {kind_name}")
    if space.low > space.high:
        raise InvalidInput(f"{space}: low is above high")
    if isinstance(space.log, numbers.Number | str) and not isinstance(space.log, bool):
        raise InvalidInput(f"{space}: log is True or False; for a step, write step={space.log}")
    if space.log and space.low <= 0:
        raise InvalidInput(f"{space}: a log scale needs low above zero")
    if (step := space.step) is None:
        return
    if space.log:
        raise InvalidInput(f"{space}: give log or step, not both")
    if not (isinstance(step, kind) and 0 < step < math.inf and (space.high - space.low) / step < _EXACT_INTEGERS):
        raise InvalidInput(f"{space}: step must be above zero, of the bounds' kind, and give under 2**53 values")
