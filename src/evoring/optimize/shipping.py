"""Takes a function to the evaluators of this machine, even a closure or one defined in a notebook.

Such a function has no name to import, so it is serialised by cloudpickle. The bytes are never in a folder or a message:
they are in an anonymous file in memory that the launcher holds open, and that only this user's processes can reach.
"""

import functools
import linecache
import marshal
import os
import sys
from collections.abc import Callable
from types import CodeType
from typing import Any, BinaryIO

import cloudpickle
import msgspec

from evoring.model.errors import InvalidInput
from evoring.optimize.space import Space

VARIABLE = "EVORING_FUNCTION"  # the path of that file, in the environment of a local ring
_CACHED = type(functools.cache(len))


class _Header(msgspec.Struct):
    """What must be in place before the function is read."""

    path: list[str]
    cells: dict[str, list[str]]  # source that is in no file, for tracebacks


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, CodeType):  # cloudpickle would drop the file's name, and tracebacks their source
            return marshal.loads, (marshal.dumps(value),)
        if isinstance(value, _CACHED) and value.__module__ == "__main__":  # it would be looked for by name
            return _cached, (value.__wrapped__, value.cache_parameters())
        return super().reducer_override(value)


def _cached(function: Callable[..., Any], parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def pack(function: Callable[..., Any], space: Space, identity: dict[str, str], file: BinaryIO) -> None:
    cells = {name: entry[2] for name, entry in list(linecache.cache.items()) if len(entry) == 4 and entry[1] is None}
    file.write(msgspec.json.encode(_Header(list(map(os.path.abspath, sys.path)), cells)) + b"\n")
    try:
        _Pickler(file).dump((function, space, identity))
    except Exception as error:  # any object may refuse, with any error
        raise InvalidInput(
            f"the function cannot be sent to the evaluator processes: {error}. "
            "Open files, locks and connections must be made inside it, or in a module that it imports"
        ) from error
    file.flush()


def unpack() -> tuple[Callable[..., Any], Space, dict[str, str]]:
    if VARIABLE not in os.environ:
        raise InvalidInput("this run's function is in the program that called minimize or maximize; run that again")
    with open(os.environ[VARIABLE], "rb") as file:
        header = msgspec.json.decode(file.readline(), type=_Header)
        sys.path[:] = header.path
        linecache.cache.update({name: (0, None, lines, name) for name, lines in header.cells.items()})
        function, space, identity = cloudpickle.load(file)
    del os.environ[VARIABLE]
    return function, space, identity


def refuse_while_unpacking() -> None:
    """Each evaluator would start a ring of its own, without end."""
    if VARIABLE in os.environ:
        raise InvalidInput("the function's module starts a search when it is imported; move that call to a script")
