"""Gathering the archive and the leaderboard: from a running ring, or from the disks of one that has stopped."""

import functools
import heapq
import itertools
import math
import sqlite3
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from types import MappingProxyType
from typing import Any, Literal, NamedTuple

from msgspec.structs import replace

from evoring.client import Client
from evoring.host.folder import DATABASE, id_in
from evoring.host.stopped import untouched
from evoring.model import limits
from evoring.model.candidate import ID_BYTES, Candidate
from evoring.model.causes import latest
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.gaps import Count
from evoring.model.record import Record
from evoring.model.search import Run, configured
from evoring.model.views import Cause, Described, Listed, Sample, Top
from evoring.peer.archive import best_copy
from evoring.peer.archive.leaderboard import exact_ranks
from evoring.peer.archive.store import Label, Rank
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.quorum import stored
from evoring.peer.quorum.imports import Imports
from evoring.peer.quorum.run_state import Floor, RunState
from evoring.peer.saved.manifest import Head
from evoring.peer.search.lineages import LineageBest, best_of_each
from evoring.peer.storage import archive, blobs, leaders, meta
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.salvage import salvage
from evoring.peer.termination import progress

_REPORT_EVERY_S = 5.0
_COPY_LAG_S = 15.0  # as in P2
_DAMAGE = (OSError, sqlite3.Error, UnicodeDecodeError)
NOT_IMPORTED = "incomplete: this fork has yet to import results of the old run, so keep that run's folders"
LINEAGES = 32  # that an export of pitch may average


class Collected(NamedTuple):
    """Best first."""

    candidates: list[Candidate]
    notes: list[str]  # what may be missing
    exact_to: int  # this many are the true best (P8)
    with_weights: int  # the first so many
    lineages: Sequence[Candidate] = ()  # the best of each of the leading ones, with weights; only for pitch
    settings: Mapping[str, Any] = MappingProxyType({})  # those that `configure` has changed


def from_ring(client: Client, top: int, report: Callable[[str], None], partial: bool = False) -> Collected:
    """The best are chosen by one `top`, since the pages of a running ring are read at different times."""
    found: dict[str, Candidate] = {}
    is_importing = _is_importing(client)  # first, as the import may end meanwhile
    unreachable, reported = 0, time.monotonic()
    for page in client.full_pages(partial=partial):
        found |= {entry.id: _candidate(entry) for entry in page.candidates}
        unreachable = max(unreachable, page.unreachable)
        if page.next is not None and time.monotonic() - reported > _REPORT_EVERY_S:
            reported = time.monotonic()
            report(f"read {len(found):,} entries, about {int(page.next, 16) / 16 ** len(page.next):.0%} of the archive")
    leaders = client.top(top, partial=True)  # if the ring cannot name its best, what can be read is worth having
    ids, exact_to = _best_ids(leaders, found.values(), top, client.run.problem.sign)
    best, read_to, notes = _with_weights(client, ids, found)
    rest = _ranked(list(found.values()), client.run)
    lineages = list(_lineages_of_ring(client)) if client.run.is_pitch else []
    if unreachable:
        notes.insert(
            0, f"incomplete: {unreachable} of the peers did not answer; entries that only they hold are missing"
        )
    if is_importing:
        notes, exact_to = [NOT_IMPORTED, *notes], 0
    return Collected(best + rest, notes, min(exact_to, read_to), len(best), lineages, client.status().settings)


def _best_ids(leaders: Top, entries: Iterable[Candidate], top: int, sign: float) -> tuple[list[str], int]:
    """The best of both lists, and how many ranks are exact.

    A list of leaders may be seconds behind, or lack what is out of reach. If the pages have an entry that it should
    have named, it is exact only above that entry.
    """
    listed = [each.id for each in leaders.candidates]
    ranks = [(each.fitness * sign, each.id) for each in leaders.candidates]
    ranks += [(each.fitness * sign, each.id) for each in entries]
    ids = list(dict.fromkeys(id for _, id in sorted(ranks, reverse=True)))[:top]
    differing = (place for place, (id, named) in enumerate(itertools.zip_longest(ids, listed)) if id != named)
    return ids, min(leaders.exact_to, next(differing, leaders.exact_to))


def _is_importing(client: Client) -> bool:
    obstacles = client.status().obstacles if client.run.fork.run_id else []
    return any(each.kind in ("importing", "not_imported") for each in obstacles)


def is_half_imported(run: Run, folders: Sequence[Path]) -> bool:
    """By these disks."""
    if not run.fork.run_id:
        return False
    databases = _databases(run, folders)
    imports = functools.reduce(Imports.merge, (agreed_on(run, each)[0].imports for each in databases))
    fork = configured(run, _agreed(run, databases)[1].settings).fork
    if run.format_at_init > 1:
        return imports.is_open(fork)
    return bool(imports.merge(_imports_by_islands(databases)).owed(fork))


def _imports_by_islands(databases: Sequence[Path]) -> Imports:
    """Earlier releases kept no account of an import but each peer's own, beside its islands.

    A copy is stale if its owner has been heard from much later.
    """
    seen, read = set[int](), set[int]()
    heard = dict(sorted((row.peer, row.time) for table in _progress_tables(databases) for row in table.rows))
    for database in databases:
        with suppress(*_DAMAGE), untouched(database) as connection:
            for key, head in meta.items(connection, "head/", Head).items():
                folders = {int(name): left for name, (left, _) in head.imports.items() if name.isdigit()}
                read.update(folder for folder, left in folders.items() if not left)
                owner = int(key.split("/")[1])
                if owner == id_in(database.parent) or heard.get(owner, math.inf) < head.stamp.time + _COPY_LAG_S:
                    seen.update(folders)
    return Imports(seen=peerset.pack(peerset.of(seen)), read=peerset.pack(peerset.of(read)))


def _with_weights(
    client: Client, ids: list[str], found: dict[str, Candidate]
) -> tuple[list[Candidate], int, list[str]]:
    """Takes them out of `found`, and the next best for those that cannot be read. Also gives the first such place."""
    best: list[Candidate] = []
    run, read_to, away, listed = client.run, limits.TOP_K, 0, set(ids)
    others = [each.id for each in _ranked(list(found.values()), run) if each.id not in listed]
    with Client(run, client.address) as hasty:  # holders that are down are waited for once
        for id in (*ids, *others):
            if len(best) == len(ids):
                break
            asked = hasty if away else client
            try:
                candidate = found.pop(id) if id in found else _candidate(asked.get(id))
                best.append(replace(candidate, weights=asked.weights(id)))
            except (NotFound, Unsure) as error:  # displaced meanwhile, lost, or out of reach
                read_to = min(read_to, len(best))
                if isinstance(error, Unsure):
                    client.top(1, partial=True)  # raises if it is the whole ring that has gone
                    away += 1
    return _ranked(best, run), read_to, [f"incomplete: the holders of {away} of the best are out of reach"] * bool(away)


def from_disks(run: Run, folders: Sequence[Path], top: int) -> Collected:
    """The union of the peers' entries and outboxes. Their folders are left exactly as they are."""
    found: dict[bytes, Candidate] = {}
    best: dict[bytes, Record] = {}
    notes: list[str] = []
    databases, sign = _databases(run, folders), run.problem.sign
    board = _board(run, databases, notes)
    listed = {label.id: label.score for label in board.ranking}

    def take(records: Iterable[Record]) -> None:
        nonlocal best
        for record in records:
            known, score = found.get(record.id), record.fitness * sign
            is_kept = record.id in listed or (score, record.id) >= board.floor.rank
            if is_kept and (known is None or score > known.fitness * sign):
                found[record.id] = replace(record.candidate(), weights=b"")
                best[record.id] = record
                if len(best) > 2 * top:
                    best = _best(best, top, run)

    def lacking() -> dict[bytes, float]:
        return {id: score for id, score in listed.items() if id not in found or found[id].fitness * sign < score}

    for database in databases:
        take(itertools.chain(_records(database, notes), saved_records(database, "outbox")))
    for database in databases if lacking() else ():
        take(_spare_copies(database, lacking(), sign))
    if board.read < board.peers:
        notes.append(f"the disks of {board.read} of {board.peers} peers were read; what only others hold is missing")
    for folder in _abandoned(databases) if board.read < board.peers else ():
        notes.append(f"{folder} does not count as peer {id_in(folder)}'s disk, since that id had moved to another")
    if lost := lacking():
        notes.append(
            f"incomplete: these disks list {len(lost):,} entries of which they hold no intact copy; "
            f"the best has the fitness {max(lost.values()) * sign + 0.0!r}"
        )
    exact_to = board.exact_to({id: each.fitness * sign for id, each in found.items()})
    if is_half_imported(run, folders):
        notes, exact_to = [NOT_IMPORTED, *notes], 0
    found |= {id: each.candidate() for id, each in _best(best, top, run).items()}
    ranked = _ranked(list(found.values()), run)
    lineages = [each.candidate() for each in lineages_of_disks(run, databases, LINEAGES if run.is_pitch else 0)]
    settings = _agreed(run, databases)[1].settings
    return Collected(ranked, list(dict.fromkeys(notes)), exact_to, min(top, len(ranked)), lineages, settings)


def _spare_copies(database: Path, wanted: Mapping[bytes, float], sign: float) -> Iterator[Record]:
    """Every peer keeps the best beside its entries, and a leader may still be a member of an island."""
    with suppress(*_DAMAGE), untouched(database) as connection:
        with suppress(*_DAMAGE):
            if (kept := meta.get(connection, best_copy.KEY, Record)) and kept.is_intact():
                yield kept
        for owner, refs in blobs.inventory(connection).items():
            records = (blobs.get(connection, owner, ref) for ref in refs if ref[:ID_BYTES] in wanted)
            yield from (each for each in records if each and each.fitness * sign >= wanted[each.id])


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


class _Board(NamedTuple):
    """What the disks say of the leaders and the archive, whether or not they hold them."""

    ranking: list[Label]  # worst first, without the displaced
    held: dict[bytes, float]  # the score that some disk's entry has, by its label
    floor: Floor
    gap: Rank
    size: int  # of the leaderboard
    read: int  # how many members' disks
    peers: int
    unread: int  # or damaged
    copies: int

    def exact_to(self, held: Mapping[bytes, float]) -> int:
        """By the rule of a live ring (peer/archive/poll.py), for a reader who has these scores."""
        above = [each for each in self.ranking if each >= self.floor.rank]
        may_be_old = 2 * self.read < self.peers  # the others may have gone on
        if may_be_old or self.unread >= min(self.copies, self.peers) or len(above) < self.floor.indexed:
            return 0
        unsure = max([self.gap, *(each[:2] for each in above if held.get(each.id, -math.inf) < each.score)])
        return exact_ranks(above, above[-1][:2], self.floor.rank, unsure, self.size) if above else self.size


def top_of_disks(run: Run, databases: Sequence[Path], notes: list[str]) -> Top:
    """All entries but the displaced. Unless a disk is damaged, no weights are read."""
    board, sign = _board(run, databases, notes), run.problem.sign
    listed = [Listed(each.id.hex(), each.score * sign + 0.0, each.is_archived) for each in reversed(board.ranking)]
    return Top(listed, board.unread, board.exact_to(board.held))


def _board(run: Run, databases: Sequence[Path], notes: list[str]) -> _Board:
    floor, config = _agreed(run, databases)
    run, sign, peers = configured(run, config.settings), run.problem.sign, len(config.members)
    scores: dict[bytes, float] = {}
    retentions: dict[bytes, Retention] = {}
    for database in databases:
        for id, fitness, _, retention in labels(database, notes):
            scores[id] = max(fitness * sign, scores.get(id, -math.inf))
            retentions[id] = max(retention, retentions.get(id, retention))
    held, (coverage, index) = dict(scores), _index(run, databases, notes)
    for score, id, _, retention in index:
        scores[id] = max(score, scores.get(id, -math.inf))
        retentions[id] = max(retention, retentions.get(id, retention))
    ranking = sorted(Label(score, id, 0, retentions[id]) for id, score in scores.items())
    ranking = [each for each in ranking if each >= floor.rank or each.retention > Retention.LEADER]
    # A peer that was started on an empty disk, and never heard from the ring, makes up for nothing.
    blank = [each for each in databases if not agreed_on(run, each)[1] and not _is_noted(each, notes)]
    has_begun = any(agreed_on(run, each)[1] for each in databases)
    read = _of_members([each for each in databases if not (has_begun and each in blank)], config)
    unread = max(0, peers - read) + len(set(notes))
    gap = coverage.settled(ranking).gap
    return _Board(ranking, held, floor, gap, run.archive.size, read, peers, unread, run.archive.copies)


def _index(run: Run, databases: Sequence[Path], notes: list[str]) -> tuple[leaders.Coverage, set[leaders.Leader]]:
    """It also lists the leaders whose weights are lost, and the best."""
    coverage, index = leaders.Coverage(), set[leaders.Leader]()
    for database in databases:
        try:
            with untouched(database, run) as connection:
                if connection.is_rescued:
                    _note_damage(database, notes)
                run_state = stored.read(connection)[0]
                index.update([(*run_state.best_rank, 0, Retention.LEADER)] if run_state.best else [])
                part = leaders.read(connection)
        except _DAMAGE:
            _note_damage(database, notes)
        else:
            coverage = coverage.merge(part[0])
            index.update(part[1])
    return coverage, index


def agreed_on(run: Run, database: Path) -> tuple[RunState, Config | None]:
    with suppress(*_DAMAGE), untouched(database, run) as connection:
        return stored.read(connection)
    return RunState(), None


def history_from_disks(run: Run, folders: Sequence[Path]) -> list[Sample]:
    """Every peer keeps the run's progress; the one that saw the most has the best account."""
    histories: list[list[progress.Sample]] = [[]]
    for database in _databases(run, folders):
        with suppress(*_DAMAGE), untouched(database, run) as connection:
            if sheet := meta.get(connection, progress.KEY, progress.ProgressSnapshot):
                histories.append(sheet.history)
    longest = max(histories, key=lambda history: (history[-1].evaluations if history else -1, len(history)))
    sign = run.problem.sign
    return [Sample(s.elapsed_s, s.evaluations, None if s.best_score is None else s.best_score * sign) for s in longest]


def progress_from_disks(run: Run, folders: Sequence[Path]) -> tuple[dict[int, Count], Totals, list[Cause]]:
    """Each member's count of evaluations, the run's counts, and the latest causes of failure."""
    databases = _databases(run, folders)
    config, tables = _agreed(run, databases)[1], list(_progress_tables(databases))
    totals, counts = dict.fromkeys(config.by_id, Totals()), dict.fromkeys(config.by_id, Count(0))
    for row in sorted((row for table in tables for row in table.rows), key=lambda row: (row.incarnation, row.tick)):
        if row.peer in totals:
            totals[row.peer], counts[row.peer] = row.totals, Count(row.evaluations, row.session, row.made)
    headlines = latest(cause for table in tables for cause in table.causes)
    known: dict[int, Account] = {}
    for peer, account in (each for table in tables for each in table.former.items()):
        known[peer] = account.merge(known.get(peer, account))
    return counts, Totals.sum([progress.former_total(config, known), *totals.values()]), headlines


def _progress_tables(databases: Sequence[Path]) -> Iterator[progress.ProgressSnapshot]:
    for database in databases:
        with suppress(*_DAMAGE), untouched(database) as connection:
            yield from filter(None, [meta.get(connection, progress.KEY, progress.ProgressSnapshot)])


def _candidate(entry: Described) -> Candidate:
    return Candidate(entry.id, entry.structure, entry.fitness, b"", entry.metrics, tuple(entry.parents), entry.origin)


def _agreed(run: Run, databases: Sequence[Path]) -> tuple[Floor, Config]:
    states = [agreed_on(run, database) for database in databases]
    configs = (config or Config.of_roster(run.peers) for _, config in states)
    return max(facts.floor for facts, _ in states), max(configs, key=lambda config: config.version)


def members_read(run: Run, folders: Sequence[Path]) -> tuple[int, int]:
    """Of how many members these are the disks, and how many there are."""
    config = _agreed(run, databases := _databases(run, folders))[1]
    return _of_members(databases, config), len(config.members)


def _of_members(databases: Sequence[Path], config: Config) -> int:
    """How many are. A disk whose peer has left the ring, or moved away, does not make up for one that is missing."""
    labelled = {database.parent for database in databases if any(database.parent.glob("evoring-v*"))}
    ids = map(id_in, labelled.difference(_abandoned(databases)))
    return len(config.by_id.keys() & ids) + sum(database.parent not in labelled for database in databases)


def _abandoned(databases: Sequence[Path]) -> list[Path]:
    """The folders whose islands are from before the last move of their id that any copy shows."""
    latest: dict[int, int] = {}
    own: dict[Path, tuple[int, int]] = {}
    for database in databases:
        with suppress(*_DAMAGE), untouched(database) as connection:
            for key, head in meta.items(connection, "head/", Head).items():
                owner, moved_in = int(key.split("/")[1]), head.stamp.last_move
                latest[owner] = max(moved_in, latest.get(owner, 0))
                if owner == id_in(folder := database.parent):
                    own[folder] = max((owner, moved_in), own.get(folder, (owner, 0)))
    return [folder for folder, (owner, moved_in) in own.items() if moved_in < latest[owner]]


def labels(database: Path, notes: list[str]) -> list[archive.LabelRow]:
    with suppress(*_DAMAGE), untouched(database) as connection:
        return archive.labels(connection)
    found = [(record.id, record.fitness, len(record.body), Retention.PINNED) for record in _records(database, notes)]
    _note_damage(database, notes)
    return found


def saved_records(database: Path, part: Literal["outbox", "lineage_bests"]) -> Iterator[Record]:
    """From the island states on a disk. A peer that was killed has results in its outbox that it had not sent yet."""
    with suppress(*_DAMAGE), untouched(database) as connection:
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


def _records(database: Path, notes: list[str]) -> Iterator[Record]:
    try:
        with untouched(database) as connection:
            try:
                yield from archive.read_all(connection)
            except (sqlite3.Error, UnicodeDecodeError):
                _note_damage(database, notes)
                with closing(sqlite3.connect("")) as rescued:
                    salvage(connection, rescued)
                    yield from archive.read_all(rescued)
    except (OSError, sqlite3.Error) as error:
        notes.append(f"{database} cannot be read: {error}")


def _note_damage(database: Path, notes: list[str]) -> None:
    if not _is_noted(database, notes):
        notes.append(f"{database} is damaged; only its intact entries were read")


def _is_noted(database: Path, notes: list[str]) -> bool:
    return any(note.startswith(f"{database} ") for note in notes)


def _best(records: dict[bytes, Record], count: int, run: Run) -> dict[bytes, Record]:
    kept = heapq.nlargest(count, records.values(), key=lambda each: (each.fitness * run.problem.sign, each.id))
    return {record.id: record for record in kept}


def _ranked(candidates: list[Candidate], run: Run) -> list[Candidate]:
    """Of equals the higher id comes first, as on the ring."""
    return sorted(candidates, key=lambda each: (each.fitness * run.problem.sign, each.id), reverse=True)
