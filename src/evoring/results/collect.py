"""Gathering the whole archive: from a running ring, or from the disks of one that has stopped."""

import heapq
import itertools
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from evoring.client import Client
from evoring.host.folder import DATABASE
from evoring.model.candidate import Candidate
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.record import Record
from evoring.model.search import Run
from evoring.model.views import Ranked, Sample
from evoring.peer.finish import ledger
from evoring.peer.storage import archive, meta
from evoring.peer.storage.salvage import salvage

_READS_AT_ONCE = 4  # or one for each client, if that is more
_REPORT_EVERY_S = 5.0


class Collected(NamedTuple):
    """Best first. Only the first few have their weights."""

    candidates: list[Candidate]
    notes: list[str]  # what may be missing


def from_ring(clients: Sequence[Client], nearby: Sequence[Path], top: int, report: Callable[[str], None]) -> Collected:
    """The ring says what the archive holds.

    A peer gives its clients only a small share of its core. So the entries themselves come from the `nearby` data
    folders where they can, and otherwise from `clients`, each of which should ask another peer.
    """
    client = clients[0]
    pages = list(client.pages())
    listing = [each for page in pages for each in page.candidates]
    at_hand = _glimpse(nearby)
    unread = []

    def describe(listed: Ranked, reader: Client) -> Candidate:
        if known := at_hand.get((listed.id, listed.fitness)):
            return known
        try:
            entry = reader.get(listed.id)
        except (NotFound, Unsure):
            unread.append(listed.id)
            return Candidate(listed.id, None, listed.fitness)
        return Candidate(entry.id, entry.structure, entry.fitness, b"", entry.metrics, tuple(entry.parents))

    described, reported = [], time.monotonic()
    with ThreadPoolExecutor(max(_READS_AT_ONCE, len(clients))) as threads:
        for candidate in threads.map(describe, listing, itertools.cycle(clients)):
            described.append(candidate)
            if time.monotonic() - reported > _REPORT_EVERY_S:
                reported = time.monotonic()
                report(f"read {len(described):,} of {len(listing):,} entries")
    ranked = _ranked(described, client.run)
    for rank, candidate in enumerate(ranked[:top]):
        if candidate.id in unread:
            raise Unsure(f"no holder of candidate {candidate.id}, which ranks {rank + 1}, answers; try again")
        ranked[rank] = replace(candidate, weights=client.weights(candidate.id))
    notes = [f"entries whose holders stopped answering are listed with no structure: {len(unread)}"] if unread else []
    if unreachable := max(page.unreachable for page in pages):
        notes.append(f"{unreachable} of the peers did not answer; entries that only they hold are missing")
    return Collected(ranked, notes)


def _glimpse(folders: Sequence[Path]) -> dict[tuple[str, float], Candidate]:
    """Some of what running peers hold, without weights.

    It takes no lock and skips the log, so it cannot hold a peer up. A checkpoint under way may end a read early or
    tear a record, which then fails its checksum.
    """
    found = {}
    for folder in folders:
        with suppress(sqlite3.Error, UnicodeDecodeError), closing(_open_as_it_is(folder / DATABASE)) as connection:
            for record in archive.read_all(connection):
                if (key := (record.id.hex(), record.fitness)) not in found:
                    found[key] = replace(record.candidate(), weights=b"")
    return found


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
            connection = _open_as_it_is(database)
        with closing(connection):
            yield connection


def _open_as_it_is(database: Path) -> sqlite3.Connection:
    return sqlite3.connect(database.absolute().as_uri() + "?mode=ro&immutable=1", uri=True)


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
