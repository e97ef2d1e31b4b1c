"""The fresh process that runs the problem's code on an export: it scores each candidate again and adds files.

Nothing that goes wrong here costs the export; it becomes a note in the manifest. Each call gets a copy of its
arguments, which it is free to change. If one candidate leaves anything behind, the process begins anew for the next.
"""

import math
import os
import pkgutil
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from copy import deepcopy
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.evaluate.problem import describe, identity_of, load
from evoring.evaluate.seeding import without_seeds
from evoring.evaluate.watch.inputs import Inputs
from evoring.evaluate.watch.working_folder import HELD, Kind
from evoring.evaluate.workers.cuda import a_kernel_has_failed
from evoring.evaluate.workers.probe import check_identity
from evoring.evaluate.workers.surroundings import Surroundings
from evoring.evaluate.workers.writers import Writers, appending_to_logs
from evoring.model.candidate import Candidate, canonical, fitness_of
from evoring.model.errors import InvalidInput
from evoring.model.export import AVERAGE, WINNER, Manifest, read_candidate, read_manifest, write_manifest

_SAVE_EVERY_S = 0.5


class _Void(BaseException):
    """A call does not count. The argument is the place from which a new process must go on."""


def inspect(export: Path, to_average: list[Candidate], first: int = 0) -> int | None:
    """From the candidate in this place on. Gives the place from which a new process must go on, if any."""
    manifest = read_manifest(export)
    try:
        return _inspect(export, manifest, to_average, first)
    except _Void as void:
        write_manifest(export, manifest)
        return int(void.args[0])


def _inspect(export: Path, manifest: Manifest, to_average: list[Candidate], first: int) -> int | None:
    problem = writer = None
    writers = Writers()
    with _noting(manifest.notes, "not scored again"):
        problem, inputs = _the_runs_problem(manifest, first)
    surroundings = Surroundings()
    surroundings.keep_what_imports_set()
    with suppress(Exception):  # a static method needs no data, so it works where the problem does not load
        writer = (problem or pkgutil.resolve_name(manifest.problem.factory)).export
    saved = -math.inf
    for done, entry in enumerate(manifest.candidates[first:], first + 1):
        candidate = read_candidate(export, entry)
        if problem:
            with _noting(entry.notes, "not scored again"):
                with _calling(inputs, Kind.EVALUATION, done - 1):
                    rescored = _rescore(problem, deepcopy(candidate))
                entry.rescored = _finite(rescored)
            with _noting(entry.notes, "not assessed"):
                with _calling(inputs, Kind.EVALUATION, done - 1):
                    figures = problem.assess(deepcopy(candidate)) if hasattr(problem, "assess") else {}
                entry.assessment = {str(name): _finite(value) for name, value in figures.items()}
        if writer:
            with _noting(entry.notes, "files are missing"):
                writer(deepcopy(candidate), export / str(entry.rank))
        writers.flush()
        if problem and (surroundings.restore() or getattr(problem, "is_spent", False) or a_kernel_has_failed()):
            write_manifest(export, manifest)
            if done < len(manifest.candidates) or len(to_average) > 1:
                return done
        if time.monotonic() - saved > _SAVE_EVERY_S:  # in case the problem's code kills this process
            write_manifest(export, manifest)
            saved = time.monotonic()
    if writer and manifest.winner_entry:
        with _noting(manifest.notes, f"files of {WINNER}/ are missing"):
            writer(read_candidate(export, manifest.winner_entry, WINNER), export / WINNER)
        writers.flush()
    if problem and len(to_average) > 1:
        write_manifest(export, manifest)
        with _noting(manifest.notes, "no average was made"):
            manifest.average = problem.export_average(to_average, export / AVERAGE)
    write_manifest(export, manifest)
    return None


@contextmanager
def _calling(inputs: Inputs, kind: Kind, place: int) -> Iterator[None]:
    inputs.enter(kind)
    has_failed = True
    try:
        yield
        has_failed = False
    finally:
        if verdict := inputs.leave(has_failed):
            raise InvalidInput(verdict.error.removeprefix(HELD)) if verdict.error else _Void(place)


def _the_runs_problem(manifest: Manifest, place: int) -> tuple[Any, Inputs]:
    inputs = Inputs(manifest.problem)  # enters the working folder
    with _calling(inputs, Kind.LOAD, place), appending_to_logs():
        problem = load(replace(deepcopy(manifest.problem), seed_from=""), os.curdir)
    check_identity(identity_of(problem), without_seeds(manifest.identity))
    inputs.loaded()
    return problem, inputs


def _rescore(problem: Any, candidate: Candidate) -> Any:
    if hasattr(problem, "rescore"):
        return fitness_of(problem.rescore(candidate))
    if any(parent.encode() in canonical(candidate.structure) for parent in candidate.parents):
        raise InvalidInput("it inherits from a parent, so the problem needs a `rescore` method")
    return fitness_of(problem.evaluate(candidate.structure, []))


def _finite(value: Any) -> float:
    if not math.isfinite(value):
        raise InvalidInput(f"the problem gave {value}")
    return float(value)


@contextmanager
def _noting(notes: list[str], consequence: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        notes.append(f"{consequence}: {describe(error)[0]}")


def _end_with(parent: int) -> None:
    """Only the command limits this process's time, and it may be killed."""
    while os.getppid() == parent:
        time.sleep(1)
    os._exit(1)


def main() -> None:
    export, to_average, parent, first = sys.argv[1:]
    del sys.argv[1:]  # user modules may parse arguments on import
    folder, variables = os.open(os.curdir, os.O_PATH), dict(os.environ)
    threading.Thread(target=_end_with, args=[int(parent)], daemon=True).start()
    candidates = msgspec.json.decode(Path(to_average).read_bytes(), type=list[Candidate])
    if (rest := inspect(Path(export), candidates, int(first))) is not None:
        sys.stdout.flush()
        os.chdir(folder)
        os.execve(sys.executable, [*sys.orig_argv[:-1], str(rest)], variables)


if __name__ == "__main__":
    main()
