"""Gathering the whole archive: from a running ring, or from the disks of one that has stopped."""

import heapq
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from evoring.client import Client
from evoring.host.folder import DATABASE
from evoring.model.candidate import Candidate
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.model.search import Run
from evoring.model.views import Sample
from evoring.peer.finish import ledger
from evoring.peer.storage import archive, meta
from evoring.peer.storage.salvage import salvage

_REPORT_EVERY_S = 5.0


class Collected(NamedTuple):
    """Best first. Only the first few have their weights."""

    candidates: list[Candidate]
    notes: list[str]  # what may be missing


def from_ring(client: Client, top: int, report: Callable[[str], None]) -> Collected:
    found: list[Candidate] = []
    unreachable, reported = 0, time.monotonic()
    for page in client.full_pages():
        found += (Candidate(e.id, e.structure, e.fitness, b"", e.metrics, tuple(e.parents)) for e in page.candidates)
        unreachable = max(unreachable, page.unreachable)
        if page.next is not None and time.monotonic() - reported > _REPORT_EVERY_S:
            reported = time.monotonic()
            report(f"read {len(found):,} entries, about {int(page.next, 16) / 16 ** len(page.next):.0%} of the archive")
    ranked = _ranked(found, client.run)
    ranked[:top] = [replace(candidate, weights=client.weights(candidate.id)) for candidate in ranked[:top]]
    missing = f"{unreachable} of the peers did not answer; entries that only they hold are missing"
    return Collected(ranked, [missing] if unreachable else [])


def from_disks(run: Run, folders: Sequence[Path], top: int) -> Collected:
    """The union of the peers' archives. Their folders are left exactly as they are."""
    found: dict[bytes, Candidate] = {}
    best: dict[bytes, Record] = {}
    notes: list[str] = []
    databases = _databases(run, folders)
    for database in databases:
        for record in _records(database, notes):
            known = found.get(record.id)
            if known is None or record.fitness * run.problem.sign > known.fitness * run.problem.sign:
                found[record.id] = replace(record.candidate(), weights=b"")
                best[record.id] = record
                if len(best) > 2 * top:
                    best = _best(best, top, run)
    if len(databases) < run.peers:
        notes.append(f"the disks of {len(databases)} of {run.peers} peers were read; what only others hold is missing")
    found |= {id: each.candidate() for id, each in _best(best, top, run).items()}
    return Collected(_ranked(list(found.values()), run), notes)


def fitnesses(database: Path, notes: list[str]) -> list[tuple[bytes, float]]:
    """Of each entry on one disk. Unless the disk is damaged, no weights are read."""
    with suppress(OSError, sqlite3.Error, UnicodeDecodeError), untouched(database) as connection:
        return [(id, fitness) for id, fitness, _ in archive.labels(connection)]
    return [(record.id, record.fitness) for record in _records(database, notes)]


def history_from_disks(run: Run, folders: Sequence[Path]) -> list[Sample]:
    """Every peer keeps the run's progress; the one that saw the most has the best account."""
    histories: list[list[ledger.Sample]] = [[]]
    for database in _databases(run, folders):
        with suppress(OSError, sqlite3.Error), untouched(database) as connection:
            if sheet := meta.get(connection, ledger.KEY, ledger.Sheet):
                histories.append(sheet.history)
    longest = max(histories, key=lambda history: (history[-1].evaluations if history else -1, len(history)))
    sign = run.problem.sign
    return [Sample(s.elapsed_s, s.evaluations, None if s.best_score is None else s.best_score * sign) for s in longest]


def _databases(run: Run, folders: Sequence[Path]) -> list[Path]:
    for folder in folders:
        if any(not label.name.endswith(run.run_id) for label in folder.glob("evoring-v*.run-*")):
            raise InvalidInput(f"the data folder {folder} belongs to another run")
    if databases := [folder / DATABASE for folder in folders if (folder / DATABASE).is_file()]:
        return databases
    raise InvalidInput(f"there is no {DATABASE} in {', '.join(map(str, folders[:3]))}")


@contextmanager
def untouched(database: Path) -> Iterator[sqlite3.Connection]:
    """Even to read, SQLite would write beside a database; and a killed peer's last commits are only in its log."""
    log = database.with_name(database.name + "-wal")
    with tempfile.TemporaryDirectory() as scratch:
        if log.exists() and log.stat().st_size:
            shutil.copyfile(log, Path(scratch, log.name))
            connection = sqlite3.connect(shutil.copyfile(database, Path(scratch, database.name)))
        else:
            connection = sqlite3.connect(database.absolute().as_uri() + "?mode=ro&immutable=1", uri=True)
        with closing(connection):
            yield connection


def _records(database: Path, notes: list[str]) -> Iterator[Record]:
    try:
        with untouched(database) as connection:
            try:
                yield from archive.read_all(connection)
            except (sqlite3.Error, UnicodeDecodeError):
                notes.append(f"{database} is damaged; only its intact entries were read")
                with closing(sqlite3.connect("")) as rescued:
                    salvage(connection, rescued)
                    yield from archive.read_all(rescued)
    except (OSError, sqlite3.Error) as error:
        notes.append(f"{database} cannot be read: {error}")


def _best(records: dict[bytes, Record], count: int, run: Run) -> dict[bytes, Record]:
    kept = heapq.nlargest(count, records.values(), key=lambda each: (each.fitness * run.problem.sign, each.id))
    return {record.id: record for record in kept}


def _ranked(candidates: list[Candidate], run: Run) -> list[Candidate]:
    """Of equals the higher id comes first, as on the ring."""
    return sorted(candidates, key=lambda each: (each.fitness * run.problem.sign, each.id), reverse=True)
