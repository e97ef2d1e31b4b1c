"""Gathering the archive and the leaderboard: from a running ring, or from the disks of one that has stopped."""

import heapq
import itertools
import math
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Literal, NamedTuple

from msgspec.structs import replace

from evoring.client import Client
from evoring.host.folder import DATABASE, id_in, refuse_later_format
from evoring.model.candidate import Candidate
from evoring.model.causes import latest
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.record import Record
from evoring.model.search import Run, configured
from evoring.model.views import Cause, Described, Listed, Sample, Top
from evoring.peer.archive.leaderboard import exact_ranks
from evoring.peer.archive.store import Label
from evoring.peer.membership.config import Config
from evoring.peer.quorum import stored
from evoring.peer.quorum.run_state import Floor, RunState
from evoring.peer.search.lineages import LineageBest, best_of_each
from evoring.peer.snapshots.manifest import Head
from evoring.peer.storage import archive, blobs, format1, leaders, meta
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.salvage import salvage
from evoring.peer.termination import progress

_REPORT_EVERY_S = 5.0
LINEAGES = 32  # that an export of pitch may average


class Collected(NamedTuple):
    """Best first."""

    candidates: list[Candidate]
    notes: list[str]  # what may be missing
    exact_to: int  # this many are the true best (P8)
    with_weights: int  # the first so many
    lineages: Sequence[Candidate] = ()  # the best of each of the leading ones, with weights; only for pitch


def from_ring(client: Client, top: int, report: Callable[[str], None], partial: bool = False) -> Collected:
    """The best are chosen by one `top`, since the pages of a running ring are read at different times."""
    found: dict[str, Candidate] = {}
    unreachable, reported = 0, time.monotonic()
    for page in client.full_pages(partial=partial):
        found |= {entry.id: _candidate(entry) for entry in page.candidates}
        unreachable = max(unreachable, page.unreachable)
        if page.next is not None and time.monotonic() - reported > _REPORT_EVERY_S:
            reported = time.monotonic()
            report(f"read {len(found):,} entries, about {int(page.next, 16) / 16 ** len(page.next):.0%} of the archive")
    leaders = client.top(top, partial=True)  # if the ring cannot name its best, what can be read is worth having
    ids, exact_to = [each.id for each in leaders.candidates], leaders.exact_to
    if not exact_to:  # some may be out of reach, and the next best then take their places
        ids = list(dict.fromkeys([*ids[:1], *(each.id for each in _ranked(list(found.values()), client.run)[:top])]))
    best: list[Candidate] = []
    for id in ids:
        try:
            candidate = found.pop(id) if id in found else _candidate(client.get(id))
            best.append(replace(candidate, weights=client.weights(id)))
        except NotFound:  # displaced meanwhile, or its weights are lost
            exact_to = min(exact_to, len(best))
        except Unsure:
            if leaders.exact_to:
                raise
    ranked = _ranked([*best, *found.values()], client.run)
    rest = [each for each in ranked[ranked.index(best[-1]) :] if each.id in found] if best else []
    lineages = list(_lineages_of_ring(client)) if client.run.problem.is_pitch else []
    missing = f"incomplete: {unreachable} of the peers did not answer; entries that only they hold are missing"
    return Collected(_ranked(best, client.run) + rest, [missing] if unreachable else [], exact_to, len(best), lineages)


def from_disks(run: Run, folders: Sequence[Path], top: int) -> Collected:
    """The union of the peers' entries and outboxes. Their folders are left exactly as they are."""
    found: dict[bytes, Candidate] = {}
    best: dict[bytes, Record] = {}
    notes: list[str] = []
    databases = _databases(run, folders)
    listed = top_of_disks(run, databases, notes)
    kept = {bytes.fromhex(each.id) for each in listed.candidates}
    floor, config = _agreed(run, databases)
    for database in databases:
        for record in itertools.chain(_records(database, notes), saved_records(database, "outbox")):
            known, score = found.get(record.id), record.fitness * run.problem.sign
            is_kept = record.id in kept or (score, record.id) >= floor.rank
            if is_kept and (known is None or score > known.fitness * run.problem.sign):
                found[record.id] = replace(record.candidate(), weights=b"")
                best[record.id] = record
                if len(best) > 2 * top:
                    best = _best(best, top, run)
    if (read := _of_members(databases, config)) < (peers := len(config.members)):
        notes.append(f"the disks of {read} of {peers} peers were read; what only others hold is missing")
    found |= {id: each.candidate() for id, each in _best(best, top, run).items()}
    ranked = _ranked(list(found.values()), run)
    lineages = [each.candidate() for each in lineages_of_disks(run, databases, LINEAGES if run.problem.is_pitch else 0)]
    return Collected(ranked, list(dict.fromkeys(notes)), listed.exact_to, min(top, len(ranked)), lineages)


def _lineages_of_ring(client: Client) -> Iterator[Candidate]:
    with suppress(Unsure):  # the leaders are worth having without them
        for each in client.lineages(LINEAGES).candidates:
            with suppress(NotFound):  # outdone meanwhile
                yield replace(_candidate(client.get(each.id)), weights=client.weights(each.id))


def lineages_of_disks(run: Run, databases: Sequence[Path], count: int) -> list[Record]:
    """The best of each of the leading lineages, best first."""
    bests: dict[bytes, Record] = {}
    for database in databases if count else ():
        found = [*bests.values(), *saved_records(database, "lineage_bests")]
        kept = best_of_each(LineageBest.of(record, run.problem.sign) for record in found)[:count]
        by_rank = {LineageBest.of(record, run.problem.sign): record for record in found}
        bests = {each.id: by_rank[each] for each in kept}
    return list(bests.values())


def top_of_disks(run: Run, databases: Sequence[Path], notes: list[str]) -> Top:
    """All entries but the displaced. Unless a disk is damaged, no weights are read."""
    floor, config = _agreed(run, databases)
    run, sign, peers = configured(run, config.settings), run.problem.sign, len(config.members)
    scores: dict[bytes, float] = {}
    retentions: dict[bytes, Retention] = {}
    for database in databases:
        for id, fitness, _, retention in labels(database, notes):
            scores[id] = max(fitness * sign, scores.get(id, -math.inf))
            retentions[id] = max(retention, retentions.get(id, retention))
    held, (coverage, index) = dict(scores), _index(run, databases)
    for score, id, _, retention in index:
        scores[id] = max(score, scores.get(id, -math.inf))
        retentions[id] = max(retention, retentions.get(id, retention))
    ranking = sorted(Label(score, id, 0, retentions[id]) for id, score in scores.items())
    ranking = [each for each in ranking if each >= floor.rank or each.retention > Retention.LEADER]
    listed = [Listed(each.id.hex(), each.score * sign + 0.0, each.is_archived) for each in reversed(ranking)]
    above = [each for each in ranking if each >= floor.rank]
    unsure = max([coverage.gap, *(each[:2] for each in above if held.get(each.id) != each.score)])
    exact_to = exact_ranks(above, above[-1][:2], floor.rank, unsure, run.archive.size) if above else run.archive.size
    unread = max(0, peers - _of_members(databases, config)) + len(set(notes))
    return Top(listed, unread, exact_to if unread < min(run.archive.copies, peers) else 0)


def _index(run: Run, databases: Sequence[Path]) -> tuple[leaders.Coverage, set[leaders.Leader]]:
    """It also lists the leaders whose weights are lost."""
    coverage, index = leaders.Coverage(), set[leaders.Leader]()
    for database in databases:
        with suppress(OSError, sqlite3.Error, UnicodeDecodeError), untouched(database) as connection:
            part = leaders.read(connection, run, stored.read(connection, run.peers)[0].best_rank)
            coverage = coverage.merge(part[0])
            index.update(part[1])
    return coverage, index


def agreed_on(run: Run, database: Path) -> tuple[RunState, Config | None]:
    with suppress(OSError, sqlite3.Error), untouched(database) as connection:
        return stored.read(connection, run.peers)
    return RunState(), None


def history_from_disks(run: Run, folders: Sequence[Path]) -> list[Sample]:
    """Every peer keeps the run's progress; the one that saw the most has the best account."""
    histories: list[list[progress.Sample]] = [[]]
    for database in _databases(run, folders):
        with suppress(OSError, sqlite3.Error), untouched(database) as connection:
            if sheet := meta.get(connection, progress.KEY, progress.ProgressSnapshot):
                histories.append(sheet.history)
    longest = max(histories, key=lambda history: (history[-1].evaluations if history else -1, len(history)))
    sign = run.problem.sign
    return [Sample(s.elapsed_s, s.evaluations, None if s.best_score is None else s.best_score * sign) for s in longest]


def progress_from_disks(run: Run, folders: Sequence[Path]) -> tuple[dict[int, int], int, list[Cause]]:
    """Each member's count of evaluations, the run's, and the latest causes of failure."""
    databases = _databases(run, folders)
    config, tables = _agreed(run, databases)[1], list(_progress_tables(databases))
    counts = dict.fromkeys(config.by_id, 0)
    for row in sorted((row for table in tables for row in table.rows), key=lambda row: (row.incarnation, row.tick)):
        if row.peer in counts:
            counts[row.peer] = row.evaluations
    headlines = latest(cause for table in tables for cause in table.causes)
    known = dict(sorted((each for table in tables for each in table.former.items()), key=lambda e: e[1].evaluations))
    return counts, progress.former_total(config, known).evaluations + sum(counts.values()), headlines


def _progress_tables(databases: Sequence[Path]) -> Iterator[progress.ProgressSnapshot]:
    for database in databases:
        with suppress(OSError, sqlite3.Error), untouched(database) as connection:
            yield from filter(None, [meta.get(connection, progress.KEY, progress.ProgressSnapshot)])


def _candidate(entry: Described) -> Candidate:
    return Candidate(entry.id, entry.structure, entry.fitness, b"", entry.metrics, tuple(entry.parents), entry.origin)


def _agreed(run: Run, databases: Sequence[Path]) -> tuple[Floor, Config]:
    states = [agreed_on(run, database) for database in databases]
    configs = (config or Config.of_roster(run.peers) for _, config in states)
    return max(facts.floor for facts, _ in states), max(configs, key=lambda config: config.version)


def _of_members(databases: Sequence[Path], config: Config) -> int:
    """How many are. The disk of a peer that has left does not make up for one that is missing."""
    labelled = [database.parent for database in databases if any(database.parent.glob("evoring-v*"))]
    return len(config.by_id.keys() & map(id_in, labelled)) + len(databases) - len(labelled)


def labels(database: Path, notes: list[str]) -> list[archive.LabelRow]:
    with suppress(OSError, sqlite3.Error, UnicodeDecodeError), untouched(database) as connection:
        return archive.labels(connection)
    return [(record.id, record.fitness, len(record.body), Retention.PINNED) for record in _records(database, notes)]


def saved_records(database: Path, part: Literal["outbox", "lineage_bests"]) -> Iterator[Record]:
    """From the island states on a disk. A peer that was killed has results in its outbox that it had not sent yet."""
    with suppress(OSError, sqlite3.Error, UnicodeDecodeError), untouched(database) as connection:
        for key in meta.keys(connection, "head/"):
            head, owner = meta.get(connection, key, Head), int(key.split("/")[1])
            yield from filter(None, (blobs.get(connection, owner, ref) for ref in getattr(head, part, ())))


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
    refuse_later_format(database.parent)
    log = database.with_name(database.name + "-wal")
    with tempfile.TemporaryDirectory() as scratch:
        if log.exists() and log.stat().st_size:
            shutil.copyfile(log, Path(scratch, log.name))
            connection = sqlite3.connect(shutil.copyfile(database, Path(scratch, database.name)))
        else:
            connection = sqlite3.connect(database.absolute().as_uri() + "?mode=ro&immutable=1", uri=True)
        with closing(connection):
            with suppress(sqlite3.Error, UnicodeDecodeError):  # whoever reads it meets the damage again
                if format1.is_used_by(connection):
                    format1.view_entries(connection)
                    format1.view_values(connection)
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
