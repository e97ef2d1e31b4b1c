"""Takes a function that a fork cannot run to new interpreters, even a closure or one defined in a notebook.

It is serialised by cloudpickle, with the values that it names in the user's modules, which those interpreters import
afresh. The bytes are never in a folder or a message: they are in an anonymous file that the launcher holds open, and
that only this user's processes can reach.
"""

import functools
import importlib
import linecache
import marshal
import os
import sys
from collections.abc import Callable, Mapping
from contextlib import suppress
from types import CodeType
from typing import Any, BinaryIO

import cloudpickle
import msgspec

from evoring.evaluate import generators
from evoring.model.errors import InvalidInput
from evoring.optimize.task import Task

DESCRIPTOR = "EVORING_FUNCTION_DESCRIPTOR"  # of that file, in the environment of the launcher
VARIABLE = "EVORING_FUNCTION"  # the path of that file, in the environment of a local ring
_CACHED = type(functools.cache(len))

Settings = Mapping[tuple[str, str], object]  # by module and name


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


def pack(task: Task, settings: Settings, file: BinaryIO) -> None:
    cells = {name: entry[2] for name, entry in list(linecache.cache.items()) if len(entry) == 4 and entry[1] is None}
    file.write(msgspec.json.encode(_Header(list(map(os.path.abspath, sys.path)), cells)) + b"\n")
    _Pickler(file).dump((task, {name: value for name, value in settings.items() if _can_pack(value)}))
    file.flush()


def _can_pack(value: object) -> bool:
    """A module makes anew what cannot be sent, such as its connections."""
    with suppress(Exception), open(os.devnull, "wb") as nowhere:
        _Pickler(nowhere).dump(value)
        return True
    return False


def unpack() -> Task:
    if VARIABLE not in os.environ:
        raise InvalidInput("this run's function is in the program that called minimize or maximize; run that again")
    with open(os.environ[VARIABLE], "rb") as file:
        header = msgspec.json.decode(file.readline(), type=_Header)
        sys.path[:] = header.path
        linecache.cache.update({name: (0, None, lines, name) for name, lines in header.cells.items()})
        task: Task
        task, settings = cloudpickle.load(file)
    del os.environ[VARIABLE]
    for (module, name), value in settings.items():
        setattr(importlib.import_module(module), name, value)
    task.generators = generators.find()
    return task


def refuse_while_unpacking() -> None:
    """Each evaluator would start a ring of its own, without end."""
    if VARIABLE in os.environ:
        raise InvalidInput("the function's module starts a search when it is imported; move that call to a script")
