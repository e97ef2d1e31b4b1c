"""Says whether a function is still the one that a folder's results came from.

It covers the function's code, its defaults, and the globals and closed-over values that it names, data included. It
follows calls through all the user's modules; installed packages count by name alone. Comments, layout and line numbers
do not count, and nor does the process: a serialisation would differ from one to the next.

Code that looks names up as it runs may mean what a string in it or in the space names, and anything whose name is put
together from the space's words, numbers and such strings.
"""

import copyreg
import dis
import enum
import functools
import hashlib
import itertools
import operator
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import PosixPath
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from evoring.evaluate.audit import is_installed
from evoring.optimize import states

_DIGITS = 16
_HELD = 1000  # of a table's items may be names; a longer one is data
_CHANGES_CASE = {"upper", "lower", "title", "capitalize", "casefold"}
_LOOKS_INTO_A_MODULE = {"getattr", "vars", "__dict__", "attrgetter", "methodcaller", "getmembers", "import_module"}
_TAKES_ALL_FIELDS = {"vars", "__dict__", "asdict"}


class Fingerprint:
    """A hash for each name, so that a refusal can say which has changed."""

    def __init__(
        self,
        function: Callable[..., Any],
        objects: Mapping[str, object],
        words: Iterable[str] = (),
        noisy: bool = False,
        new: Iterable[str] = (),
        is_shipped: bool = False,
    ) -> None:
        """`objects` and `words` are the space's, and so are the `new` parameters.

        The module of a function that `is_shipped` is imported afresh, and so counts as any other.
        """
        modules = {"__main__"} if is_shipped else {"__main__", getattr(function, "__module__", "")}
        hasher = _Hasher(modules, set(words), functools.partial(states.state_of, noisy=noisy), set(new))
        hasher.home = os.getcwd() if is_shipped else ""
        parts: dict[str, object] = {"function": function}
        if isinstance(function, FunctionType):
            hasher.meets(function)
            parts = {"function": _body(function), **{f"function's {name}": value for name, value in _names(function)}}
        # The first is in the run's identity. The second is not, as it grows with the modules that are loaded.
        self.own = {"python": "{}.{}".format(*sys.version_info), **hasher.each(parts)}
        self._to_hash_as_released = (modules, parts) if hasher.has_used_a_state else None
        self.imported = hasher.each(objects)
        self.settings: dict[tuple[str, str], object] = {}  # what it names in other modules, by module and name
        found = self._follow(hasher, by_name=False)  # first, as a hash within a cycle depends on the order
        found |= self._follow(hasher, by_name=True)
        lasting = _Hasher(modules, set(), functools.partial(states.state_of, noisy=True), set(new), False)
        lasting.home = hasher.home
        for name in [name for name, value in found.items() if id(value) in hasher.live]:
            del self.imported[name]
            parts = dict(hasher.parts_of_live(name, found[name], set()))
            self.imported |= {
                key: hash for key, hash in lasting.each(parts).items() if id(parts[key]) not in lasting.live
            }
        self.settings |= hasher.values_in_definitions()
        self.strings = hasher._strings | hasher._held  # any may name a variable
        self.using = hasher.using | lasting.using  # the parts whose code names a new parameter

    @functools.cached_property
    def as_released(self) -> dict[str, str]:
        """What `own` is in a folder of format 2, whose hashes knew nothing of `states`."""
        modules, parts = self._to_hash_as_released or (set(), {})
        return self.own | _Hasher(modules, set(), lambda _: None, set()).each(parts)

    def _follow(self, hasher: "_Hasher", by_name: bool) -> dict[str, object]:
        while True:
            settings = dict(hasher.attributes())
            found = {".".join(key): value for key, value in settings.items()} | hasher.definitions
            found |= hasher.attributes_of_functions()
            found |= hasher.by_name() | hasher.subclasses() if by_name else {}
            if not (new := {name: value for name, value in found.items() if name not in self.imported}):
                return found
            self.imported |= hasher.each(new)
            self.settings = settings


def name_in(home: str, value: object) -> str | None:
    """What follows the folder, if the value is a path into it."""
    is_inside = type(value) in (str, PosixPath) and f"{value}/".startswith(f"{home}/")
    return str(value).removeprefix(home) if is_inside else None


def _has_its_name(owner: type | FunctionType) -> bool:
    with suppress(AttributeError, KeyError):
        return operator.attrgetter(owner.__qualname__)(sys.modules[owner.__module__]) is owner
    return False


class _Hasher:
    def __init__(
        self,
        own_modules: set[str],
        words: set[str],
        state_of: Callable[[object], list[object] | None],
        new: set[str],
        minds_generators: bool = True,
    ) -> None:
        self.own = own_modules
        self.home = ""  # if set, a path into this folder counts by the rest
        self._state_of, self.has_used_a_state = state_of, False
        self._new, self._users = new, set[int]()  # parameters, and the ids of what holds code that names one
        self.using: set[str] = set()  # the names of those
        self._minds_generators = minds_generators  # or else they are not live
        self._words = words  # the space's
        self._strings: set[str] = set()  # of all the code so far, and its globals, but for sentences
        self._held: set[str] = set()  # the strings in its tables, which stand only for whole names
        self._functions: list[FunctionType] = []  # the user's
        self._homes: set[str] = set()  # the modules whose functions may look into their own globals
        self._seen: dict[int, tuple[object, bytes]] = {}  # the object is held so that its id is not used again
        self.live: set[int] = set()  # ids of what holds a lock, a connection or a generator, and differs at each start
        self._names: set[str] = set()  # of globals, attributes and imports, in all the code so far
        self._modules: set[str] = set()
        self.definitions: dict[str, object] = {}  # of the functions and classes met in the user's other modules

    def each(self, parts: Mapping[str, object]) -> dict[str, str]:
        hashes = {name: self.digest(value).hex()[:_DIGITS] for name, value in parts.items()}
        self.using.update(name for name, value in parts.items() if id(value) in self._users)
        return hashes

    def attributes(self) -> Iterator[tuple[tuple[str, str], object]]:
        """Of the user's other modules, all that the code so far could mean."""
        for module in sorted(filter(self._is_imported, self._modules | self._names)):
            members = vars(sys.modules[module])
            names = sorted(name for name in self._names & members.keys() if not name.startswith("__"))
            yield from (((module, name), members[name]) for name in names)

    def attributes_of_functions(self) -> dict[str, object]:
        return {
            f"{function.__module__}.{function.__qualname__}.{name}": value
            for function in self._functions
            for name, value in vars(function).items()
            if name in self._names and not name.startswith("__")
        }

    def values_in_definitions(self) -> dict[tuple[str, str], object]:
        """The data that the code names in classes and functions of the user's other modules, by dotted name."""
        met = [each for each, _ in self._seen.values() if issubclass(type(each), type | FunctionType)]
        return {
            (str(owner.__module__), f"{owner.__qualname__}.{name}"): value
            for owner in met
            if isinstance(owner, type | FunctionType) and self._is_imported(owner.__module__)
            if not isinstance(owner, enum.EnumType) and _has_its_name(owner)
            for name, value in vars(owner).items()
            if name in self._names and not (name.startswith("__") or hasattr(type(value), "__get__"))
        }

    def subclasses(self) -> dict[str, object]:
        """Of the user's classes, if the code so far asks for any."""
        met = (each for each, _ in self._seen.values() if isinstance(each, type) and self._is_users(each.__module__))
        wanted: Iterable[type] = (
            itertools.chain(*map(type.__subclasses__, met)) if "__subclasses__" in self._names else ()
        )
        return {f"the subclass {each.__module__}.{each.__qualname__}": each for each in wanted}

    def by_name(self) -> dict[str, object]:
        """What the code so far could look up as it runs."""
        modules, found = set(self._homes), dict[str, object]()
        if self._names & _LOOKS_INTO_A_MODULE:
            modules.update(filter(self._is_imported, self._modules | self._names | self._strings | self._words))
            for module in filter(self._is_imported, list(sys.modules)) if "import_module" in self._names else ():
                self._modules.update([module] if self._is_meant(module.rpartition(".")[2], sys.modules[module]) else [])
        for module in sorted(modules):
            found |= {
                f"{module}.{name}": each
                for name, each in vars(sys.modules[module]).items()
                if self._is_meant(name, each)
            }
        return found

    def _note_strings(self, values: Iterable[object]) -> None:
        texts = (each for each in values if isinstance(each, str) and " " not in each)
        self._strings.update(word for text in texts for word in re.findall(r"\w+", text.replace("%s", " ")))

    def _is_meant(self, name: str, value: object) -> bool:
        """A value may be the time of the start, so the case of its name counts unless the code changes cases."""
        if name.startswith("__") or name in self._words or name in self._strings or name in self._held:
            return not name.startswith("__")
        fold = str.lower if callable(value) or isinstance(value, ModuleType) or self._names & _CHANGES_CASE else str
        words, strings = _pieces(map(fold, self._words)), _pieces(map(fold, self._strings))
        pieces, spelt, reached = words | strings | {*"0123456789"}, fold(name).replace("_", ""), {0}
        for end in range(1, len(spelt) + 1):
            reached |= {end} if any(spelt[begin:end] in pieces for begin in reached) else set()
        varies = spelt[-1:].isdigit() or any(word in spelt for word in words)
        return len(spelt) in reached and varies

    def parts_of_live(self, name: str, value: object, seen: set[int]) -> Iterator[tuple[str, object]]:
        """Settings may also hold a lock or the time of the start. So they count by the fields that the code names."""
        home = type(value).__module__
        is_settings = home in ("types", "argparse", *self.own) or self._is_imported(home)
        if id(value) not in self.live or not (is_settings or isinstance(value, dict | list | tuple)):
            yield name, value
        elif id(value) not in seen:
            seen.add(id(value))
            fields: dict[Any, object]
            if isinstance(value, dict | list | tuple):
                fields = value if isinstance(value, dict) else dict(enumerate(value))
            else:
                names = (*getattr(value, "__dict__", ()), *getattr(value, "__slots__", ()))
                wanted = (each for each in names if each in self._names or self._names & _TAKES_ALL_FIELDS)
                fields = {each: getattr(value, each, None) for each in wanted}
            for key, part in fields.items():
                yield from self.parts_of_live(f"{name}.{key}", part, seen) if isinstance(key, str | int) else ()

    def digest(self, value: object) -> bytes:
        if self.home and (name := name_in(self.home, value)) is not None:
            value = f".{name}"
        if value is None or type(value) in (bool, int, float, complex, str):
            return hashlib.sha256(ascii(value).encode()).digest()
        if _is_opaque(value):
            self.live.add(id(value))
            return self._seen.setdefault(id(value), (value, self.digest(type(value).__name__)))[1]
        if isinstance(value, bytes | bytearray | _Bytes):
            return hashlib.sha256(value.view if isinstance(value, _Bytes) else value).digest()
        if id(value) not in self._seen:
            self._seen[id(value)] = value, b"a cycle"
            state = self._state_of(value)
            self.has_used_a_state |= state is not None
            parts = self._parts(value) if state is None else state
            digests = [self.digest(part) for part in parts]
            if (self._minds_generators and states.is_generator(value)) or not self.live.isdisjoint(map(id, parts)):
                self.live.add(id(value))
            if self._new and (_mentions(value, self._new) or not self._users.isdisjoint(map(id, parts))):
                self._users.add(id(value))
            whole = b"".join(sorted(digests) if isinstance(value, set | frozenset) else digests)
            self._seen[id(value)] = value, hashlib.sha256(type(value).__name__.encode() + whole).digest()
        return self._seen[id(value)][1]

    def _parts(self, value: Any) -> list[object]:
        if isinstance(value, FunctionType) and hasattr(value, "dispatch") and hasattr(value, "registry"):
            cases = value.registry.items()  # of `functools.singledispatch`
            self.definitions |= {
                f"{value.__qualname__} for {kind.__qualname__}": _body(case)
                for kind, case in cases
                if isinstance(case, FunctionType)
            }
        match value:
            case list() | tuple() | set() | frozenset():
                return list(value)
            case dict():
                return list(value.items())
            case CodeType():
                self._names.update(value.co_names)
                self._note_strings(value.co_consts)
                return [value.co_code, value.co_consts, value.co_names, value.co_exceptiontable]
            case ModuleType():
                self._modules.add(value.__name__)
                return [value.__name__]
            case FunctionType() | type() if self.meets(value) in self.own:
                if isinstance(value, FunctionType):  # by itself too, since a new parameter may excuse its caller
                    self._define(value)
                return _definition(value)
            case FunctionType() | type():
                if self._is_imported(value.__module__):
                    self._modules.add(value.__module__)
                    self._define(value)
                return [value.__module__, value.__qualname__]
            case property():
                return [value.fget]
            case _ if "__wrapped__" in dir(value):  # a static method, a cache, a compiled function
                return [value.__wrapped__]
            case _ if parts := _of_array(value):
                return parts
        with suppress(Exception):  # what has no state to give, such as a lock, counts by its type
            reducer = copyreg.dispatch_table.get(type(value))
            reduced = reducer(value) if reducer else value.__reduce_ex__(4)
            return [list(part) if isinstance(part, Iterator) else part for part in reduced]
        self.live.add(id(value))
        return []

    def _define(self, value: FunctionType | type) -> None:
        name = f"the definition of {value.__module__}.{value.__qualname__}"
        while name in self.definitions:  # lambdas and closures share their names
            name += "'"
        self.definitions[name] = _body(value) if isinstance(value, FunctionType) else _definition(value)
        for variable, held in _closure(value) if isinstance(value, FunctionType) else ():
            self.definitions[f"{variable} in {name}"] = held

    def meets(self, definition: FunctionType | type) -> str:
        """Gives its module."""
        module = definition.__module__
        if isinstance(definition, FunctionType) and self._is_users(module):
            self._functions.append(definition)
            self._note_strings(values := [value for _, value in _names(definition) if not _is_opaque(value)])
            for table in (each for each in values if type(each) in (dict, list, tuple)):
                self._held.update(_strings_in(table))
        is_users = module in sys.modules and self._is_users(module)
        if is_users and isinstance(definition, FunctionType) and _looks_into_its_module(definition):
            self._homes.add(module)
        return module

    def _is_users(self, module: str) -> bool:
        return module in self.own or self._is_imported(module)

    def _is_imported(self, module: str) -> bool:
        path = getattr(sys.modules.get(module), "__file__", None)
        if path is None:  # a folder without `__init__.py`
            spec = getattr(sys.modules.get(module), "__spec__", None)
            path = next(iter(getattr(spec, "submodule_search_locations", None) or ()), None)
        return module != "__main__" and isinstance(path, str) and not is_installed(path)


class _Bytes(NamedTuple):
    view: memoryview


def _is_opaque(value: object) -> bool:
    """Whether it is a proxy that raises even when asked for its class, as `isinstance` does."""
    with suppress(Exception):
        return not isinstance(value.__class__, type)
    return True


def _of_array(value: Any) -> list[object]:
    """What a numpy array reduces to, but without a copy of its data."""
    numpy = sys.modules.get("numpy")
    if not (numpy and type(value) is numpy.ndarray and value.dtype.kind in "biufc" and value.flags.forc and value.size):
        return []
    make, arguments, _ = numpy.empty(0).__reduce__()
    data = _Bytes(value.ravel(order="K").data)
    return [make, arguments, (1, value.shape, value.dtype, value.flags.fnc, data)]


def _definition(value: FunctionType | type) -> list[object]:
    if isinstance(value, FunctionType):
        return [_body(value), *_names(value)]
    return [value.__bases__, *(each for each in vars(value).items() if callable(each[1]) or each[0][:2] != "__")]


def _mentions(code: object, names: set[str]) -> bool:
    """A call's keywords and a dict's keys are in a constant tuple."""
    if not isinstance(code, CodeType):
        return False
    constants = (part for each in code.co_consts for part in (each if isinstance(each, tuple) else [each]))
    arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return any(isinstance(each, str) and each in names for each in (*constants, *arguments, *code.co_names))


def _strings_in(table: Any) -> Iterator[str]:
    items = table.values() if isinstance(table, dict) else table
    return (each for each in itertools.islice(items, _HELD) if isinstance(each, str))


def _pieces(words: Iterable[str]) -> set[str]:
    return set(re.findall(r"[^\W_]+", " ".join(words)))


def _looks_into_its_module(function: FunctionType) -> bool:
    """A method that is called `eval` does not."""
    names = set(_globals(function.__code__))
    return bool(names & {"globals", "eval", "exec"}) or {"getattr", "__name__"} <= names


def _body(function: FunctionType) -> object:
    return function.__code__, function.__defaults__, function.__kwdefaults__


def _names(function: FunctionType) -> Iterator[tuple[str, object]]:
    for name in sorted(set(_globals(function.__code__)) & function.__globals__.keys()):
        yield name, function.__globals__[name]
    yield from _closure(function)


def _closure(function: FunctionType) -> Iterator[tuple[str, object]]:
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # not assigned yet
            yield name, cell.cell_contents


def _globals(code: CodeType) -> Iterator[str]:
    yield from (each.argval for each in dis.get_instructions(code) if each.opname in ("LOAD_GLOBAL", "LOAD_NAME"))
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _globals(constant)
