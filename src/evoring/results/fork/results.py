"""The results in one old folder, in the order in which they are imported. It is the same at every start."""

import hashlib
import sqlite3
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from evoring.host.folder import DATABASE, id_in, run_in
from evoring.host.stopped import untouched
from evoring.model.candidate import ID_BYTES
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.model.search import Fork
from evoring.peer.archive import best_copy
from evoring.peer.archive.budget import charge
from evoring.peer.membership import peerset
from evoring.peer.membership.config import KEYS, Config
from evoring.peer.ports import DiskDamaged
from evoring.peer.quorum import stored
from evoring.peer.quorum.folder_versions import Version
from evoring.peer.saved.manifest import EMPTY_SLOT, Manifest
from evoring.peer.saved.store import read_everything
from evoring.peer.storage import archive, blobs, meta, schema
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.errors import translate
from evoring.peer.storage.salvage import salvage
from evoring.results.fork.folders import at_rest
from evoring.results.seal.folders import held_records

PROBES = 3


class Item(NamedTuple):
    id: bytes
    island: int | None = None
    archived: bool = False
    is_doubted: bool = False  # its check was cut short, so its score is never kept


class OldResults:
    """Its own islands come first, then the outboxes, the entries of the leaders and the archive, and the loose."""

    def __init__(self, connection: sqlite3.Connection, fork: Fork, me: int, copy_of: int | None = None) -> None:
        """With the islands of peers that have left. `copy_of` takes nothing but the copy of that peer's islands."""
        self._connection = connection
        self._fork = fork
        self.copy_of = copy_of
        run_state, config = stored.read(connection)
        config = config or Config.of_roster(fork.peers)
        members = config.everyone - peerset.unpack(run_state.retired)
        manifests, refs = read_everything(connection)
        self.is_damaged = me not in manifests
        self.members = config.epoch, peerset.pack(members)
        self.copies = sorted(owner for owner in manifests if owner != me and owner in members)
        self.versions = {owner: max(map(_version, held.values())) for owner, held in manifests.items()}
        self._blobs = {ref[:ID_BYTES]: (owner, ref) for owner in sorted(refs) for ref in sorted(refs[owner])}
        self._results: dict[bytes, tuple[int, bytes]] = {}  # a fork's other blobs may have scores of the run before
        items: dict[bytes, Item] = {}
        self._references: list[bytes] = []
        for owner in sorted(manifests, key=lambda owner: (owner != me, owner)) if copy_of is None else [copy_of]:
            is_taken = copy_of is not None or owner not in self.copies
            for _, manifest in sorted(manifests.get(owner, {}).items()):
                head = manifest.head
                self._references += [reference[0][:ID_BYTES] for reference in head.references]
                slots = [(slot, ref) for slot, ref in enumerate(manifest.members()) if ref != EMPTY_SLOT and is_taken]
                for slot, ref in slots:
                    items.setdefault(ref[:ID_BYTES], Item(ref[:ID_BYTES], slot // (head.population or fork.population)))
                for ref in (*(ref for _, ref in slots), *head.outbox, *(head.lineage_bests if is_taken else ())):
                    self._results.setdefault(ref[:ID_BYTES], (owner, ref))
        items |= {id: Item(id) for id in self._results if id not in items}

        def turn(label: archive.LabelRow) -> tuple[int, float, bytes]:
            """Each holder of an entry begins with its own segment, so the others mostly find it done."""
            here = list(config.by_id).index(me) if me in config.by_id else 0
            distance = (here - config.spans[config.span_of(label[0])]) % len(config.members) if config.members else 0
            return distance, -label[1] * fork.sign, label[0]

        labels = archive.labels(connection) if copy_of is None else []
        self.archive_bytes = _whole_archive_bytes(labels, config)
        for id, fitness, _, retention in sorted(labels, key=turn):
            if retention > Retention.LEADER or (fitness * fork.sign, id) >= run_state.floor.rank:
                items[id] = items.get(id, Item(id))._replace(archived=retention > Retention.LEADER)
        self.items = list(items.values())
        self._twins: list[OldResults] = []
        self._loose: dict[bytes, Record] = {}  # that are neither entries nor in an island state
        if copy_of is None and (best := meta.get(connection, best_copy.KEY, Record)) and best.is_intact():
            self.add_loose(best)

    @property
    def digest(self) -> bytes:
        return hashlib.blake2b(b"".join(item.id for item in self.items), digest_size=4).digest()

    def add_loose(self, record: Record, is_doubted: bool = False) -> None:
        if record.id not in self._loose and all(item.id != record.id for item in self.items):
            self.items.append(Item(record.id, is_doubted=is_doubted))
        self._loose.setdefault(record.id, record)

    def add_twin(self, twin: "OldResults") -> None:
        """Another folder of the same peer. Either may hold what the other lacks."""
        items = {item.id: item for item in self.items}
        for item in twin.items:
            mine = items.get(item.id, item)
            items[item.id] = mine._replace(archived=mine.archived or item.archived)
        self.items = list(items.values())
        self.members, self.copies = max(self.members, twin.members), sorted({*self.copies, *twin.copies})
        self.versions = dict(sorted([*self.versions.items(), *twin.versions.items()]))
        self.archive_bytes = max(self.archive_bytes, twin.archive_bytes)
        self.is_damaged |= twin.is_damaged
        self._twins.append(twin)

    def read(self, id: bytes) -> Record | None:
        """None if it is damaged. Of two evaluations, that in the archive."""
        found = (each._among(each._results, id) or each._loose.get(id) for each in (self, *self._twins))
        return next(filter(None, found), None)

    def is_dropped(self, record: Record) -> bool:
        origin = record.open().origin
        return origin is not None and (origin.peer in self._fork.drop_peers or origin.code in self._fork.drop_code)

    def with_parents(self, record: Record) -> tuple[Record, ...]:
        """Those that are still here."""
        return record, *filter(None, map(self._any, record.open().parents))

    def probes(self) -> list[tuple[Record, ...]]:
        """A few results that should come out the same if the fitness is unchanged, so with all their parents."""
        complete: list[tuple[Record, ...]] = []
        any_one = complete[:]
        ids = self._references + [each.id for each in self.items if not each.is_doubted]
        for record in filter(None, map(self._any, dict.fromkeys(ids))):
            if not self.is_dropped(record):
                any_one = [probe := self.with_parents(record)]
                complete += [probe] * (len(probe) > len(record.open().parents))
            if len(complete) == PROBES:
                break
        return complete or any_one

    def should_repeat(self, probe: tuple[Record, ...], found: Record | None) -> bool:
        """Whether a probe speaks for other folders: it is the old run's, has its parents, and has the same code."""
        result = probe[0].open()
        codes = {each.origin and each.origin.code for each in (result, found.open() if found else result)}
        return self.read(probe[0].id) is not None and len(probe) > len(result.parents) and len(codes) == 1

    def _any(self, id: bytes) -> Record | None:
        """Its score may not be this run's."""
        return self.read(id) or self._among(self._blobs, id)

    def _among(self, saved: dict[bytes, tuple[int, bytes]], id: bytes) -> Record | None:
        return archive.get(self._connection, id) or (blobs.get(self._connection, *saved[id]) if id in saved else None)


def _version(manifest: Manifest) -> Version:
    vector = manifest.head.stamp.vector
    sessions = vector.current, *vector.earlier
    started = max(vector.watermark.began, *(each.began for each in sessions))
    return Version(manifest.head.stamp.last_move, started, vector.evaluations)


def _whole_archive_bytes(labels: list[archive.LabelRow], config: Config) -> float:
    """Ids are hashes, so the segments that one folder holds are a fair sample."""
    keys = sum((end - first - 1) % KEYS + 1 for first, end in {config.span_of(label[0]) for label in labels})
    return sum(charge(size) for _, _, size, retention in labels if retention > Retention.LEADER) * KEYS / (keys or 1)


@contextmanager
def opened(folder: Path, fork: Fork, copy_of: int | None = None) -> Iterator[OldResults]:
    """What can be read of it, if it is damaged. Raises OSError, sqlite3.Error or InvalidInput."""
    with ExitStack() as held:
        held.enter_context(at_rest(folder))
        if run_in(folder) != fork.run_id or (me := id_in(folder)) is None:
            raise InvalidInput(f"{folder} is no folder of run {fork.run_id}")
        connection = held.enter_context(untouched(folder / DATABASE, fork))
        try:
            schema.verify(connection)
            results = OldResults(connection, fork, me, copy_of)
            results.is_damaged |= connection.is_rescued
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if isinstance(error, sqlite3.Error) and not isinstance(translate(error), DiskDamaged):
                raise  # the disk fails, which may pass
            salvage(connection, rescued := held.enter_context(closing(sqlite3.connect(""))))
            results = OldResults(rescued, fork, me, copy_of)
            results.is_damaged = True
        for record in held_records([folder]) if copy_of is None else ():
            results.add_loose(record, is_doubted=True)
        yield results
