"""The tree that an `Encoding` makes of a space. Its methods are those of `Encoding`, for one part."""

import functools
import math
import re
import reprlib
from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, is_dataclass, replace
from decimal import MAX_EMAX, MIN_EMIN, ROUND_HALF_EVEN, Context, Decimal
from typing import Any

from msgspec.structs import astuple

from evoring.model.candidate import Structure, canonical
from evoring.model.errors import InvalidInput
from evoring.optimize.space import Float, Int
from evoring.optimize.spaces import constants
from evoring.optimize.spaces.constants import Constant

FLOAT_BYTES = len("-1.2345678901234567e-100")
DECIMALS = Context(28, ROUND_HALF_EVEN, MIN_EMIN, MAX_EMAX, traps=[])  # the caller's own context may be coarser
CLASS = "__class__"
_LABELLED = re.compile(r"(-?[0-9]{1,20}(?:\.[0-9]+)?(?:e\+[0-9]+)?) #([0-9]{1,9})")
Spare = Sequence[float] | None
Cells = Iterator[tuple[str, Any]]


class WithDefaults(dict[Any, Any]):
    """A dict with further items, which count only where the space has their keys."""

    def __init__(self, given: Mapping[Any, Any], defaults: Mapping[Any, Any]) -> None:
        super().__init__({**defaults, **given})
        self.given = given.keys()


class Part(ABC):
    @abstractmethod
    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None: ...

    @abstractmethod
    def decode(self, point: Sequence[float]) -> Structure: ...

    @abstractmethod
    def outline(self) -> list[Any]: ...

    @abstractmethod
    def most_bytes(self) -> int: ...

    def value(self, structure: Structure) -> Any:
        return structure

    def structure(self, value: Any, spare: Spare) -> Structure:
        return value.item() if getattr(value, "ndim", None) == 0 else value

    def cells(self, structure: Structure, name: str) -> Cells:
        yield name, self.value(structure)

    def constants(self, structure: Structure) -> Iterator[Any]:
        return iter(())

    def is_fixed(self) -> bool:
        return False

    def has_its_types(self, structure: Structure) -> bool:
        """Whether the numbers of a structure that it encodes are written as it would write them."""
        return True


class Number(Part):
    def __init__(self, space: Float | Int, axis: int, path: str) -> None:
        self.space, self.path, self._axis = space, path, axis
        self._whole = isinstance(space, Int)
        margin = 0.5 if self._whole else 0.0  # so that the first and last integers get a full share
        low, high = (math.log(end) if space.log else end for end in (space.low - margin, space.high + margin))
        self._start, self._width = low, high - low

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        space, value = self.space, structure
        if type(value) not in (int, float) or not space.low <= value <= space.high or (self._whole and value % 1):
            raise outside(value, self.path, f"in {space}")
        point[self._axis] = ((math.log(value) if space.log else value) - self._start) / (self._width or 1.0)

    def decode(self, point: Sequence[float]) -> Structure:
        space, scaled = self.space, self._start + point[self._axis] * self._width
        value = math.exp(scaled) if space.log else scaled
        return min(max(round(value) if self._whole else value, space.low), space.high)

    def structure(self, value: Any, spare: Spare) -> Structure:
        self.encode(number := super().structure(value, spare), {})
        return self.value(number)

    def value(self, structure: Structure) -> Any:
        """A client may write 4 for 4.0, which has the same id."""
        return int(structure) if self._whole else float(structure)

    def has_its_types(self, structure: Structure) -> bool:
        return isinstance(structure, int) == self._whole

    def outline(self) -> list[Any]:
        return [type(self.space).__name__, *astuple(self.space)]

    def most_bytes(self) -> int:
        return _most_bytes(self.space)


@dataclass
class Stepped(Part):
    """A number with a step. It is computed in decimals, so that three steps of 0.1 are 0.3."""

    space: Float | Int
    index: Number
    low: Decimal
    step: Decimal

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        if type(structure) in (int, float) and self.space.low <= structure <= self.space.high:
            steps = round(DECIMALS.divide(DECIMALS.subtract(Decimal.from_float(structure), self.low), self.step))
            if self.at(steps) == structure:
                return self.index.encode(steps, point)
        raise outside(structure, self.index.path, f"in {self.space}")

    def decode(self, point: Sequence[float]) -> Structure:
        return self.at(self.index.decode(point))

    def structure(self, value: Any, spare: Spare) -> Structure:
        self.encode(number := super().structure(value, spare), {})
        return self.value(number)

    def value(self, structure: Structure) -> Any:
        return type(self.space.low)(structure)

    def has_its_types(self, structure: Structure) -> bool:
        return type(structure) is type(self.space.low)

    def outline(self) -> list[Any]:
        return [type(self.space).__name__, *astuple(self.space)]

    def most_bytes(self) -> int:
        return _most_bytes(self.space)

    def at(self, steps: int) -> float:
        value = DECIMALS.add(self.low, DECIMALS.multiply(steps, self.step))
        return min(type(self.space.low)(value), self.space.high)


class Fixed(Part):
    def __init__(self, constant: Constant, path: str) -> None:
        self.json, self._constant, self.path, self.object = canonical(constant.label), constant, path, constant.value

    def relabel(self, label: str) -> None:
        self.json, self._constant = canonical(label), Constant(label, self.object)

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        if canonical(structure) != self.json:
            raise outside(structure, self.path, repr(self._constant.label))

    def decode(self, point: Sequence[float]) -> Structure:
        return self._constant.label

    def outline(self) -> list[Any]:
        return ["constant", *constants.stored(self._constant)]

    def most_bytes(self) -> int:
        return len(self.json)

    def value(self, structure: Structure) -> Any:
        return self._constant.value

    def structure(self, value: Any, spare: Spare) -> Structure:
        """A folder restores an object as its label."""
        label = constants.labelled(value).label
        if canonical(label) not in (self.json, canonical(constants.labelled(self._constant.value).label)):
            raise outside(value, self.path, repr(self._constant.label))
        return self._constant.label

    def constants(self, structure: Structure) -> Iterator[Any]:
        yield self.object

    def is_fixed(self) -> bool:
        return True


class OneOf(Part):
    """JSON takes 1.0 for 1. So a number that would pass for another option's, of the other type, becomes "1.0 #AT"."""

    def __init__(self, index: Number, options: list[Part]) -> None:
        self._index, self.options = index, options
        self._varying = [at for at, each in enumerate(options) if not each.is_fixed()]

    @functools.cached_property
    def _fixed(self) -> dict[bytes, int]:
        """Not before it is needed, as a choice around this one may change its labels."""
        last_first = list(enumerate(self.options))[::-1]
        return {canonical(each.decode(())): at for at, each in last_first if each.is_fixed()}

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        at, own = self.opened(structure)
        self.options[at].encode(own, point)
        self._index.encode(at, point)

    def decode(self, point: Sequence[float]) -> Structure:
        at: int = self._index.decode(point)
        return self._labelled(at, self.options[at].decode(point))

    def _labelled(self, at: int, own: Structure) -> Structure:
        if isinstance(self.options[at], Number | Stepped) and not own % 1:
            rival = self.options[self._first_with(own)]
            kind = type(rival.space.low if isinstance(rival, Number | Stepped) else rival.value(own))
            return own if kind is type(own) else f"{own!r} #{at}"
        return own

    def outline(self) -> list[Any]:
        return ["Choice", *(option.outline() for option in self.options)]

    def most_bytes(self) -> int:
        return max(option.most_bytes() for option in self.options)

    def value(self, structure: Structure) -> Any:
        at, own = self.opened(structure)
        return self.options[at].value(own)

    def structure(self, value: Any, spare: Spare) -> Structure:
        """Of options that are equal, such as 1 and 1.0, that which is written like the value."""
        found = []
        for filling in dict.fromkeys((None, spare and tuple(spare))):
            for at, option in enumerate(self.options):
                with suppress(InvalidInput):
                    option.encode(structure := option.structure(value, filling), {})
                    found.append(self._labelled(at, structure))
        if not found:
            raise outside(value, self._index.path, "one of the options")
        return max(found, key=lambda each: _likeness(self.value(each), value))

    def cells(self, structure: Structure, name: str) -> Cells:
        at, own = self.opened(structure)
        return self.options[at].cells(own, name)

    def constants(self, structure: Structure) -> Iterator[Any]:
        at, own = self.opened(structure)
        return self.options[at].constants(own)

    def opened(self, structure: Structure) -> tuple[int, Structure]:
        """Its option's place, and the structure as that option has it. Without a label, its numbers' types decide."""
        if (
            type(structure) is str
            and (match := _LABELLED.fullmatch(structure))
            and canonical(structure) not in self._fixed
        ):
            at, own = int(match[2]), (int if match[1].lstrip("-").isdecimal() else float)(match[1])
            if at < len(self.options) and isinstance(option := self.options[at], Number | Stepped):
                option.encode(own, {})
                if type(own) is type(option.space.low) and self._labelled(at, own) == structure:
                    return at, own
        first = self._first_with(structure)
        if len(self._varying) > 1 and not self.options[first].has_its_types(structure):
            for at in self._varying:
                with suppress(InvalidInput):
                    self.options[at].encode(structure, {})
                    if self.options[at].has_its_types(structure):
                        return at, structure
        return first, structure

    def has_its_types(self, structure: Structure) -> bool:
        at, own = self.opened(structure)
        return self.options[at].has_its_types(own)

    def _first_with(self, structure: Structure) -> int:
        if self._fixed and (found := self._fixed.get(canonical(structure))) is not None:
            return found
        for at in self._varying:
            try:
                self.options[at].encode(structure, {})
            except InvalidInput:
                continue
            return at
        raise outside(structure, self._index.path, "one of the options")


@dataclass
class Items(Part):
    kind: Any  # list, tuple, or a named tuple
    length: Number | None  # None: all the items
    items: list[Part]
    path: str

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        if not isinstance(structure, list) or not (self.length or len(structure) == len(self.items)):
            raise outside(structure, self.path, "a list" if self.length else f"a list of {len(self.items)}")
        if self.length:
            self.length.encode(len(structure), point)
        for item, each in zip(self.items, structure, strict=False):
            item.encode(each, point)

    def decode(self, point: Sequence[float]) -> Structure:
        items = self.items[: self.length.decode(point)] if self.length else self.items
        return [item.decode(point) for item in items]

    def outline(self) -> list[Any]:
        if self.length:
            item = self.items[0].outline() if self.items else ["list"]
            return ["List", item, self.length.space.low, self.length.space.high]
        return ["tuple" if issubclass(self.kind, tuple) else "list", *(item.outline() for item in self.items)]

    def most_bytes(self) -> int:
        return 2 + sum(item.most_bytes() + 1 for item in self.items)

    def value(self, structure: Structure) -> Any:
        values = [item.value(each) for item, each in zip(self.items, structure, strict=False)]
        return getattr(self.kind, "_make", self.kind)(values)

    def structure(self, value: Any, spare: Spare) -> Structure:
        is_list = isinstance(value, list | tuple) or getattr(value, "ndim", 0) > 0
        if not is_list or len(value) > len(self.items):
            raise outside(value, self.path, f"a list of at most {len(self.items)}")
        items = [item.structure(each, spare) for item, each in zip(self.items, value, strict=False)]
        return items + [item.decode(spare) for item in self.items[len(items) :]] if spare and not self.length else items

    def cells(self, structure: Structure, name: str) -> Cells:
        if self.is_fixed():
            yield name, self.value(structure)
            return
        for at, (item, each) in enumerate(zip(self.items, structure, strict=False)):
            yield from item.cells(each, f"{name}.{at}")

    def constants(self, structure: Structure) -> Iterator[Any]:
        for item, each in zip(self.items, structure, strict=False):
            yield from item.constants(each)

    def is_fixed(self) -> bool:
        return not self.length and all(item.is_fixed() for item in self.items)

    def has_its_types(self, structure: Structure) -> bool:
        return all(item.has_its_types(each) for item, each in zip(self.items, structure, strict=False))


@dataclass
class Table(Part):
    fields: dict[str, Part]  # by the names of the keys
    keys: list[Any]
    path: str
    is_keyed: bool = True  # otherwise a structure has no room for the names, and lists the values sorted by them

    def encode(self, structure: Structure, point: list[float] | dict[int, float]) -> None:
        for name, each in self.by_name(structure).items():
            self.fields[name].encode(each, point)

    def decode(self, point: Sequence[float]) -> Structure:
        if self.is_keyed:
            return {name: field.decode(point) for name, field in self.fields.items()}
        return [self.fields[name].decode(point) for name in sorted(self.fields)]

    def outline(self) -> list[Any]:
        keys = (constants.stored(Constant(*pair)) for pair in zip(self.fields, self.keys, strict=True))
        return ["dict", *([key, field.outline()] for key, field in zip(keys, self.fields.values(), strict=True))]

    def most_bytes(self) -> int:
        names = sum(len(canonical(name)) + 1 for name in self.fields) if self.is_keyed else 0
        return 2 + names + sum(field.most_bytes() + 1 for field in self.fields.values())

    def value(self, structure: Structure) -> Any:
        named, fields = self.by_name(structure), self.fields.items()
        return {key: field.value(named[name]) for key, (name, field) in zip(self.keys, fields, strict=True)}

    def structure(self, value: Any, spare: Spare) -> Structure:
        given = value.given if isinstance(value, WithDefaults) else value
        if not isinstance(value, Mapping) or not (spare or set(given) <= set(self.keys) <= set(value)):
            raise outside(value, self.path, f"a dict with the keys {reprlib.repr(self.keys)}")
        named = {
            name: field.structure(value[key], spare) if key in value else field.decode(spare or ())
            for key, (name, field) in zip(self.keys, self.fields.items(), strict=True)
        }
        return named if self.is_keyed else [named[name] for name in sorted(named)]

    def cells(self, structure: Structure, name: str) -> Cells:
        named = self.by_name(structure)
        for key, field in self.fields.items():
            yield from field.cells(named[key], f"{name}.{key}")

    def constants(self, structure: Structure) -> Iterator[Any]:
        for name, each in self.by_name(structure).items():
            yield from self.fields[name].constants(each)

    def is_fixed(self) -> bool:
        return all(field.is_fixed() for field in self.fields.values())

    def has_its_types(self, structure: Structure) -> bool:
        return all(self.fields[name].has_its_types(each) for name, each in self.by_name(structure).items())

    def by_name(self, structure: Structure) -> dict[str, Structure]:
        if isinstance(structure, dict) and structure.keys() == self.fields.keys():
            return structure
        if not self.is_keyed and isinstance(structure, list) and len(structure) == len(self.fields):
            return dict(zip(sorted(self.fields), structure, strict=True))
        raise outside(structure, self.path, f"a dict with the keys {reprlib.repr(list(self.fields))}")


@dataclass
class Instance(Table):
    """A dataclass or a namespace with parameters among its fields. Its class is a field too, to tell options apart."""

    template: Any = None

    def value(self, structure: Structure) -> Any:
        fields = super().value(structure)
        kind = fields.pop(CLASS)
        return replace(self.template, **fields) if is_dataclass(kind) else kind(**fields)

    def structure(self, value: Any, spare: Spare) -> Structure:
        if not isinstance(value, Mapping):
            value = {name: getattr(value, name) for name in self.keys if hasattr(value, name)}
        return super().structure(value, spare)


def _likeness(one: Any, other: Any) -> int:
    """Objects may be written alike, so it counts most to be the very same."""
    if isinstance(one, Mapping) and isinstance(other, Mapping):
        return sum(_likeness(one[key], other[key]) for key in one.keys() & other.keys())
    is_written_alike = repr(one) == repr(other)
    if isinstance(one, list | tuple) and isinstance(other, list | tuple):
        return is_written_alike + sum(map(_likeness, one, other))
    return is_written_alike + (one is other)


def _most_bytes(space: Float | Int) -> int:
    """A structure spells out a float that is whole."""
    digits = max(len(str(int(end))) for end in (space.low, space.high))
    return digits if isinstance(space, Int) else max(digits, FLOAT_BYTES)


def outside(structure: Structure, path: str, expected: str) -> InvalidInput:
    return InvalidInput(f"{path} must be {expected}, not {reprlib.repr(structure)}")
