"""The parts for an `Array`. No array is ever a list of numbers in JSON.

*Small* arrays lie in the structure, as the base64 of their float64 numbers, and each number has an axis.
*Large* ones do not fit there. Their place holds a `Recipe`, from which an evaluation computes them, and its result
keeps them as its weights: float32, one array after another. See journal/arrays.md.
"""

import base64
import hashlib
import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from evoring.model.candidate import ID_BYTES, Structure
from evoring.model.errors import InvalidInput, OutsideTheSpace
from evoring.optimize.space import Array
from evoring.optimize.spaces.parts import Cells, Part, Spare, outside

Numbers: TypeAlias = NDArray[Any]

DOUBLE, SINGLE = np.dtype("<f8"), np.dtype("<f4")
SCALE_OF_RANGE = 0.1
LINEAR_SCALES = 16  # an axis without both bounds is nearly linear within half as many scales of the start
NEARLY_ONE = 1 - 1e-12


class Recipe(NamedTuple):
    parent: str = ""  # the id of a candidate or a generation; empty: the array's start
    number: int = 0  # seeds the step from there; 0: no step

    def __str__(self) -> str:
        return f"{self.parent}+{self.number}"


class ArrayPart(Part):
    """Its `low`, `high`, `start` and `scale` are flat, and have every number."""

    def __init__(self, space: Array, path: str) -> None:
        self.space, self.path, self.size = space, path, space.size
        self.low, self.high = self._flat(space.low, -math.inf), self._flat(space.high, math.inf)
        width = self.high - self.low
        self.is_bounded = np.isfinite(width)
        self.width = np.where(self.is_bounded & (width > 0), width, 1.0)
        middle = np.where(self.is_bounded, self.low + self.width / 2, 0.0).clip(self.low, self.high)
        self.start = self._flat(space.start, middle)
        usual = self.size**-0.25  # as Glorot's for a square layer of this size
        self.scale = self._flat(space.scale, np.where(self.is_bounded, SCALE_OF_RANGE * self.width, usual))

    def _flat(self, given: Any, default: Any) -> Numbers:
        return np.broadcast_to(default if given is None else np.ravel(given), self.size)

    def _settings(self) -> dict[str, Any]:
        named = ((name, getattr(self.space, name)) for name in ("low", "high", "start", "scale"))
        return {name: _text(each) if isinstance(each, np.ndarray) else each for name, each in named}

    def description(self) -> str:
        given = [
            f"{name}={hashlib.sha256(each.encode()).hexdigest()[:16] if isinstance(each, str) else each}"
            for name, each in self._settings().items()
            if each is not None
        ]
        return f"Array({', '.join([str(self.space.shape), *given])})"

    def outline(self) -> list[Any]:
        return ["Array", list(self.space.shape), *self._settings().values()]


class SmallArray(ArrayPart):
    def __init__(self, space: Array, axis: int, path: str) -> None:
        super().__init__(space, path)
        self.axes = slice(axis, axis + self.size)
        self._is_linear = bool(self.is_bounded.all())
        self.is_uniform = self._is_linear and space.start is None and space.scale is None  # are its random values

    def to_unit(self, numbers: Numbers) -> Numbers:
        """These two take one array, flat, or many as rows."""
        linear: Numbers = (numbers - self.low) / self.width
        if self._is_linear:
            return linear
        offset = (numbers - self.start) / (LINEAR_SCALES * self.scale)
        return np.where(self.is_bounded, linear, 0.5 + offset / (1 + np.hypot(1, 2 * offset)))

    def from_unit(self, unit: Numbers) -> Numbers:
        numbers = self.low + unit * self.width
        if not self._is_linear:
            side = (2 * unit - 1).clip(-NEARLY_ONE, NEARLY_ONE)
            numbers = np.where(self.is_bounded, numbers, self.start + LINEAR_SCALES * self.scale * side / (1 - side**2))
        return np.asarray(np.minimum(np.maximum(numbers, self.low), self.high))

    def numbers(self, structure: Structure) -> Numbers:
        """Flat and read-only."""
        with suppress(TypeError, ValueError):
            numbers = np.frombuffer(base64.b64decode(structure, validate=True), DOUBLE)
            if len(numbers) == self.size and self._holds(numbers):
                return numbers
        raise outside(structure, self.path, f"the base64 of the float64 numbers of {self.description()}")

    def _holds(self, numbers: Numbers) -> bool:
        return bool(((self.low <= numbers) & (numbers <= self.high) & np.isfinite(numbers)).all())

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        numbers = self.numbers(structure)
        if isinstance(point, list):
            point[self.axes] = self.to_unit(numbers).tolist()

    def decode(self, point: Sequence[float]) -> Structure:
        return _text(self.from_unit(np.asarray(point[self.axes])))

    def most_bytes(self) -> int:
        return 2 + 4 * math.ceil(self.size * DOUBLE.itemsize / 3)

    def value(self, structure: Structure) -> Any:
        return self.numbers(structure).reshape(self.space.shape).copy()

    def structure(self, value: Any, spare: Spare) -> Structure:
        with suppress(TypeError, ValueError):
            if (numbers := np.asarray(value, float)).shape == self.space.shape and self._holds(numbers.ravel()):
                return _text(numbers)
        raise outside(value, self.path, f"in {self.description()}")

    def cells(self, structure: Structure, name: str) -> Cells:
        for index, number in np.ndenumerate(self.value(structure)):
            yield ".".join([name, *map(str, index)]), float(number)


class LargeArrays:
    """All those of a space, as one vector. Its parts read and write whatever it is `holding`."""

    def __init__(self) -> None:
        self.parts: list[LargeArray] = []
        self.size = 0
        self.recipe = Recipe()
        self.weights = b""

    @contextmanager
    def holding(self, weights: bytes) -> Iterator[None]:
        if weights and len(weights) != self.size * SINGLE.itemsize:
            raise OutsideTheSpace(
                f"weights of {len(weights):,} bytes are not the space's {self.size:,} float32 numbers"
            )
        if weights and self._bounds and self.clipped(np.frombuffer(weights, SINGLE).copy()).tobytes() != weights:
            raise OutsideTheSpace("its arrays lie outside the space's bounds")  # which a fork has narrowed
        before, self.weights = self.weights, weights
        try:
            yield
        finally:
            self.weights = before

    def _joined(self, name: str) -> Numbers:
        return np.concatenate([getattr(each, name) for each in self.parts])

    @cached_property
    def start(self) -> Numbers:
        return self._joined("start").astype(SINGLE)

    @cached_property
    def scale(self) -> Numbers:
        return self._joined("scale").astype(SINGLE)

    @cached_property
    def _bounds(self) -> tuple[Numbers, Numbers] | None:
        """Rounded inwards."""
        if all(each.space.low is None and each.space.high is None for each in self.parts):
            return None
        low, high = self._joined("low"), self._joined("high")
        least, most = low.astype(SINGLE), high.astype(SINGLE)
        least = np.where(least < low, np.nextafter(least, SINGLE.type(math.inf)), least)
        return least, np.where(most > high, np.nextafter(most, SINGLE.type(-math.inf)), most)

    def clipped(self, numbers: Numbers) -> Numbers:
        """In place."""
        if self._bounds:
            np.minimum(np.maximum(numbers, self._bounds[0], out=numbers), self._bounds[1], out=numbers)
        return numbers

    def stepped(self, base: Numbers, number: int, is_a_mutation: bool = False) -> bytes:
        """A mutation's step has any size from a hundredth of the scale. Every numpy has the same `RandomState`."""
        if not number:
            return self.clipped(base.copy()).tobytes()
        rng = np.random.RandomState(divmod(number, 2**32))
        size = 10 ** rng.uniform(-2, 0) if is_a_mutation else 1.0
        return self.clipped((base + size * self.scale * rng.standard_normal(self.size)).astype(SINGLE)).tobytes()


class LargeArray(ArrayPart):
    def __init__(self, space: Array, whole: LargeArrays, path: str) -> None:
        super().__init__(space, path)
        least = np.spacing(np.abs(self.start).astype(SINGLE))
        if (is_lost := (self.scale < least) & (self.low < self.high)).any():
            raise InvalidInput(
                f"{path} is large, so its numbers are float32, and near {self.start[is_lost][0]:g} a step of "
                f"{self.scale[is_lost][0]:g} would not change them. Raise its scale, or search for an offset from there"
            )
        self._whole, self._place = whole, slice(whole.size, whole.size + self.size)
        whole.parts.append(self)
        whole.size += self.size

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        with suppress(AttributeError, ValueError):
            parent, number = structure.split("+")
            recipe = Recipe(bytes.fromhex(parent).hex(), int(number))
            is_first = self is self._whole.parts[0]
            if str(recipe) == structure and len(parent) in (0, 2 * ID_BYTES) and 0 <= recipe.number < 2**64:
                self._whole.recipe = recipe if is_first else self._whole.recipe
                return
        raise outside(structure, self.path, '"+SEED" or "PARENT+SEED", as the array is too large for a structure')

    def decode(self, point: Sequence[float]) -> Structure:
        return str(self._whole.recipe)

    def most_bytes(self) -> int:
        return len(f'"{Recipe("00" * ID_BYTES, 2**64)}"')

    def value(self, structure: Structure) -> Any:
        """Without the weights, only the recipe is known."""
        if not self._whole.weights:
            return structure
        return np.frombuffer(self._whole.weights, SINGLE)[self._place].astype(float).reshape(self.space.shape)

    def structure(self, value: Any, spare: Spare) -> Structure:
        raise InvalidInput(f"{self.path} is too large to be given as a point; give it as the Array's `start`")

    def cells(self, structure: Structure, name: str) -> Cells:
        yield name, structure


def array_of(shape: list[int], *settings: Any) -> Array:
    """The inverse of `outline`."""
    decoded = (
        np.frombuffer(base64.b64decode(each), DOUBLE).reshape(shape) if isinstance(each, str) else each
        for each in settings
    )
    return Array(tuple(shape), *decoded)


def _text(numbers: Numbers) -> str:
    return base64.b64encode(np.asarray(numbers + 0.0, DOUBLE).tobytes()).decode()
