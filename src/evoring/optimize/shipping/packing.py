"""Takes a function that a fork cannot run to new interpreters, even a closure or one defined in a notebook.

It is serialised by cloudpickle, with the values that it names in the user's modules, which those interpreters import
afresh. For this machine, the bytes are in an anonymous file that the launcher holds open, and that only this user's
processes can reach. For machines that join they are a file of the snapshot, so they have the digest that the invitation
pins before any worker sees them.
"""

import datetime
import functools
import importlib
import linecache
import marshal
import mmap
import numbers
import os
import pickle
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from types import CodeType
from typing import Any, BinaryIO

import cloudpickle
import msgspec

from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.plan import given_plan
from evoring.evaluate.watch.audit import is_installed, variables_of
from evoring.evaluate.watch.fingerprints import VOLATILE
from evoring.evaluate.workers import generators
from evoring.model.errors import InvalidInput
from evoring.optimize.reports import Shipment
from evoring.optimize.resuming.fingerprint import CACHED, Fingerprint, Settings, name_in
from evoring.optimize.resuming.references import is_imported
from evoring.optimize.shipping import _cached
from evoring.optimize.spaces.encoding import Encoding
from evoring.optimize.task import Task

DESCRIPTOR = "EVORING_FUNCTION_DESCRIPTOR"  # of that file, in the environment of the launcher
VARIABLE = "EVORING_FUNCTION"  # the path of that file, in the environment of a local ring
ON_TRIAL = "EVORING_FUNCTION_ON_TRIAL"  # set while the caller's machine tries the copy
FUNCTION, MODULES = ".evoring-function", ".evoring-modules"  # in a snapshot
CANNOT_SHIP = "the function cannot be sent to other machines"
_HARMLESS = numbers.Number, datetime.date
PYTHON = "{}.{}".format(*sys.version_info)
NOT_AS_IMPORTED = "is otherwise in this program than after a new import, and cannot be sent"
SECRET_BYTES = 6  # a shorter value is too likely to stand beside its variable's name by chance


class _Header(msgspec.Struct):
    """What must be in place before the function is read."""

    path: list[str]
    cells: dict[str, list[str]]  # source that is in no file, for tracebacks
    afresh: dict[str, str] = {}  # the caller's hashes of what is not sent, as a module makes it anew
    arguments: list[bytes] = []  # of the calling program
    python: str = PYTHON


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, CodeType):  # cloudpickle would drop the file's name, and tracebacks their source
            return marshal.loads, (marshal.dumps(value),)
        if isinstance(value, CACHED) and value.__module__ == "__main__":  # it would be looked for by name
            return _cached, (value.__wrapped__, value.cache_parameters())
        if value is os.environ or value is os.environb:  # each machine has its own, and any variable may be a secret
            return getattr, (os, "environ" if value is os.environ else "environb")
        return super().reducer_override(value)


class _MovingPickler(_Pickler):
    """Paths into the working folder, as those made from `__file__`, come to lead into each machine's own."""

    def __init__(self, file: BinaryIO, task: Task) -> None:
        super().__init__(file)
        self._home, self._space = os.getcwd(), repr(Encoding(task.space).outline())

    def persistent_id(self, value: object) -> tuple[type, bytes] | None:
        name = name_in(self._home, value)
        return None if name is None or repr(value) in self._space else (type(value), os.fsencode(name))


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, moved: tuple[type, bytes]) -> object:
        return moved[0](os.getcwd() + os.fsdecode(moved[1]))


def pack(task: Task, file: BinaryIO) -> None:
    cells = {name: entry[2] for name, entry in list(linecache.cache.items()) if len(entry) == 4 and entry[1] is None}
    settings, afresh = _divided(task, fingerprint_of(task))
    arguments = [os.fsencode(str(each)) for each in sys.argv[1:]]
    _pack(_Header(list(map(os.path.abspath, sys.path)), cells, afresh, arguments), task, settings, file)


def shipment(task: Task, declared: Iterable[str], note: Callable[[str], None] = lambda text: None) -> Shipment:
    """Packs the function for other machines.

    A notebook's cells stay here, as any of them may hold a password.
    """
    inside = (os.path.relpath(each or ".") for each in sys.path if _is_in_the_project(each))
    settings, afresh = _divided(task, fingerprint := fingerprint_of(task))
    header = _Header([*inside, MODULES], {}, afresh, list(map(os.fsencode, fingerprint.arguments)))
    try:
        with (task.scratch / FUNCTION).open("wb") as file:
            _pack(header, replace(task, has_joined=True), settings, file)
    except Exception as error:  # any object may refuse, with any error
        raise InvalidInput(f"{CANNOT_SHIP}: {error}. Make that object inside the function, or in a module") from None
    at_start = Path("/proc/self/environ").read_bytes().split(b"\0")
    assigned = {name for name, each in os.environ.items() if os.fsencode(f"{name}={each}") not in at_start} - VOLATILE
    _refuse_variables(file.name, {*declared, *fingerprint.strings, *fingerprint.names}, at_start)
    if header.arguments:
        note("the function may read your command line, so machines that join are sent that too")
    files = {FUNCTION: file.name, **dict(_modules_elsewhere())}
    packages = {each.partition(".")[0] for each in fingerprint.imports} - sys.stdlib_module_names - {"evoring"}
    pinned = {*declared, *(assigned & fingerprint.strings)}
    imports = [each for each in sorted(packages) if not is_imported(each)]
    return Shipment(files, pinned, assigned, imports, _template_of(task.function))


def _template_of(function: object) -> list[str]:
    from evoring.optimize.commands.program import Program  # slow to import

    return function.held_files() if isinstance(function, Program) else []


def _refuse_variables(path: str, named: set[str], at_start: list[bytes]) -> None:
    """A copy of the environment may be in any object, so the bytes are searched. The code uses those that it names."""
    variables = {*os.environb.items(), *(each.partition(b"=")[::2] for each in at_start)}
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as packed:

        def is_held(name: bytes, value: bytes) -> bool:
            """PATH's value alone gives away a copy whose names have been changed or dropped."""
            if name == b"PATH" and b":" in value:
                return packed.find(value, 0) >= 0
            after = b"(?!/)" if value.startswith(b"/") else b""  # that would be a path below the folder
            pattern = re.escape(name) + b".{1,16}?" + re.escape(value) + after
            found = re.finditer(pattern, packed, re.DOTALL) if len(value) >= SECRET_BYTES else ()
            return not named.issuperset([word_at(each.start()) for each in found])

        def word_at(place: int) -> str:
            """The name of a global may hold that of a variable."""
            before, rest = packed[max(0, place - 99) : place], packed[place : place + 99]
            return (re.split(rb"\W", before)[-1] + re.split(rb"\W", rest)[0]).decode()

        held = {os.fsdecode(name) for name, value in variables if is_held(name, value)} - named
    if held:
        raise InvalidInput(
            f"{CANNOT_SHIP}: it holds a copy of environment variables, such as {some_of(sorted(held))}, and any may "
            "be a secret. Read or copy `os.environ` inside the function"
        )


def fingerprint_of(task: Task) -> Fingerprint:
    encoding = Encoding(task.space)
    return Fingerprint(task.function, encoding.objects_by_label(), encoding.words(), task.noisy, is_shipped=True)


def _divided(task: Task, fingerprint: Fingerprint) -> tuple[Settings, dict[str, str]]:
    """The values to send, and the hashes of what a new import must make alike.

    Of what the code does not name, only numbers and times are sent, as anything else may be a secret.
    """
    harmless = {key: each for key, each in fingerprint.within_reach.items() if issubclass(type(each), _HARMLESS)}
    settings = {key: each for key, each in (harmless | fingerprint.settings).items() if _can_pack(each)}
    sent = {".".join(key) for key, each in settings.items() if not callable(each)}
    sent.update(["the function", *Encoding(task.space).objects_by_label()])
    within = tuple(f"{name}." for name in sent)
    made = (name for name in fingerprint.steady if not (name in sent or name.startswith(within) or "__main__" in name))
    return settings, {name: fingerprint.steady[name] for name in made}


def _require_the_same(callers: Mapping[str, str], copy: Fingerprint) -> None:
    """A score can show a difference only at its own structure."""
    if names := [name for name, each in copy.steady.items() if callers.get(name, each) != each]:
        raise InvalidInput(
            f"{some_of(names)} {NOT_AS_IMPORTED}. Set it up in its module, or pass the value to the function. "
            "If the function does not use it, move it to a module in which the function looks up no names"
        )


def _is_in_the_project(path: str) -> bool:
    return Path(path := os.path.abspath(path)).is_relative_to(os.getcwd()) and not is_installed(path)


def _modules_elsewhere() -> Iterator[tuple[str, str]]:
    """The code of those that have been imported, and that are neither installed nor in the working folder."""
    for name, module in list(sys.modules.items()):
        spec = variables_of(module).get("__spec__")
        if not (spec and spec.name == name and name.isidentifier()) or name in (*sys.stdlib_module_names, "__main__"):
            continue
        for place in spec.submodule_search_locations or [spec.origin] * spec.has_location:
            if not (is_installed(place) or _is_in_the_project(place)):
                code = (each for each in Path(place).rglob("*") if each.suffix in (".py", ".so"))
                for path in filter(Path.is_file, (Path(place), *code)):
                    yield f"{MODULES}/{path.relative_to(Path(place).parent)}", str(path)


def _pack(header: _Header, task: Task, settings: Settings, file: BinaryIO) -> None:
    file.write(msgspec.json.encode(header) + b"\n")
    pickler = _MovingPickler(file, task) if task.has_joined else _Pickler(file)
    pickler.dump((task, settings))
    file.flush()


def _can_pack(value: object) -> bool:
    """A module makes anew what cannot be sent, such as its connections."""
    with suppress(Exception), open(os.devnull, "wb") as nowhere:
        _Pickler(nowhere).dump(value)
        return True
    return False


def arguments_in(packed: Path) -> list[bytes]:
    with packed.open("rb") as file:
        return msgspec.json.decode(file.readline(), type=_Header).arguments


def unpack() -> Task:
    if is_in_a_snapshot := bool(store := os.fsdecode(given_plan().store)):
        os.environ[VARIABLE] = os.path.join(store, FUNCTION)
    if VARIABLE not in os.environ:
        raise InvalidInput("this run's function is in the program that called minimize or maximize; run that again")
    with open(os.environ[VARIABLE], "rb") as file:
        header = msgspec.json.decode(file.readline(), type=_Header)
        if header.python != PYTHON:
            raise InvalidInput(f"the function needs Python {header.python}, not {PYTHON}; install evoring in that one")
        places = (os.path.join(store, each) if each == MODULES else each for each in header.path)
        sys.path[:] = [*map(os.path.abspath, places), *(sys.path if is_in_a_snapshot else ())]
        sys.argv[1:] = map(os.fsdecode, header.arguments)
        linecache.cache.update({name: (0, None, lines, name) for name, lines in header.cells.items()})
        loaded: tuple[Task, Settings] = _Unpickler(file).load()
    task, settings = loaded
    del os.environ[VARIABLE]
    for (module, name), value in settings.items():
        *owners, name = name.split(".")
        setattr(functools.reduce(getattr, owners, importlib.import_module(module)), name, value)
    if ON_TRIAL in os.environ:
        _require_the_same(header.afresh, fingerprint_of(task))
    task.generators = generators.find()
    return task


def refuse_while_unpacking() -> None:
    """Each evaluator would start a ring of its own, without end."""
    if VARIABLE in os.environ:
        raise InvalidInput("the function's module starts a search when it is imported; move that call to a script")
