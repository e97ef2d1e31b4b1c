"""Maps the structures of a space to points of the unit cube, and back.

Every parameter that a structure could have owns one axis: each option of a choice has its own, and so has each place of
a list. An axis that a structure does not use is NaN.
"""

import itertools
import math
import reprlib
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

import msgspec

from evoring.model.candidate import Structure, canonical
from evoring.model.errors import InvalidInput
from evoring.optimize.space import MAX_PARAMETERS, Choice, Float, Int, List, Space


class Condition(NamedTuple):
    """Holds if an earlier axis is used, and at a level from `first` to `last`."""

    axis: int
    first: int
    last: int


class Axis(NamedTuple):
    levels: int  # how many evenly spaced values it has; 0 for a float or a log scale
    ordered: bool
    used_if: Condition | None


class Encoding:
    def __init__(self, space: Space) -> None:
        self.axes: list[Axis] = []
        self.description: dict[str, str] = {}  # of each part, by its path
        self._root = self._compile(space, "space", None)
        if not self.axes:
            raise InvalidInput("the space has nothing to search; put a Float, an Int, a Choice or a List in it")

    def encode(self, structure: Structure) -> list[float]:
        """Raises InvalidInput for a structure that is not in the space."""
        point = [math.nan] * len(self.axes)
        self._root.encode(structure, point)
        return point

    def decode(self, point: Sequence[float]) -> Structure:
        return self._root.decode(point)

    def _compile(self, space: Space, path: str, used_if: Condition | None) -> "_Part":
        axis = len(self.axes)
        match space:
            case Float() | Int():
                low, high, log = space.low, space.high, bool(space.log)
                plain = Int(int(low), int(high), log) if isinstance(space, Int) else Float(float(low), float(high), log)
                self.description[path] = repr(plain)
                return self._number(plain, path, True, used_if)
            case Choice(options):
                index = self._number(Int(0, len(options) - 1), path, False, used_if)
                named = ((each, f"{path}.options[{at}]", Condition(axis, at, at)) for at, each in enumerate(options))
                return _OneOf(index, list(itertools.starmap(self._compile, named)))
            case List(item, shortest, longest):
                self.description[path] = f"List of {shortest} to {longest}"
                length = self._number(Int(int(shortest), int(longest)), f"the length of {path}", True, used_if)
                places = (Condition(axis, at + 1 - shortest, longest) for at in range(longest))
                return _Sequence(length, [self._compile(item, f"{path}.item", each) for each in places], path)
            case list() | tuple():
                items = [self._compile(each, f"{path}[{at}]", used_if) for at, each in enumerate(space)]
                return _Sequence(None, items, path)
            case Mapping() if all(isinstance(key, str) for key in space):
                return _Table({key: self._compile(each, f"{path}.{key}", used_if) for key, each in space.items()}, path)
        constant = _Constant(space, path)
        self.description[path] = constant.json.decode()
        return constant

    def _number(self, space: Float | Int, path: str, ordered: bool, used_if: Condition | None) -> "_Number":
        if len(self.axes) == MAX_PARAMETERS:
            raise InvalidInput(f"the space has more than {MAX_PARAMETERS:,} parameters, counting every option")
        levels = space.high - space.low + 1 if isinstance(space, Int) and not space.log else 0
        self.axes.append(Axis(levels, ordered, used_if))
        return _Number(space, len(self.axes) - 1, path)


class _Part(Protocol):
    def encode(self, value: Structure, point: list[float]) -> None: ...

    def decode(self, point: Sequence[float]) -> Structure: ...


class _Number:
    def __init__(self, space: Float | Int, axis: int, path: str) -> None:
        self.path = path
        self._space, self._axis = space, axis
        self._whole = isinstance(space, Int)
        margin = 0.5 if self._whole else 0.0  # so that the first and last integers get a full share
        low, high = (math.log(end) if space.log else end for end in (space.low - margin, space.high + margin))
        self._start, self._width = low, high - low

    def encode(self, value: Structure, point: list[float]) -> None:
        space = self._space
        if type(value) not in (int, float) or not space.low <= value <= space.high or (self._whole and value % 1):
            raise _outside(value, self.path, f"in {space}")
        point[self._axis] = ((math.log(value) if space.log else value) - self._start) / (self._width or 1.0)

    def decode(self, point: Sequence[float]) -> Structure:
        space, scaled = self._space, self._start + point[self._axis] * self._width
        value = math.exp(scaled) if space.log else scaled
        return min(max(round(value) if self._whole else value, space.low), space.high)


class _Constant:
    def __init__(self, value: object, path: str) -> None:
        try:
            self.json = canonical(value)
        except InvalidInput as error:
            raise InvalidInput(f"{path}: {error}. Use a name here, and look the object up in the function") from None
        self._value, self._path = value, path

    def encode(self, value: Structure, point: list[float]) -> None:
        if canonical(value) != self.json:
            raise _outside(value, self._path, repr(self._value))

    def decode(self, point: Sequence[float]) -> Structure:
        return self._value


class _OneOf(msgspec.Struct):
    index: _Number
    options: list[_Part]

    def encode(self, value: Structure, point: list[float]) -> None:
        for at, option in enumerate(self.options):
            attempt = point.copy()
            try:
                option.encode(value, attempt)
            except InvalidInput:
                continue
            point[:] = attempt
            return self.index.encode(at, point)
        raise _outside(value, self.index.path, "one of the options")

    def decode(self, point: Sequence[float]) -> Structure:
        return self.options[self.index.decode(point)].decode(point)


class _Sequence(msgspec.Struct):
    length: _Number | None  # None: all the items
    items: list[_Part]
    path: str

    def encode(self, value: Structure, point: list[float]) -> None:
        if not isinstance(value, list) or not (self.length or len(value) == len(self.items)):
            raise _outside(value, self.path, "a list" if self.length else f"a list of {len(self.items)}")
        if self.length:
            self.length.encode(len(value), point)
        for item, each in zip(self.items, value, strict=False):
            item.encode(each, point)

    def decode(self, point: Sequence[float]) -> Structure:
        items = self.items[: self.length.decode(point)] if self.length else self.items
        return [item.decode(point) for item in items]


class _Table(msgspec.Struct):
    fields: dict[str, _Part]
    path: str

    def encode(self, value: Structure, point: list[float]) -> None:
        if not isinstance(value, dict) or value.keys() != self.fields.keys():
            raise _outside(value, self.path, f"a dict with the keys {reprlib.repr(list(self.fields))}")
        for key, field in self.fields.items():
            field.encode(value[key], point)

    def decode(self, point: Sequence[float]) -> Structure:
        return {key: field.decode(point) for key, field in self.fields.items()}


def _outside(value: Structure, path: str, expected: str) -> InvalidInput:
    return InvalidInput(f"{path} must be {expected}, not {reprlib.repr(value)}")
