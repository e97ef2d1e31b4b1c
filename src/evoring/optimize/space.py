"""What a search may vary. A space is one of these, or a dict, list or tuple of spaces; anything else is a constant."""

import math
import numbers
import reprlib
from collections.abc import Iterable, Mapping
from typing import Any, TypeAlias

import msgspec

from evoring.model import limits
from evoring.model.errors import InvalidInput

Space: TypeAlias = Any

MAX_PARAMETERS = 2500  # so many floats still fit in a structure
_EXACT_INTEGERS = 2**53
_LARGEST = 1e30  # in an array's settings, which must fit float32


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


class Array(msgspec.Struct, frozen=True, eq=False):
    """A numpy array of floats. Each further argument is a number, or an array that broadcasts to `shape`.

    The search begins around `start`, by default 0 or the middle of the bounds, and first looks about `scale` away.
    """

    shape: Any
    low: Any = None
    high: Any = None
    start: Any = None
    scale: Any = None

    def __post_init__(self) -> None:
        shape = tuple(self.shape) if isinstance(self.shape, tuple | list) else (self.shape,)
        if not 0 < len(shape) <= 32 or not all(isinstance(side, numbers.Integral) and int(side) > 0 for side in shape):
            raise InvalidInput(f"an Array's shape is one or more integers above zero, not {reprlib.repr(self.shape)}")
        msgspec.structs.force_setattr(self, "shape", tuple(map(int, shape)))
        if self.size > limits.ARRAY_NUMBERS:
            raise InvalidInput(f"an Array of {self.size:,} numbers is over the limit of {limits.ARRAY_NUMBERS:,}")
        _check_settings(self)

    @property
    def size(self) -> int:
        return int(math.prod(self.shape))


def _check_settings(array: Array) -> None:
    """Each becomes a float, or a copy that has the whole shape."""
    import numpy as np  # the caller of `minimize` may not have imported it

    def checked(name: str, unset: float) -> Any:
        if (given := getattr(array, name)) is None:
            return unset
        try:
            whole = np.broadcast_to(np.asarray(given).astype(float, casting="same_kind"), array.shape)
        except (TypeError, ValueError):
            raise InvalidInput(f"an Array's {name} must be a number, or numbers that fit {array.shape}") from None
        if not np.all((np.abs(whole) <= _LARGEST) | (whole == unset)):
            raise InvalidInput(f"an Array's {name} must be finite, and within {_LARGEST:g} of zero")
        is_one = bool((whole == whole.flat[0]).all())
        kept = (None if math.isinf(whole.flat[0]) else float(whole.flat[0])) if is_one else whole.copy()
        msgspec.structs.force_setattr(array, name, kept)
        return whole

    low, high, start = checked("low", -math.inf), checked("high", math.inf), checked("start", math.nan)
    if np.any(low > high):
        raise InvalidInput("an Array's low is above its high")
    if np.any((start < low) | (start > high)):
        raise InvalidInput("an Array's start must lie within its bounds")
    if np.any(checked("scale", 1.0) < 1 / _LARGEST):
        raise InvalidInput("an Array's scale must be above zero")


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
