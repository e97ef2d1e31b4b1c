"""Reading and writing the TOML files: a search, and the run that is made from it."""

import codecs
import math
import os
import re
import tempfile
import tomllib
import unicodedata
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from evoring.migrate.documents import upgrade_run, upgrade_search
from evoring.model.checks import convert
from evoring.model.errors import InvalidInput
from evoring.model.search import RUN_FORMAT, IslandSettings, ProblemSettings, Run, Search
from evoring.model.syncing import sync_name

T = TypeVar("T")
S = TypeVar("S", bound=Search)

FILE_BYTES = 4 * 1024 * 1024
STORE = "evoring-snapshots"  # beside a run file
FUNCTION_FACTORY, COMMAND_FACTORY = "evoring:FunctionProblem", "evoring:Command"
# Its defaults: it breeds from a model of a whole island, which must be fresh.
FUNCTION_ISLANDS: dict[str, Any] = {"population": 96, "founders": 24, "parents": 98, "lookahead": 2}
MOST_CELLS_ON_AN_ISLAND = 4096


def function_islands(problem: ProblemSettings) -> dict[str, Any]:
    """A front needs one island. Niches need a place for each cell, and alone they need no model."""
    has_front = len(problem.objectives) > 1
    if not (has_front or problem.niches):
        return FUNCTION_ISLANDS
    population = FUNCTION_ISLANDS["population"] + min(math.prod(problem.niches or [0]), MOST_CELLS_ON_AN_ISLAND)
    return FUNCTION_ISLANDS | {"count": 1, "population": population} | ({} if has_front else {"parents": 2})


def load_toml(path: Path, schema: type[T]) -> T:
    """Read a file into a msgspec struct, or say which key is wrong and what would be right."""
    return convert(_read(path), schema, str(path))


def is_run_file(path: Path) -> bool:
    return "run_id" in _read(path)


def is_invitation(path: Path) -> bool:
    with suppress(InvalidInput):
        return path.is_file() and {"run_id", "contacts"} <= _read(path).keys()
    return False


def is_search(document: dict[str, Any]) -> bool:
    """Whether it is that of a search file which names its problem."""
    with suppress(InvalidInput):
        if isinstance(problem := document.get("problem"), dict) and ":" in str(problem.get("factory")):
            upgrade_search(document)
            return bool(convert(document, Search, ""))
    return False


def settings_in(path: Path | None) -> set[str]:
    """The dotted names of those that the file gives."""
    sections = _read(path).items() if path else ()
    return {f"{section}.{name}" for section, table in sections if isinstance(table, dict) for name in table}


def load_search(path: Path) -> Search:
    """Read a search file. The problem's module and relative paths are looked for beside it."""
    document = _read(path)
    if "run_id" in document:
        raise InvalidInput(f"{path} is a run file; give the search file that it was made from")
    upgrade_search(document)
    search = _checked(convert(document, Search, str(path)), path)
    if document.get("problem", {}).get("direction", search.problem.direction) != search.problem.direction:
        raise InvalidInput(f"{path}: problem.direction contradicts the first of problem.objectives; delete it")
    if search.problem.factory == COMMAND_FACTORY and search.problem.isolated is None:
        search = replace(search, problem=replace(search.problem, isolated=True))  # no edit then reaches its template
    if search.problem.factory in (FUNCTION_FACTORY, COMMAND_FACTORY):
        search = replace(
            search, islands=IslandSettings(**function_islands(search.problem) | document.get("islands", {}))
        )
    folder = path.absolute().parent / search.problem.directory
    if not folder.is_dir():
        raise InvalidInput(f"{path}: problem.directory is {folder}, which is not a folder")
    return with_directory(search, os.path.abspath(folder))


def load_run(path: Path) -> Run:
    """Read a run file. While the problem's folder is missing, the folder of the file or its original stands in."""
    run = load_run_as_written(path)
    run = replace(run, folder=os.path.abspath(path.parent) if run.snapshot or run.operator else "")
    places = (run.problem.directory, *run.copied_from) if run.problem.directory else ()
    beside = os.path.abspath(path.parent) if places else ""
    return with_directory(run, next(filter(os.path.isdir, places), beside))


def load_run_as_written(path: Path) -> Run:
    """Loads a run file for a caller that will write it again.

    The folders that it names need not exist, since they may be mounted later or be on other machines.
    """
    document = _read(path)
    if "run_id" not in document:
        raise InvalidInput(f"{path} is not a run file; `evoring init {path} --out RUN.toml` makes one")
    if document.get("format", 1) not in range(1, RUN_FORMAT + 1):
        raise InvalidInput(
            f"{path} has format {document['format']!r}, and this evoring reads formats up to {RUN_FORMAT}; "
            "install the version that wrote it"
        )
    upgrade_run(document)
    run = _checked(convert(document, Run, str(path)), path).with_founders()
    if not run.api_token:
        raise InvalidInput(f"{path}: api_token is empty")
    if not run.problem.directory:
        return run
    return with_directory(run, os.path.abspath(path.parent / run.problem.directory))


def refuse_existing(path: Path) -> None:
    if os.path.lexists(path):
        raise InvalidInput(f"{path} exists, and a run file is never overwritten; choose another name")


def write_run(run: Run, path: Path, *, update: bool = False) -> None:
    """Write a run file that only its owner can read.

    Lost keys cannot be made again, so it replaces no file, except that an `update` replaces that of the same run.
    An invitation also replaces any other, since that is only a copy.
    """
    import tomli_w

    update = is_invitation(path) if run.contacts.http else update and load_run(path).run_id == run.run_id
    if not update:
        refuse_existing(path)
    beside = path.absolute().parent
    if run.problem.directory and Path(run.problem.directory).is_relative_to(beside):
        run = with_directory(run, str(Path(run.problem.directory).relative_to(beside)))  # the folder may be moved
    holds = "the peers' secret" if run.secret else "the clients' token"
    document = msgspec.to_builtins(replace(run, format=RUN_FORMAT))
    del document["folder"]
    document["problem"] = {name: value for name, value in document["problem"].items() if value is not None}
    if not run.contacts.http:
        del document["contacts"]
    text = f"# Written by evoring. Keep it private, as it holds {holds}.\n"
    text += tomli_w.dumps(document, multiline_strings=True)
    if len(text.encode()) > FILE_BYTES:
        raise InvalidInput(
            f"{path} would exceed the limit of {FILE_BYTES} bytes. It holds the problem's options and the names of "
            "its files, so move large options to a file, and declare or ignore whole folders"
        )
    try:
        write_private(path, text.encode(), overwrite=update)
    except OSError as error:
        raise InvalidInput(f"cannot write {path}: {error.strerror}") from None


def write_private(path: Path, content: bytes, *, overwrite: bool) -> None:
    """Write a file with mode 0600, so that a crash or a power cut leaves all of it or none."""
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".evoring-") as scratch:
        draft = Path(scratch, path.name)
        draft.touch(0o600)
        with draft.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        (os.replace if overwrite else os.link)(draft, path)
    sync_name(path)


def with_directory(search: S, directory: str) -> S:
    return replace(search, problem=replace(search.problem, directory=directory))


def read_text(path: Path) -> str:
    """The text of a small file, as editors save it: UTF-8 or UTF-16, with or without a byte-order mark."""
    try:
        with path.open("rb") as file:
            content = file.read(FILE_BYTES + 1)
    except OSError as error:
        raise InvalidInput(f"cannot read {path}: {error.strerror}") from None
    if len(content) > FILE_BYTES:
        raise InvalidInput(f"{path} is larger than the limit of {FILE_BYTES} bytes")
    try:
        text = content.decode("utf-16" if content[:2] in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE) else "utf-8-sig")
    except UnicodeDecodeError as error:
        line = content.count(b"\n", 0, error.start) + 1
        raise InvalidInput(f"{path} is not UTF-8 text (line {line}); save it as UTF-8") from None
    return text.replace("\r\n", "\n").replace("\r", "\n")


def _read(path: Path) -> dict[str, Any]:
    if os.path.isfile(path / "run.toml"):
        raise InvalidInput(f"{path} is a ring's folder; name it with --dir {path}")
    text = read_text(path)
    try:
        return tomllib.loads(text)
    except ValueError as error:
        raise InvalidInput(f"{path} is not valid TOML: {error}{_likely_cause(path, text, str(error))}") from None
    except RecursionError:
        raise InvalidInput(f"{path} is nested too deeply") from None


def _likely_cause(path: Path, text: str, verdict: str) -> str:
    """It never quotes the line, which may hold a secret."""
    if path.suffix == ".py":
        return f'. Give a search file that names the class, as in [problem] factory = "{path.stem}:Name"'
    place = re.search(r"at line (\d+), column (\d+)", verdict)
    found = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :][:1] if place else ""
    if not found.isascii():
        return f". The character there is a {unicodedata.name(found, ascii(found)).lower()}; type a plain one"
    if found == "`":
        return ". Delete the ``` lines"
    is_word = verdict.startswith("Invalid value") and found not in ("", "#")
    return ". Text goes in quotes, and true and false are lower case" if is_word else ""


def _checked(search: S, path: Path) -> S:
    module, _, name = search.problem.factory.partition(":")
    if not (module and name):
        raise InvalidInput(f'{path}: problem.factory is "module:Name", not {search.problem.factory!r}')
    if module.endswith(".py"):
        named = f"{Path(module).stem}:{name}"
        raise InvalidInput(f'{path}: problem.factory names a module, not its file: "{named}"')
    for name in (*search.problem.inputs, *search.problem.outputs):
        if "*" in name or set(os.path.normpath(name).split("/")) <= {".", "..", ""}:
            raise InvalidInput(f"{path}: inputs and outputs name single files or folders, and not {name!r}")
    if refusal := search.islands.refusal:
        raise InvalidInput(f"{path}: {refusal}")
    for name, value in search.problem.options.items():
        try:
            msgspec.msgpack.encode(value)
        except OverflowError:
            raise InvalidInput(f"{path}: problem.options.{name} has an integer of over 64 bits; quote it") from None
    # A date or a time is text everywhere, as it is once a run file has been written.
    return replace(search, problem=replace(search.problem, options=msgspec.to_builtins(search.problem.options)))
