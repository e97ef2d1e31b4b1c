"""Says whether a function is still the one that a folder's results came from.

It covers the function's code, its defaults, and the globals and closed-over values that it names, data included. It
follows calls within the function's own module and `__main__`; other modules count by name alone. Comments, layout and
line numbers do not count, and nor does the process: a serialisation would differ from one to the next.
"""

import copyreg
import dis
import hashlib
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any

_DIGITS = 16


def fingerprint(function: Callable[..., Any]) -> dict[str, str]:
    """A hash for the code and one for each value that it names, so that a refusal can say which has changed."""
    own = {"__main__", getattr(function, "__module__", "")}
    parts: dict[str, object] = {"function": function}
    if isinstance(function, FunctionType):
        parts = {"function": _body(function), **{f"function's {name}": value for name, value in _names(function)}}
    hashes = {name: _Hasher(own).digest(value).hex()[:_DIGITS] for name, value in parts.items()}
    return {"python": "{}.{}".format(*sys.version_info), **hashes}


class _Hasher:
    def __init__(self, own_modules: set[str]) -> None:
        self._own = own_modules
        self._seen: dict[int, tuple[object, bytes]] = {}  # the object is held so that its id is not used again

    def digest(self, value: object) -> bytes:
        if value is None or type(value) in (bool, int, float, complex, str):
            return hashlib.sha256(ascii(value).encode()).digest()
        if isinstance(value, bytes | bytearray):
            return hashlib.sha256(value).digest()
        if id(value) not in self._seen:
            self._seen[id(value)] = value, b"a cycle"
            digests = [self.digest(part) for part in self._parts(value)]
            whole = b"".join(sorted(digests) if isinstance(value, set | frozenset) else digests)
            self._seen[id(value)] = value, hashlib.sha256(type(value).__name__.encode() + whole).digest()
        return self._seen[id(value)][1]

    def _parts(self, value: Any) -> list[object]:
        match value:
            case list() | tuple() | set() | frozenset():
                return list(value)
            case dict():
                return list(value.items())
            case CodeType():
                return [value.co_code, value.co_consts, value.co_names, value.co_exceptiontable]
            case ModuleType():
                return [value.__name__]
            case FunctionType() if value.__module__ in self._own:
                return [_body(value), *_names(value)]
            case type() if value.__module__ in self._own:
                members = vars(value).items()
                return [value.__bases__, *(each for each in members if callable(each[1]) or each[0][:2] != "__")]
            case FunctionType() | type():
                return [value.__module__, value.__qualname__]
            case property():
                return [value.fget]
            case _ if "__wrapped__" in dir(value):  # a static method, a cache, a compiled function
                return [value.__wrapped__]
        with suppress(Exception):  # what has no state to give, such as a lock, counts by its type
            reducer = copyreg.dispatch_table.get(type(value))
            reduced = reducer(value) if reducer else value.__reduce_ex__(4)
            return [list(part) if isinstance(part, Iterator) else part for part in reduced]
        return []


def _body(function: FunctionType) -> object:
    return function.__code__, function.__defaults__, function.__kwdefaults__


def _names(function: FunctionType) -> Iterator[tuple[str, object]]:
    for name in sorted(set(_globals(function.__code__)) & function.__globals__.keys()):
        yield name, function.__globals__[name]
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # not assigned yet
            yield name, cell.cell_contents


def _globals(code: CodeType) -> Iterator[str]:
    yield from (each.argval for each in dis.get_instructions(code) if each.opname in ("LOAD_GLOBAL", "LOAD_NAME"))
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _globals(constant)
