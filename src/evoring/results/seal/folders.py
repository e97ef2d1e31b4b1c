"""The seal of some stopped peers' folders, which are left exactly as they are. It cannot know of a later folder."""

import functools
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Self, TypeVar

from msgspec.structs import replace

from evoring.host.beside import has_read_undeclared
from evoring.host.folder import DATABASE, id_in, read_id
from evoring.host.history.folder import HISTORY, find, sizes
from evoring.host.history.unsaved import lacking_rows
from evoring.host.stopped import untouched
from evoring.model.errors import InvalidInput, NotFound, Unsure, cannot_read
from evoring.model.history import Store, catalogue, size_of
from evoring.model.record import Record
from evoring.model.search import Run
from evoring.peer import inventory
from evoring.peer.island_replication.manifest import Head
from evoring.peer.orders import Answer, Spooled
from evoring.peer.ports import DiskDamaged
from evoring.peer.search.tallies import with_outcomes
from evoring.peer.search.unsaved import count_of, counting
from evoring.peer.storage import meta, schema
from evoring.peer.storage.errors import translate
from evoring.peer.storage.salvage import salvage
from evoring.peer.termination import progress
from evoring.results.seal.merge import Merge
from evoring.results.seal.progress import progress_of
from evoring.results.seal.seal import Seal
from evoring.results.seal.spools import answers_in, held_records, unsaved_in

T = TypeVar("T")

OPEN_AT_ONCE = 4  # the database of a killed peer is read from a temporary copy


class Folders:
    def __init__(self, run: Run, folders: Sequence[Path], is_strict: bool = False) -> None:
        """If it `is_strict`, it checks each database whole, and raises the errors of a failing disk, which may pass.

        Otherwise it notes those errors, and goes on without that folder.
        """
        self.notes: list[str] = []
        self.errors: list[str] = []
        self.merge = Merge(run)
        self._run, self.folders, self._is_strict = run, folders, is_strict
        self._refs: dict[Path, set[bytes]] = {}  # by database
        self._open: dict[Path, tuple[ExitStack, sqlite3.Connection]] = {}
        self._damaged: set[Path] = set()
        self._lacks_a_spool = False
        self._spooled_rows: dict[str, bytes] = {}  # segments, by name
        with ExitStack() as unless_it_works:
            unless_it_works.push(self)
            self.seal = self._seal(run, folders)
            unless_it_works.pop_all()

    def _seal(self, run: Run, folders: Sequence[Path]) -> Seal:
        tables = [table for database in databases_in(run, folders) for table in self._reading(database, self._add)]
        self._spooled: dict[bytes, Record] = {}
        of_owner: dict[int | None, list[Path]] = defaultdict(list)
        for folder in folders:
            with self._reading_spool(folder):
                of_owner[read_id(folder)].append(folder)
                self._spooled |= {record.ref: record for record in held_records([folder])}
        for record in self._spooled.values():
            self.merge.add_doubted(record)
        heads, versions, self._abandoned = [], self.merge.versions(), self.merge.abandoned()
        taken = {(owner, job) for owner, manifest in versions for job in manifest.head.answered}
        for owner, manifest in versions:
            unsaved, spooled_in = self._made_since(head := manifest.head, of_owner[owner])
            self.merge.add_unsaved(unsaved)
            self._spooled |= {each.outcome.ref: each.outcome for each in unsaved if isinstance(each.outcome, Record)}
            answers = self._untaken(owner, of_owner[owner], taken)
            self.merge.add_answers(owner, answers)
            self._spooled |= {record.ref: record for each in answers for record in each.parents}
            paid = [Spooled(0, each.job, b"", 0.0, cost=each.cost) for each in answers]
            heads.append((owner, with_outcomes(counting(head, unsaved), paid)))
            if unsaved:
                with self._reading_spool(spooled_in):
                    self._spooled_rows |= lacking_rows(spooled_in / HISTORY, owner, count_of(head), unsaved)
        made = progress_of(self.merge.config, tables, heads, run.problem.sign)
        seal = replace(self.merge.seal(), progress=made, history=catalogue(self.history()).sizes)
        if seal.read < (peers := len(seal.members)):
            self.notes.append(f"the disks of {seal.read} of {peers} peers were read; what only others hold is missing")
            for folder in map(Path, self._abandoned):
                why = "since that id had moved to another"
                self.notes.append(f"{folder} does not count as peer {id_in(folder)}'s disk, {why}")
        return replace(seal, may_lack_leaders=True) if self._lacks_a_spool else seal

    def _made_since(self, head: Head, folders: list[Path]) -> tuple[list[Spooled], Path]:
        """The evaluations that came after a version, and the folder that has them. One may be a copy of another."""
        found = [(list[Spooled](), Path())]
        for folder in folders:
            with self._reading_spool(folder):
                found.append((unsaved_in(folder, head), folder))
        return max(found, key=lambda each: len(each[0]))

    def _untaken(self, owner: int, folders: list[Path], taken: set[tuple[int, int]]) -> list[Answer]:
        """The breeders' answers that no state has, each once."""
        found: dict[int, Answer] = {}
        for folder in (each for each in folders if str(each) not in self._abandoned):
            with self._reading_spool(folder):
                found |= {each.job: each for each in answers_in(folder) if (owner, each.job) not in taken}
        taken.update((owner, job) for job in found)
        return list(found.values())

    @contextmanager
    def _reading_spool(self, folder: Path) -> Iterator[None]:
        try:
            yield
        except (OSError, Unsure) as error:
            if self._is_strict:
                raise
            self._lacks_a_spool |= folder / DATABASE in self._refs  # any other disk counts as unread already
            self.notes.append(note := cannot_read(folder, error) if isinstance(error, OSError) else str(error))
            self.errors.append(note)

    def records(self, refs: Iterable[bytes]) -> Iterator[Record]:
        wanted = set(refs)
        yield from (self._spooled[ref] for ref in wanted & self._spooled.keys())
        wanted -= self._spooled.keys()

        def read(database: Path, connection: sqlite3.Connection) -> Iterator[Record]:
            for record in inventory.read_records(connection, sorted(wanted & self._refs[database])):
                wanted.remove(record.ref)
                yield record

        for database in sorted(self._refs, key=lambda each: each not in self._open):
            if not wanted.isdisjoint(self._refs[database]):
                yield from self._reading(database, read)

    def history(self) -> list[Store]:
        rows = self._spooled_rows
        spools = Store("the spools", lambda: {name: size_of(name, rows[name]) for name in rows}, rows.__getitem__)
        disks = [history_in(each, each / DATABASE in self._refs, self._is_strict, self.errors) for each in self.folders]
        return disks + [spools] * bool(rows)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        while self._open:
            self._open.popitem()[1][0].close()

    def _add(self, database: Path, connection: sqlite3.Connection) -> Iterator[progress.ProgressSnapshot]:
        if self._is_strict:
            schema.verify(connection)
        disk = inventory.take(connection, read_id(database.parent))
        table = meta.get(connection, progress.KEY, progress.ProgressSnapshot)
        self._refs[database] = {each.ref for each in disk.held}
        self.merge.acknowledged.update(inventory.acknowledged(connection))
        disk = replace(disk, has_read_undeclared=has_read_undeclared(self._run, database.parent))
        self.merge.add(str(database.parent), replace(disk, is_sound=database not in self._damaged))
        yield from filter(None, [table])

    def _reading(self, database: Path, read: Callable[[Path, sqlite3.Connection], Iterator[T]]) -> Iterator[T]:
        """If `read` meets damage, it is called again on a database of the rows that are intact."""
        try:
            try:
                yield from read(database, self._connection(database))
            except (sqlite3.Error, UnicodeDecodeError) as error:
                if isinstance(error, sqlite3.Error) and not isinstance(translate(error), DiskDamaged):
                    raise
                self._note_damage(database)
                self.__exit__()
                yield from read(database, self._connection(database))
        except (OSError, sqlite3.Error) as error:
            if self._is_strict:
                self.__exit__()
                raise
            self.notes.append(note := f"{database} cannot be read: {error}")
            self.errors.append(note)

    def _connection(self, database: Path) -> sqlite3.Connection:
        if database not in self._open:
            if len(self._open) == OPEN_AT_ONCE:
                self._open.pop(next(iter(self._open)))[0].close()
            with ExitStack() as held:
                connection: sqlite3.Connection = (view := held.enter_context(untouched(database, self._run)))
                if view.is_rescued:
                    self._note_damage(database)
                elif database in self._damaged:
                    salvage(view, connection := held.enter_context(closing(sqlite3.connect(""))))
                self._open[database] = held.pop_all(), connection
        return self._open[database][1]

    def _note_damage(self, database: Path) -> None:
        if database not in self._damaged:
            self._damaged.add(database)
            self.notes.append(f"{database} is damaged; only its intact entries were read")


def databases_in(run: Run, folders: Sequence[Path]) -> list[Path]:
    for folder in folders:
        if any(not label.name.endswith(run.run_id) for label in folder.glob("evoring-v*.run-*")):
            raise InvalidInput(f"the data folder {folder} belongs to another run")
    if databases := [folder / DATABASE for folder in folders if (folder / DATABASE).is_file()]:
        return databases
    raise InvalidInput(f"there is no {DATABASE} in {', '.join(map(str, folders[:3]))}")


def history_in(folder: Path, had_a_database: bool, is_strict: bool, errors: list[str]) -> Store:
    """Readers note a store that is Unsure, and go on without it. One that `is_strict` raises OSError instead."""

    def call(reader: Callable[..., T], *arguments: str) -> T:
        try:
            if found := reader(folder / HISTORY, *arguments):
                return found
            if had_a_database:  # an absence counts only while the disk is in place
                (folder / HISTORY if (folder / HISTORY).is_symlink() else folder / DATABASE).stat()
            return reader(folder / HISTORY, *arguments)
        except OSError as error:
            if is_strict:
                raise
            errors.append(f"cannot read {folder / HISTORY}: {error.strerror}")
            raise Unsure(errors[-1]) from None

    def read(name: str) -> bytes:
        if (content := call(find, name).get(name)) is None:
            raise NotFound(f"{folder} does not have {name}")
        return content

    return Store(str(folder), functools.partial(call, sizes), read)
