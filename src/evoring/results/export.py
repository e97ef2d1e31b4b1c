"""Writing an export. It appears whole or not at all, and never replaces anything."""

import csv
import itertools
import json
import math
import os
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project import updates
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.workers.child import LOAD_TIMEOUT_S, ONE_THREAD
from evoring.model.candidate import Candidate, require_weights
from evoring.model.errors import EvoringError, InvalidInput, NotFound
from evoring.model.export import (
    FILES,
    MANIFEST,
    REEVALUATED,
    WEIGHTS,
    WINNER,
    Exported,
    Manifest,
    Reevaluated,
    digest_of_files,
    read_manifest,
    write_candidate,
    write_manifest,
)
from evoring.model.search import ProblemSettings, Run
from evoring.model.syncing import is_vacant, whole_folder
from evoring.model.views import Best
from evoring.model.winner import winner_of
from evoring.results.collect import Collected
from evoring.results.history import inert, trait_cells
from evoring.system.bundles.format import BundleDamaged
from evoring.system.bundles.unread import copies_of, loaded, save_files, save_weights, without_bundle

_METRIC_COLUMNS = 200
_AVERAGE_AMONG = 1000
_NO_WEIGHTS = (NotFound, BundleDamaged)  # they were not kept, were displaced during the export, or have no whole copy
_encode = json.JSONEncoder(sort_keys=True).encode


def destination(asked: Path | None) -> Path:
    if asked is None:
        names = (Path("export" if number == 1 else f"export-{number}") for number in itertools.count(1))
        return next(path for path in names if not os.path.lexists(path))
    if not is_vacant(asked):
        raise InvalidInput(f"{asked} exists, and an export never replaces anything; give another --out")
    return asked


def weights_needed(run: Run, top: int) -> int:
    """How many of the best candidates to collect with their weights."""
    return max(top, _AVERAGE_AMONG) if _has_average(run) else top


def _has_average(run: Run) -> bool:
    """`predict` prefers the average, which would have many times `max_weights`."""
    return run.is_pitch and "max_weights" not in run.problem.options


def write_export(
    run: Run, collected: Collected, top: int, out: Path, ranking: Sequence[Reevaluated] = (), verify: bool = True
) -> Manifest:
    if not collected.candidates:
        raise NotFound("; ".join(["the archive is empty, so there is nothing to export", *collected.notes]))
    out = out.resolve()
    try:
        with whole_folder(out, last=MANIFEST) as draft:
            _write_table(draft / "archive.csv", collected.candidates, run.problem)
            weighted = collected.candidates[: collected.with_weights]
            best, left_out = _write_ranks(draft, weighted[:top])
            to_average = draft.with_name("candidates")
            is_averaged = _has_average(run) and not collected.is_chosen
            leaders = list(_readable(weighted[:_AVERAGE_AMONG])) if is_averaged else []
            last = leaders[-1].fitness * run.problem.sign if leaders else -math.inf
            behind = [each for each in collected.lineages if each.fitness * run.problem.sign < last]
            to_average.write_bytes(msgspec.json.encode(leaders + behind))
            unbroken = sum(each.rank == rank for rank, each in enumerate(best, 1))
            entries, exact_to = len(collected.candidates), min(collected.exact_to, unbroken)
            sure = f"only the first {exact_to:,} are" if exact_to else "no rank is"
            notes = [*collected.notes, *left_out] + [f"{sure} sure to be the true best"] * (
                exact_to < len(best) and not collected.is_chosen
            )
            manifest = Manifest(run.run_id, run.problem, run.identity, entries, best, notes, exact_to=exact_to)
            manifest.reevaluated = list(ranking)
            if ranking and (place := ranking[0].archived_rank - 1) < len(weighted):
                _write_apart(draft, REEVALUATED, place + 1, weighted[place], manifest.notes)
            if not collected.is_chosen:
                _add_the_winner(draft, manifest, collected)
            write_manifest(draft, manifest)
            if verify:
                manifest = _inspect(run, draft, to_average, LOAD_TIMEOUT_S + len(best) * run.problem.timeout_s)
    except OSError as error:
        raise InvalidInput(f"cannot write {out}: {error.strerror}") from None
    return manifest


def _add_the_winner(export: Path, manifest: Manifest, collected: Collected) -> None:
    first = manifest.candidates[0]
    best = Best(first.id, first.fitness, first.structure)
    manifest.winner = collected.measured or winner_of(None, best, manifest.problem)
    if collected.winner:
        rank = collected.rank_of(collected.winner.id)
        manifest.winner_entry = _write_apart(export, WINNER, rank, collected.winner, manifest.notes)
    elif collected.measured:
        manifest.notes.append(f"incomplete: {WINNER}/ is left out, as its holders are out of reach")


def _write_apart(export: Path, name: str, rank: int, candidate: Candidate, notes: list[str]) -> Exported | None:
    """None, and a note, if its weights cannot be read."""
    entry = write_candidate(export, rank, without_bundle(candidate), name)
    try:
        return replace(entry, **_add_bundle(export / name, candidate))
    except _NO_WEIGHTS as error:
        (export / name / WEIGHTS).unlink()
        notes.append(f"incomplete: {name}/ has no weights: {error}")
        return None


def _write_ranks(export: Path, candidates: Sequence[Candidate]) -> tuple[list[Exported], list[str]]:
    """A rank whose weights cannot be read gets no folder, and a note. Raises if that leaves none."""
    written, errors = list[Exported](), dict[int, EvoringError]()
    for rank, each in enumerate(candidates, 1):
        entry, folder = write_candidate(export, rank, without_bundle(each)), export / str(rank)
        try:
            written.append(replace(entry, **_add_bundle(folder, each)))
        except _NO_WEIGHTS as error:
            shutil.rmtree(folder)
            errors[rank] = error
    if not errors:
        return written, []
    first = min(errors)
    if not written:
        raise errors[first]
    further = f", as are {len(errors) - 1:,} later ranks" if len(errors) > 1 else ""
    return written, [f"incomplete: rank {first} is left out{further}: {errors[first]}"]


def _readable(candidates: Sequence[Candidate]) -> Iterator[Candidate]:
    for each in candidates:
        with suppress(*_NO_WEIGHTS):
            yield loaded(each)


def _add_bundle(folder: Path, candidate: Candidate) -> dict[str, str]:
    """Gives the checksum, under its name in the manifest."""
    require_weights(candidate.metrics)
    if (copies := copies_of(candidate)) and copies.bundle.is_folder:
        save_files(candidate, folder / FILES)
        return {"files_sha256": digest_of_files(folder / FILES)}
    return {"weights_sha256": save_weights(candidate, folder / WEIGHTS)} if copies else {}


def _inspect(run: Run, export: Path, to_average: Path, timeout_s: float) -> Manifest:
    """A fresh process has nothing but the files, as any later user of them. It adds its findings to the manifest."""
    command = [sys.executable, "-P", "-m", "evoring.results.inspector", *map(str, (export, to_average, os.getpid(), 0))]
    try:
        with closing(Workspace(updates.latest(run))) as workspace:
            variables = {**os.environ, **ONE_THREAD, **workspace.environment}
            status = subprocess.run(
                command, stdin=subprocess.DEVNULL, stdout=2, env=variables, timeout=min(timeout_s, 1e6)
            ).returncode
        failure = f"ended with status {status}" if status else ""
    except EvoringError as error:
        failure = f"was not started: {error}"
    except subprocess.TimeoutExpired:
        failure = f"took more than {timeout_s:.0f} s"
    manifest = read_manifest(export)
    if failure:
        manifest.notes.append(f"the process that scores the candidates again {failure}")
        write_manifest(export, manifest)
    return manifest


def _write_table(path: Path, candidates: Sequence[Candidate], problem: ProblemSettings) -> None:
    counts = Counter(name for candidate in candidates for name in candidate.metrics)
    metrics = sorted(name for name, _ in counts.most_common(_METRIC_COLUMNS))
    with path.open("w", newline="", encoding="ascii") as file:
        table = csv.writer(file)
        table.writerow(
            [
                "rank",
                "id",
                "fitness",
                *(f"metrics.{_inert(name)[1:-1]}" for name in metrics),
                "parents",
                "structure",
                "peer",
                "time",
                "code",
                *(_inert(name)[1:-1] for name in trait_cells(candidates[0], problem.objectives)),
            ]
        )
        for rank, each in enumerate(candidates, 1):
            figures = (_inert(cell) if isinstance(cell, str) else cell for cell in map(each.metrics.get, metrics))
            origin = (each.origin.peer, each.origin.time, _inert(each.origin.code)) if each.origin else ("", "", "")
            table.writerow(
                [
                    rank,
                    each.id,
                    each.fitness,
                    *figures,
                    " ".join(each.parents),
                    _inert(each.structure),
                    *origin,
                    *trait_cells(each, problem.objectives).values(),
                ]
            )


def _inert(value: object) -> str:
    return inert(_encode(value))
