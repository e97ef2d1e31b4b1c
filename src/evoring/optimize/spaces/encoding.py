"""Maps the structures of a space to points of the unit cube and back, and to the values that the function gets.

Every parameter that a structure could have owns one axis: each option of a choice has its own, and so has each place of
a list. An axis that a structure does not use is NaN. Only large arrays have no axes; see `arrays`.
"""

import dataclasses
import math
import re
from argparse import Namespace
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, NamedTuple

from evoring.model import limits
from evoring.model.candidate import Structure, canonical
from evoring.model.errors import InvalidInput, OutsideTheSpace
from evoring.model.layout import layout_of, mark_of
from evoring.optimize.space import MAX_PARAMETERS, Array, Choice, Float, Int, List, Space
from evoring.optimize.spaces import constants
from evoring.optimize.spaces.constants import Constant
from evoring.optimize.spaces.mutations import parameter_within
from evoring.optimize.spaces.namesakes import OPTION, Option, tell_apart
from evoring.optimize.spaces.parts import CLASS, DECIMALS, Fixed, Instance, Items, Number, OneOf, Part, Stepped, Table

if TYPE_CHECKING:
    from evoring.optimize.spaces.arrays import ArrayPart, LargeArrays

SMALL_ARRAYS = 1000  # numbers, in all the arrays that every structure has
_ADVICE = f". An evoring.Array may have {limits.ARRAY_NUMBERS:,}"


class _NotSmall(Exception):
    pass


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
    def __init__(self, space: Space, layout: str = "") -> None:
        """The `layout` of a run orders the axes and the large arrays. Without, the keys of each dict do."""
        self._places: dict[str, int] = {}  # of the fields that the layout names, by their paths
        self._build_any(space)
        places = {mark: at for at, mark in enumerate(layout.split())}
        if places and layout != layout_of(self.description):
            for field, parts in self._fields.items():
                if known := [places[mark] for path, _ in parts if (mark := mark_of(path)) in places]:
                    self._places[field] = min(known)
            self._build_any(space)

    def laid_out(self, layout: str) -> "Encoding":
        return self if layout == layout_of(self.description) else Encoding(self._space, layout)

    def _build_any(self, space: Space) -> None:
        self.large: LargeArrays | None = None
        try:
            self._build(space)
        except _NotSmall:
            from evoring.optimize.spaces import arrays

            self.large = arrays.LargeArrays()
            self._build(space)
            self.description[limits.LARGE_ARRAYS] = str(self.large.size)

    def _build(self, space: Space) -> None:
        self.axes: list[Axis] = []
        self.arrays: list[ArrayPart] = []
        self._numbers = 0  # in the arrays that every structure has
        self.description: dict[str, str] = {}  # of each part, by its path
        self.objects: dict[str, object] = {}  # the constants that the description only names
        self._tables: list[Table] = []  # that can do without their keys
        self._parts: list[tuple[str, Part]] = []  # with their paths
        self._fields: dict[str, list[tuple[str, Part]]] = {}  # those within each field of a table, by its path
        self._space = space
        self.root = self._compile(space, "space", None)
        self.constants = [part.object for _, part in self._parts if isinstance(part, Fixed)]
        self._mutable = {id(each) for each in self.constants if not constants.is_stateless(each)}
        if not (self.axes or self.large):
            raise InvalidInput("the space has nothing to search; put a Float, an Int, a Choice or a List in it")
        if self.root.most_bytes() > limits.STRUCTURE_BYTES:
            for table in self._tables:
                table.is_keyed = False
        if (size := self.root.most_bytes()) > limits.STRUCTURE_BYTES:
            raise InvalidInput(f"the space's values take up to {size:,} bytes; the limit is {limits.STRUCTURE_BYTES:,}")

    def encode(self, structure: Structure) -> list[float]:
        """Raises OutsideTheSpace."""
        point = [math.nan] * len(self.axes)
        try:
            self.root.encode(structure, point)
        except InvalidInput as error:
            raise OutsideTheSpace(str(error)) from None
        return point

    def decode(self, point: Sequence[float]) -> Structure:
        return self.root.decode(point)

    def value(self, structure: Structure, weights: bytes = b"") -> Any:
        """Converts a structure to the function's argument, with the types that the space was written with.

        Large arrays come from the weights of its result, unless it has no parent.
        """
        if not (large := self.large):
            return self.root.value(structure)
        if not (weights := weights or large.weights):
            self.encode(structure)
            weights = b"" if large.recipe.parent else large.stepped(large.start, large.recipe.number)
        with large.holding(weights):
            return self.root.value(structure)

    def mutable_objects(self, structure: Structure) -> list[object]:
        """The constants in `value(structure)` that the function could change."""
        return [each for each in self.root.constants(structure) if id(each) in self._mutable] if self._mutable else []

    def structure(self, value: Any, spare: Sequence[float] | None = None) -> Structure:
        """The inverse of `value`. Raises InvalidInput, unless all that is wrong is a dict's keys and there is a `spare`
        point to take the missing ones from."""
        structure = self.root.structure(value, spare)
        self.encode(structure)
        return structure

    def cells(self, structure: Structure, name: str) -> Iterator[tuple[str, Any]]:
        """The same as a row of a table, whose columns' names begin with `name`."""
        return self.root.cells(structure, name)

    def outline(self) -> Any:
        """JSON, from which `space_of` makes the space again."""
        return self.root.outline()

    def words(self) -> list[str]:
        outline = repr(self.outline())
        for array in self.arrays:  # their numbers are no words
            outline = outline.replace(repr(array.outline()), "")
        return re.findall(r"[^\W\d]\w*", outline)

    def keys(self) -> set[Any]:
        """Of all its dicts."""
        return {key for _, part in self._parts if isinstance(part, Table) for key in part.keys}

    def objects_by_label(self) -> dict[str, object]:
        """Under names that hold wherever an option stands among the others. Namesakes share one."""
        named: dict[str, list[object]] = {}
        for path, each in self.objects.items():
            named.setdefault(f"{self.description[path]} in {OPTION.sub('', path)}", []).append(each)
        return {name: each[0] if len(each) == 1 else each for name, each in sorted(named.items())}

    def _compile(self, space: Space, path: str, used_if: Condition | None) -> Part:
        self._parts.append((path, part := self._part_for(space, path, used_if)))
        return part

    def _compile_fields(self, spaces: dict[str, Space], path: str, used_if: Condition | None) -> dict[str, Part]:
        """One that the layout does not name keeps its place, as it may only have been renamed."""
        places = {name: self._places[field] for name in spaces if (field := f"{path}.{name}") in self._places}
        in_order, fields = iter(sorted(places, key=places.__getitem__)), dict[str, Part]()
        for name in [next(in_order) if each in places else each for each in spaces]:
            start = len(self._parts)
            fields[name] = self._compile(spaces[name], f"{path}.{name}", used_if)
            self._fields[f"{path}.{name}"] = self._parts[start:]
        return {name: fields[name] for name in spaces}

    def _part_for(self, space: Space, path: str, used_if: Condition | None) -> Part:
        axis = len(self.axes)
        match space:
            case Float() | Int():
                kind, number = (Int, int) if isinstance(space, Int) else (Float, float)
                ends: list[Any] = [number(space.low), number(space.high)]
                step: Any = space.step and number(str(space.step))  # float32's 0.1 is meant as 0.1
                plain = kind(ends[0], ends[1], bool(space.log), step)
                self.description[path] = repr(plain).replace(", step=None", "")
                return self._stepped(plain, path, used_if) if step else self._number(plain, path, True, used_if)
            case Array():
                self.arrays.append(array := self._array(space, path, used_if))
                self.description[path] = array.description()
                return array
            case Choice():
                return self._choice(list(space.options), path, used_if)
            case List(item, shortest, longest):
                self.description[path] = f"List of {shortest} to {longest}"
                length = self._number(Int(int(shortest), int(longest)), f"the length of {path}", True, used_if)
                places = (Condition(axis, at + 1 - shortest, longest) for at in range(longest))
                return Items(list, length, [self._compile(item, f"{path}.item", each) for each in places], path)
            case list() | tuple() if not isinstance(space, Constant):
                items = [self._compile(each, f"{path}[{at}]", used_if) for at, each in enumerate(space)]
                return Items(type(space), None, items, path)
            case Mapping():
                names = [key if type(key) is str else constants.name_of(key) for key in map(_plain_key, space)]
                if len(set(names)) < len(names):
                    raise InvalidInput(f"{path} has two keys that are written alike")
                fields = self._compile_fields(dict(zip(names, space.values(), strict=True)), path, used_if)
                table = Table(fields, list(space), path)
                self._tables.append(table)
                return table
        if not constants.is_stateless(space) and (parameter := parameter_within(space, self._space)):
            return self._instance(space, parameter, path, used_if)
        return self._fixed(space if isinstance(space, Constant) else constants.labelled(space), path)

    def _array(self, space: Array, path: str, used_if: Condition | None) -> "ArrayPart":
        from evoring.optimize.spaces import arrays  # other spaces need no numpy in the caller

        self._numbers += 0 if used_if else space.size
        if self._numbers > limits.ARRAY_NUMBERS:
            raise InvalidInput(f"the space's arrays have more than the limit of {limits.ARRAY_NUMBERS:,} numbers")
        if self.large and not used_if:
            return arrays.LargeArray(space, self.large, path)
        if self._numbers > SMALL_ARRAYS and not self.large:
            raise _NotSmall
        if len(self.axes) + space.size > MAX_PARAMETERS:
            where = ". Only an Array outside any Choice or List may be larger" * bool(used_if)
            raise InvalidInput(f"the space has more than {MAX_PARAMETERS:,} parameters, counting every option{where}")
        self.axes += [Axis(0, True, used_if)] * space.size
        return arrays.SmallArray(space, len(self.axes) - space.size, path)

    def _instance(self, template: Any, parameter: Space, path: str, used_if: Condition | None) -> Instance:
        if dataclasses.is_dataclass(template):
            names = [field.name for field in dataclasses.fields(template) if field.init]
        else:
            names = list(vars(template)) if isinstance(template, Namespace | SimpleNamespace) else []
        values = {name: getattr(template, name) for name in (CLASS, *names)}
        if not parameter_within(values, self._space):
            raise InvalidInput(
                f"{path} is a {type(template).__name__} that holds {parameter}, which cannot be searched there. Put "
                "parameters in a dict, list, tuple or dataclass, and build the object in the function"
            )
        fields = self._compile_fields(values, path, used_if)
        return Instance(fields, list(fields), path, template=template)

    def _choice(self, options: list[Space], path: str, used_if: Condition | None) -> Part:
        """Options that JSON does not tell apart, such as 1 and 1.0, get labels that do."""
        axis, tables, parts = len(self.axes), len(self._tables), list[Part]()
        index = self._number(Int(0, len(options) - 1), path, False, used_if)
        firsts: dict[bytes, Space] = {}
        every, varying = list[Option](), list[Option]()
        for at, option in enumerate(options):
            place, start = f"{path}.options[{at}]", len(self._parts)
            part = self._compile(option, place, Condition(axis, at, at))
            if part.is_fixed():
                first = firsts.setdefault(canonical(part.decode(())), option)
                if first is not option and (place in self.objects or repr(first) != repr(option)):
                    label = constants.name_of(option)
                    part = self._fixed(
                        Constant(f"{label} #{at}" if canonical(label) in firsts else label, option), place
                    )
                    firsts[part.json] = option
                    self._parts[start:] = [(place, part)]
            new = Option(place, self._parts[start:])
            for each in tell_apart(new, varying if isinstance(part, Fixed) else every):
                self.description[each.path] = each.json.decode()
            every.append(new)
            varying += [] if isinstance(part, Fixed) else [new]
            parts.append(part)
        del self._tables[tables:]  # keys may be all that tells options apart
        return OneOf(index, parts)

    def _fixed(self, constant: Constant, path: str) -> Fixed:
        fixed = Fixed(constant, path)
        self.description[path] = fixed.json.decode()
        if isinstance(constant.label, str) and not isinstance(constant.value, str):
            self.objects[path] = constant.value
        return fixed

    def _stepped(self, space: Float | Int, path: str, used_if: Condition | None) -> Stepped:
        low, high, step = (Decimal(repr(each)) for each in (space.low, space.high, space.step))
        steps = math.floor(float(DECIMALS.divide(DECIMALS.subtract(high, low), step)) + 1e-9)  # 1 / 3 reaches 1
        return Stepped(space, self._number(Int(0, steps), path, True, used_if), low, step)

    def _number(self, space: Float | Int, path: str, ordered: bool, used_if: Condition | None) -> Number:
        if len(self.axes) == MAX_PARAMETERS:
            raise InvalidInput(f"the space has more than {MAX_PARAMETERS:,} parameters, counting every option{_ADVICE}")
        levels = space.high - space.low + 1 if isinstance(space, Int) and not space.log else 0
        self.axes.append(Axis(levels, ordered, used_if))
        return Number(space, len(self.axes) - 1, path)


def space_of(outline: Any) -> Space:
    kind, *parts = outline
    match kind:
        case "Float" | "Int":
            return (Float if kind == "Float" else Int)(*parts)
        case "Array":
            from evoring.optimize.spaces import arrays

            return arrays.array_of(*parts)
        case "Choice":
            return Choice(map(space_of, parts))
        case "List":
            return List(space_of(parts[0]), *parts[1:])
        case "list" | "tuple":
            return (list if kind == "list" else tuple)(map(space_of, parts))
        case "dict":
            return {constants.restored(*key).value: space_of(part) for key, part in parts}
    return constants.restored(*parts)


def types_in(outline: Any, path: str = "space") -> Iterator[tuple[str, str]]:
    """Of each part, by its path. A description shows neither these nor an empty part, as JSON takes 1.0 for 1."""
    kind, *parts = outline
    yield path, f"{type(constants.restored(*parts).value).__name__} {parts[2]}" if kind == "constant" else kind
    if kind == "dict":
        for key, part in parts:
            yield from types_in(["constant", *key], f"the key of {path}.{key[0]}")
            yield from types_in(part, f"{path}.{key[0]}")
    elif kind == "List":
        yield from types_in(parts[0], f"{path}.item")
    elif kind in ("Choice", "list", "tuple"):
        for at, part in enumerate(parts):
            yield from types_in(part, f"{path}{'.options' * (kind == 'Choice')}[{at}]")


def _plain_key(key: Any) -> object:
    """numpy's strings and numbers are written as Python's."""
    return key.item() if hasattr(key, "item") else key
