"""Hashes all that a function can reach, to tell whether it is still the one that a folder's results came from.

It follows code and values through all the user's modules; installed packages count by their names and versions.
Comments, layout and line numbers do not count. Nothing is guessed. Code that looks names up as it runs could mean any
member of that module, so all of them are hashed, as *doubtful*. A value whose state cannot be read is listed as such.
"""

import enum
import functools
import gc
import operator
import os
import re
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import PosixPath
from types import CodeType, FunctionType, GetSetDescriptorType, MemberDescriptorType, MethodType, ModuleType
from typing import Any

from evoring.evaluate.project.contents import variable_digest
from evoring.evaluate.watch.audit import is_installed, variables_of
from evoring.evaluate.watch.fingerprints import VOLATILE
from evoring.optimize.resuming import settings, states
from evoring.optimize.resuming.digests import Digester, is_opaque, reduced
from evoring.optimize.resuming.prints import Hashes, Prints
from evoring.optimize.resuming.references import (
    closure_of,
    defaults_of,
    global_names,
    globals_of,
    is_imported,
    modules_of,
)

Settings = dict[tuple[str, str], object]  # by module and dotted name

CACHED = type(functools.cache(len))
_FIELDS, _LEVELS = 100, 3  # of a value that holds something live, whose other fields get hashes of their own
_OUTWARDS, _PATHS = re.compile(r"(\.\.|~)?/[ -\ud7ff]{1,1000}"), 64
_IMPORTS_BY_NAME = {"import_module", "__import__", "locate", "resolve_name"}
_COMMAND_LINE = {"argv", "parse_args", "parse_known_args", "parse_intermixed_args", "parse_known_intermixed_args"}
# A value has a mark if any of its parts has. A live one, such as a lock or a generator, may differ at each start.
_LIVE, _UNREAD, _NAMES_A_NEW_PARAMETER = 1, 2, 4


class Fingerprint(Digester):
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
        super().__init__()
        self.prints = Prints()
        self.steady: Hashes = {}  # those that a new import must give again
        self.using: set[str] = set()  # the parts whose code names a new parameter
        self.names: set[str] = set()  # of globals, attributes and imports, in the code
        self.strings: set[str] = set()  # in the code
        self.paths: set[str] = set()  # values that may lead out of the working folder
        self.imports: set[str] = set()  # the modules that the code imports as it runs
        self.settings: Settings = {}  # what it names in the user's other modules
        self.within_reach: Settings = {}  # what else it could look up there
        home = str(getattr(function, "__module__", ""))
        self._own = {"__main__"} | (
            set() if is_shipped or home.partition(".")[0] in sys.stdlib_module_names else {home}
        )
        self._function = None if is_shipped else function
        self._folder = os.getcwd() if is_shipped else ""  # a path into it counts by the rest
        self._words, self._noisy, self._new = set(words), noisy, set(new)
        self._users = set(filter(is_imported, list(sys.modules)))
        self._reached: set[str] = set()  # modules
        self._open: dict[int, dict[str, object]] = {}  # the globals in which the code could look up any name
        self._classes: list[type] = []
        self._marks: dict[int, int] = {}
        self._counts, self._members = Counter[str](), set[tuple[int, str]]()
        self._queue, self._records, self._caches = (deque[tuple[str, object]]() for _ in range(3))

        self._queue.extend([("the function", function), *objects.items()])
        self._follow(self.prints.sure)
        self.settings, self.within_reach = self.within_reach | self._values_in_definitions(), {}
        self._follow(self.prints.doubtful, self._records)
        self._follow(self.prints.loaded, self._records, self._caches)
        self._note_modules()
        self._note_variables()
        is_read = self.names & _COMMAND_LINE and not "".join(sys.argv[:1]).endswith("ipykernel_launcher.py")
        self.arguments = list(map(str, sys.argv[1:])) if is_read else []  # of the program, if the code may read them
        if self.arguments:
            self.prints.doubtful["the command line"] = variable_digest("argv", ascii(self.arguments))
        self.seen.clear()

    def _follow(self, hashes: Hashes, *further: deque[tuple[str, object]]) -> None:
        """Until nothing new is reached. What is `further` has been put off, as it is not sure to matter."""
        while True:
            self._add_members(is_sure=not further)
            if not (queue := next(filter(None, (self._queue, *further)), None)):
                return
            while queue:
                name, value = queue.popleft()
                self._put(name, value, hashes, _LEVELS)
                if self._marks.get(id(value), 0) & _UNREAD and hashes is self.prints.loaded:
                    hashes[name] = os.urandom(8).hex()  # it is like no later one
                elif self._marks.get(id(value), 0) & _UNREAD:
                    self.prints.unread.append(name)

    def _put(self, name: str, value: Any, hashes: Hashes, levels: int) -> None:
        hash, marks = self.hash(value), self._marks.get(id(value), 0)
        if marks & _NAMES_A_NEW_PARAMETER:
            self.using.add(name)
        if hashes is self.prints.loaded:
            hashes[name] = hash
        elif not marks & _LIVE:
            hashes[name] = self.steady[name] = hash
        else:
            self.prints.doubtful[name] = hash
            for key, part in self._fields(value).items() if levels and not is_opaque(value) else ():
                self._put(f"{name}.{key}", part, hashes, levels - 1)

    def _fields(self, value: Any) -> Mapping[Any, object]:
        if isinstance(value, dict | list | tuple) and len(value) <= _FIELDS:
            items = value.items() if isinstance(value, dict) else enumerate(value)
            return {key: each for key, each in items if isinstance(key, str | int)}
        if type(value).__module__ in ("types", "argparse") or self._is_users(type(value)):
            names = (*getattr(value, "__dict__", ()), *getattr(value, "__slots__", ()))
            return {name: getattr(value, name, None) for name in names if name in self.names}
        return {}

    def _add_members(self, is_sure: bool) -> None:
        texts = self.strings | self._words
        for module in self._users if self._imports_by_name() else ():
            if module in texts or module.rpartition(".")[2] in texts:
                self._open_module(module)
        modules = [vars(sys.modules[each]) for each in sorted((self._reached | self.names) & self._users)]
        for members in (*modules, *sorted(self._open.values(), key=lambda each: str(each.get("__name__")))):
            is_open = id(members) in self._open
            wanted = (name for name in members if name in self.names or (is_open and (name in texts or not is_sure)))
            for name in sorted(wanted):
                if not states.is_bookkeeping(name, members):
                    self._add_global(members, name, is_open)
        for members, name in self._named_in_libraries():  # the program may have replaced one
            if type(members[name]) is FunctionType and self._is_users(members[name]):
                self._add_global(members, name)
        for kind in self._classes if "__subclasses__" in self.names else ():
            if self._is_first(kind, "__subclasses__"):
                self._queue.append((self._unique(f"the subclasses of {_name_of(kind)}"), type.__subclasses__(kind)))

    def _named_in_libraries(self) -> Iterator[tuple[dict[str, Any], str]]:
        for module in sorted(self._reached - self._users - self._own):
            members = getattr(sys.modules.get(module), "__dict__", {})
            yield from ((members, name) for name in sorted(members.keys() & self.names) if not states.is_dunder(name))

    def _add_global(self, members: dict[str, object], name: str, is_open: bool = False) -> None:
        value, path = members[name], f"{members.get('__name__')}.{name}"
        if is_open and value is sys.modules.get(path):
            self._open_module(path)
        if self._is_first(members, name):
            self._queue.append((self._unique(path), self._named(value)))
            if (module := str(members.get("__name__"))) in self._users:
                self.within_reach[module, name] = value

    def _named(self, value: object) -> object:
        """A module that code names is only reached. One that is met among values is open."""
        if not issubclass(type(value), ModuleType):
            return value
        self._reached.add(name := vars(value).get("__name__", ""))
        return f"the module {name}" if sys.modules.get(name) is value and name != "__main__" else value

    def _is_first(self, owner: object, name: str) -> bool:
        is_first = (id(owner), name) not in self._members
        self._members.add((id(owner), name))
        return is_first

    def _unique(self, name: str) -> str:
        """Lambdas and closures share their names."""
        self._counts[name] += 1
        return name if self._counts[name] == 1 else f"{name} #{self._counts[name]}"

    def _open_module(self, name: str) -> None:
        if name in self._users:
            self._open.setdefault(id(members := vars(sys.modules[name])), members)

    def _imports_by_name(self) -> bool:
        return bool(self.names & _IMPORTS_BY_NAME) or {"sys", "modules"} <= self.names

    def _note_modules(self) -> None:
        for module, setting in settings.unusual():
            self.prints.doubtful[f"a setting of {module}"] = self.hash(setting)
        for members, name in self._named_in_libraries():
            if type(members[name]) in (bool, int, float):
                self.prints.packages[f"{members.get('__name__')}.{name}"] = self.hash(members[name])
        for module in sorted(self._users):
            path = variables_of(sys.modules[module]).get("__file__") or ""
            if path and (self._imports_by_name() or (module in self._reached and not path.endswith(".py"))):
                self.prints.loaded[f"the file of {module}"] = states.digest_of(path)
        for package in sorted({each.partition(".")[0] for each in self._reached} - self._users - {"evoring"}):
            version = getattr(sys.modules.get(package), "__dict__", {}).get("__version__")
            if isinstance(version, str) and package not in ("__main__", *sys.stdlib_module_names):
                self.prints.packages[f"the version of {package}"] = str(version)

    def _note_variables(self) -> None:
        """The evaluators see no read from a copy of the environment, so any variable that the code names may count."""
        if "environ" in self.names or any(each is os.environ for each, _ in self.seen.values()):
            for name in sorted((self.strings | self._words).intersection(os.environ) - VOLATILE):
                self.prints.doubtful[f"the variable {name}"] = variable_digest(name, os.environ[name])

    def _values_in_definitions(self) -> Settings:
        """The data that the code names in classes and functions of the user's other modules."""
        met: list[Any] = [each for each, _ in self.seen.values() if issubclass(type(each), type | FunctionType)]
        return {
            (owner.__module__, f"{owner.__qualname__}.{name}"): value
            for owner in met
            if owner.__module__ in self._users and not isinstance(owner, enum.EnumType) and _has_its_name(owner)
            for name, value in vars(owner).items()
            if name in self.names and not (name.startswith("__") or hasattr(type(value), "__get__"))
        }

    def cycle(self, depth: int) -> bytes:
        return b"a cycle to %d" % depth

    def plain(self, value: object) -> object:
        if type(value) is str and value.replace(":", ".").partition(".")[0] in self._users:  # a library may import it
            path = re.split("[.:]", value)
            self._reached.update(".".join(path[:end]) for end in range(1, len(path)))
            self.names.update(path[1:])
            self._words.add(value)
        if type(value) in (str, PosixPath) and len(self.paths) < _PATHS and _OUTWARDS.fullmatch(str(value)):
            self.paths.add(str(value))
        return f".{name}" if self._folder and (name := name_in(self._folder, value)) is not None else value

    def note_unread(self, value: object) -> None:
        self._mark(value, _LIVE | _UNREAD)

    def note_whole(self, value: object, parts: list[object]) -> None:
        for each in self._marks.keys() & map(id, parts) if self._marks else ():
            self._mark(value, self._marks[each])

    def _mark(self, value: object, marks: int) -> None:
        if marks:
            self._marks[id(value)] = self._marks.get(id(value), 0) | marks

    def parts(self, value: Any) -> list[object] | None:
        try:
            return self._parts(value)
        except Exception:  # any object may refuse any question, with any error
            return None

    def _parts(self, value: Any) -> list[object] | None:
        match value:
            case CodeType():
                return self._of_code(value)
            case ModuleType():
                members = vars(value)
                self._reached.add(name := members.get("__name__", ""))
                if name in ("__main__", *self._users) or not is_installed(members.get("__file__") or os.__file__):
                    self._open[id(members)] = members
                return [f"the module {name}"]
            case FunctionType() if (cases := states.cases_of(value)) is not None:
                return list(cases.items())
            case FunctionType() | type() if self._is_users(value):
                name = self._add_function(value) if isinstance(value, FunctionType) else self._add_class(value)
                return [f"the definition of {name}"]
            case FunctionType() | type():
                return self._of_a_library(value)
            case property():
                return [value.fget, value.fset, value.fdel]
            case functools.cached_property():
                return [value.func]
        if not self._is_users(type(value)):
            return self._of_an_object(value)
        parts = states.state_of(value, self._noisy) or reduced(value)
        if parts is None:
            self.note_unread(value)
        hooks = (getattr(type(value), name) for name in ("__getstate__", "__reduce__", "__reduce_ex__"))
        is_partial = parts is None or any(isinstance(each, FunctionType) and self._is_users(each) for each in hooks)
        return [type(value), parts, getattr(value, "__dict__", None) if is_partial else None]

    def _of_an_object(self, value: Any) -> list[object] | None:
        if isinstance(value, CACHED) and value.cache_info().currsize:
            kept = [each for each in gc.get_referents(value) if each is not vars(value)]
            self._caches.append((self._unique(f"the cache of {getattr(value, '__qualname__', 'a function')}"), kept))
        if (parts := states.of_a_resource(value)) is not None or states.is_generator(value):
            self._mark(value, _LIVE)
        if parts is None:
            parts = states.state_of(value, self._noisy)
        if parts is None and type(value) not in (dict, list, tuple) and "__wrapped__" in dir(value):
            parts = [type(value), value.__wrapped__]  # a static method, a cache or a compiled function
            if isinstance(value, MethodType):  # it only passes on the attributes of its function
                parts = [value.__func__, value.__self__]
        return reduced(value) if parts is None else parts

    def _of_a_library(self, value: FunctionType | type) -> list[object]:
        """A function that a library has made, as its decorators do, also counts by what it was made from."""
        self._reached.add(module := str(value.__module__))
        if isinstance(value, type) or (_has_its_name(value) and module not in self._users | self._own):
            return [_name_of(value)]
        self._mark(value, _LIVE)
        return [_name_of(value), closure_of(value), defaults_of(value), getattr(value, "__wrapped__", None)]

    def _of_code(self, code: CodeType) -> list[object]:
        constants = (part for each in code.co_consts for part in (each if isinstance(each, tuple) else [each]))
        strings = {each for each in constants if isinstance(each, str)}
        arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
        self.names.update(code.co_names)
        self.strings |= strings
        self._mark(code, _NAMES_A_NEW_PARAMETER * bool(self._new & {*strings, *arguments, *code.co_names}))
        return [
            code.co_code,
            code.co_consts,
            repr((code.co_names, arguments)),
            code.co_exceptiontable,
            code.co_argcount,
        ]

    def _add_function(self, function: FunctionType) -> str:
        """Each of its parts gets a hash of its own, since a new parameter may excuse its code. Gives its name."""
        members, is_the_function = function.__globals__, function is self._function
        name = "function" if is_the_function else f"{members.get('__name__')}.{function.__code__.co_qualname}"
        name = self._unique(f"def {name}").removeprefix("def ")  # apart from the global that holds it
        self._queue.append((name if is_the_function else f"the code of {name}", function.__code__))
        attributes = {key: each for key, each in vars(function).items() if not key.startswith("__")}
        closure = {key: self._named(each) for key, each in closure_of(function).items()}
        for key, each in (*defaults_of(function).items(), *closure.items(), *attributes.items()):
            self._queue.append((self._unique(f"{name}'s {key}"), each))
        for key in (*globals_of(function), *sorted(members.keys() & _names_in_formulas(function.__code__))):
            if not states.is_dunder(key):
                self._add_global(members, key)
        imported, loose = modules_of(function)
        self.imports |= imported
        self._reached |= imported
        for module in loose:
            self._open_module(module)
        names = global_names(function)
        if names & {"globals", "eval", "exec"} or {"sys", "modules", "__name__"} <= {*function.__code__.co_names}:
            self._open[id(members)] = members
        return name

    def _add_class(self, kind: type) -> str:
        """Libraries keep fields and their defaults in records of their own, which may also hold addresses."""
        name, members = self._unique(f"the class {_name_of(kind)}"), dict(vars(kind))
        for meta in type(kind).__mro__[:-2]:
            slots = (
                key for key, each in vars(meta).items() if type(each) in (GetSetDescriptorType, MemberDescriptorType)
            )
            members |= {key: getattr(kind, key, None) for key in slots}
        members = {key: each for key, each in members.items() if not states.is_derived(key, each)}
        records = {key: each for key, each in members.items() if states.is_dunder(key) and not callable(each)}
        body = {key: members[key] for key in members if key not in records} | {
            "__bases__": (type(kind), kind.__bases__)
        }
        for queue, label, parts in (self._queue, name, body), (self._records, f"the fields of {name}", records):
            queue.append((label, parts))
            self._mark(
                parts,
                _NAMES_A_NEW_PARAMETER
                * bool(self._new & {*body, *records.get("__annotations__", ()), *records.get("__match_args__", ())}),
            )
        self._classes.append(kind)
        return name

    def _is_users(self, value: FunctionType | type) -> bool:
        """Code that `exec` or a loader has made belongs to no imported module."""
        if isinstance(value, type):
            module = value.__module__
            is_loose = module not in sys.modules and any(type(each) is FunctionType for each in vars(value).values())
            is_loose |= module in ("types", "abc") and not _has_its_name(value)  # as `make_dataclass` leaves it
        elif value.__code__.co_filename.startswith("<") and _wraps_a_stranger(value):
            return False
        else:
            module = value.__globals__.get("__name__", "")
            is_loose = module not in sys.modules and not is_installed(value.__code__.co_filename)
        return is_loose or module in self._own or module in self._users


def name_in(home: str, value: object) -> str | None:
    """What follows the folder, if the value is a path into it."""
    is_inside = type(value) in (str, PosixPath) and f"{value}/".startswith(f"{home}/")
    return str(value).removeprefix(home) if is_inside else None


def _name_of(value: FunctionType | type) -> str:
    return f"{value.__module__}.{value.__qualname__}"


def _wraps_a_stranger(function: FunctionType) -> bool:
    """A decorator may write a wrapper's code, and give it globals of its own under the user's module's name."""
    return getattr(vars(function).get("__wrapped__"), "__globals__", function.__globals__) is not function.__globals__


def _has_its_name(owner: type | FunctionType) -> bool:
    with suppress(AttributeError, KeyError):
        return operator.attrgetter(owner.__qualname__)(sys.modules[owner.__module__]) is owner
    return False


def _names_in_formulas(code: CodeType) -> Iterator[str]:
    """Libraries look those up in their caller's frame, as in `query("x < @LIMIT")` and `ols("y ~ f(x)")`."""
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from _names_in_formulas(each)
        elif isinstance(each, str):
            yield from re.findall(r"\w+" if _is_a_formula(each) else r"(?<=@)\w+", each)


def _is_a_formula(text: str) -> bool:
    """Outside brackets and quotes, a formula has an operator between any two words, and prose does not."""
    if "~" not in text[1:]:
        return False
    bare = re.sub(r"""\(.*\)|\{.*\}|`.*`|'.*'|".*"|\b(and|or|not|in|if|else)\b""", "+", text, flags=re.DOTALL)
    return not re.search(r"\w[ \t]+\w|~/", bare)
