"""One part of an old run, as the importer reads it: a seal's results in an order that is the same at every start."""

import asyncio
import functools
import hashlib
import math
import sqlite3
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol, TypeVar

from evoring.host.bundles.shelf import VOLUME, Shelf
from evoring.host.folder import DATABASE
from evoring.model.candidate import ID_BYTES
from evoring.model.elites import repeat_of
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.record import Record
from evoring.model.search import Fork
from evoring.peer.consensus.owed import Earlier, Imports
from evoring.peer.island_replication.manifest import Stamp, Trace
from evoring.peer.membership import peerset
from evoring.peer.storage.archive import Retention
from evoring.results.seal.merge import Merge
from evoring.results.seal.seal import PaidChild, Seal, Sealed
from evoring.results.seal.together import Together
from evoring.system.bundles.format import BUNDLES

T = TypeVar("T")

PROBES = 3
PARTS_OF_A_BACKUP = 8
MAY_PASS = (OSError, sqlite3.Error, InvalidInput, Unsure)  # the source may be on a file server that is away


class StillWritten(Unsure):
    """An old peer's breeders finish their calls after it has gone, and the answers are paid for."""


class Item(NamedTuple):
    refs: tuple[bytes, ...]  # of each evaluation of one id, the best first
    homes: tuple[tuple[int, int], ...] = ()  # each old peer that had it as a member, and on which island
    archived: bool = False
    is_only_a_member: bool = False
    is_outdone: bool = False  # an elite whose id names a better result, so that it is due as a repeat

    @property
    def id(self) -> bytes:
        return self.refs[0][:ID_BYTES]


class Part:
    def __init__(
        self, source: Sealed, fork: Fork, id: int, merge: Merge | None = None, gathered: Sealed | None = None
    ) -> None:
        """With the `merge` that made it, the seal is of one peer's folders, and the part is all that it lists.

        Otherwise it is of a backup, and nothing else has a copy of a result. A later backup may replace that one during
        the import, so its parts go by the ids alone, and an entry that both have is in the same part of both.
        """
        self.archive_bytes = source.seal.archive_bytes() / (merge.share_of_keys() if merge else 1)
        self._own, self._held = source, merge.held if merge else {}
        if gathered:
            self.archive_bytes = max(self.archive_bytes, gathered.seal.archive_bytes())
            source = Together(source, gathered)
        self.source, self.seal, self.id = source, source.seal, id
        self.has_copies = merge is not None
        self._fork = fork
        self._starts: Mapping[int, Trace] = merge.latest if merge else {}
        self._stamps: Sequence[Stamp] = merge.own_stamps() if merge else ()
        # A parent that is only kept for a child may have the score of an earlier run, so it is never an item.
        self._parents = {ref[:ID_BYTES]: ref for ref in (*self._held, *self.seal.results)}
        self.items = _items(self.seal, id)
        self.files = sorted(self.seal.history)
        self._members: Iterable[int] = self.seal.members or [id]
        if not merge:
            places = {member: place for place, member in enumerate(sorted(self.seal.members))}
            self.items = [
                each._replace(homes=tuple((places.get(owner, owner), island) for owner, island in each.homes))
                for each in self.items
                if zlib.crc32(each.id) % PARTS_OF_A_BACKUP == id
            ]
            self.files = [name for name in self.files if zlib.crc32(name.encode()) % PARTS_OF_A_BACKUP == id]
            self._members = range(PARTS_OF_A_BACKUP)

    @property
    def digest(self) -> bytes:
        return hashlib.blake2b(b"".join(item.id for item in self.items), digest_size=4).digest()

    def paid_children(self) -> list[PaidChild]:
        """Each is in one part. Another peer's copy may be old, so it counts only if the owner is left out."""
        owners = {self.id, *self._fork.without}
        found = {
            child.id: child
            for each in self.seal.islands
            for child in each.paid
            if (each.owner in owners if self.has_copies else zlib.crc32(child.id) % PARTS_OF_A_BACKUP == self.id)
        }
        return [child for id, child in found.items() if id not in self._parents]  # or else it has been evaluated

    def facts(self) -> Imports:
        """What its seal says of the whole old run."""
        members = self.seal.epoch, peerset.pack(peerset.of(self._members))
        return Imports(
            members,
            recovered=(self.seal.recoveries, *members) if self.seal.recoveries else Imports().recovered,
            starts=tuple(sorted(self._starts.items())),
            largest=len(self.items),
            earlier=Earlier.HALF if self.seal.is_half_imported else Earlier.WHOLE,
        )

    def require_the_kind_in(self, known: Imports) -> None:
        """Raises InvalidInput if the ring has begun on the other kind of part. Only folders leave traces of starts.

        No peer is the first to read a backup, since another might be the first to read a folder just then.
        """
        has_folders = known.starts or known.folders or known.is_settled
        has_a_backup = not has_folders and peerset.unpack(known.members[1]) == peerset.of(range(PARTS_OF_A_BACKUP))
        may_be_its_own = not (known.read or self._starts) and known.members == self.facts().members
        if self.has_copies and has_a_backup and not may_be_its_own:
            raise InvalidInput("this run imports a backup, and nothing else can stand for that")
        if not (self.has_copies or has_a_backup or (self._fork.imports_a_backup and not has_folders)):
            raise InvalidInput(
                "this run imports the old peers' folders. To import a backup instead, write a new run file with "
                "`evoring fork --from`, and launch every machine with it"
            )

    def folders(self, known: Imports) -> tuple[tuple[int, int], ...]:
        """The folders that this part stands for.

        They are its own, and the last known folder of its id if it has taken over from that.
        """
        starts = [Trace(*start) for id, start in known.starts if id == self.id]
        names = {start.folder for start in starts if any(stamp.stands_for(start) for stamp in self._stamps)}
        return tuple((self.id, name) for name in sorted(names.union(stamp.folder for stamp in self._stamps)))

    def read(self, item: Item) -> Record | None:
        """None if it is damaged, and other parts may have it. Raises InvalidInput if none can.

        An evaluation with a violation never stands for an entry, whatever its score.
        """
        is_entry = any(self.seal.results[ref].retention for ref in item.refs)
        found = (each for ref in item.refs for each in self.source.records([ref]) if not (is_entry and each.violation))
        if (record := next(found, None)) is None and not self.has_copies:
            raise InvalidInput("; ".join(self.source.notes))
        return repeat_of(record, self.seal.sign) if record and item.is_outdone else record

    def require_the_volumes(self, missed: Iterable[Record]) -> None:
        """Raises what MAY_PASS if the weights of these records may only be away.

        A volume may have no mark. But a disk has had the weights of each entry that it holds.
        """
        shelves = [Shelf(disk / BUNDLES) for disk in self._own.folders if self.has_copies]
        for shelf in shelves:
            shelf.folder.with_name(DATABASE).stat()
            if shelf.lacks_its_volume():
                mark = shelf.folder.with_suffix(VOLUME)
                raise Unsure(f"the volume of {shelf.folder} is not mounted; if it is gone for good, delete {mark}")
        if not any(shelf.holds_any() for shelf in shelves) and any(map(self._is_held_as_an_entry, missed)):
            raise Unsure(f"{shelves[0].folder} holds none of its peer's weights")

    def _is_held_as_an_entry(self, record: Record) -> bool:
        """Not if a worse result has taken its place, since its own peer had already missed its weights."""
        held = {ref: each.fitness for ref, each in self._held.items() if each.retention and ref.startswith(record.id)}
        return record.ref in held and all((each - record.fitness) * self.seal.sign >= 0 for each in held.values())

    def is_doubted(self, record: Record) -> bool:
        return record.ref in self.seal.results and self.seal.results[record.ref].is_doubted

    def is_listable(self, record: Record) -> bool:
        return record.ref not in self.seal.results or self.seal.results[record.ref].is_listable

    def is_above_every_leader(self, record: Record) -> bool:
        """Islands take a record before its repeat, and only its finder drops it if that fails."""
        return not record.violation and record.fitness * self.seal.sign > self._best_listed

    @functools.cached_property
    def _best_listed(self) -> float:
        """Infinite without an index, since better results may then be listed in other folders."""
        indexed = max((each.score for each in self.seal.board.leaders), default=math.inf)
        return max([indexed, *map(self.seal.score, self.seal.entries())])

    def is_dropped(self, record: Record) -> bool:
        if (least := self._fork.drop_below) is not None and record.fitness * self._fork.sign < least:
            return True
        origin = record.open().origin
        return origin is not None and (origin.peer in self._fork.drop_peers or origin.code in self._fork.drop_code)

    def with_parents(self, record: Record) -> tuple[Record, ...]:
        """The record, followed by those of its parents that this part still has."""
        refs = [self._parents[id] for id in record.open().parents if id in self._parents]
        return record, *(parent for ref in refs for parent in self.source.records([ref]))

    def parents_of(self, child: PaidChild) -> list[Record]:
        """Those that this part has, unless they are dropped."""
        found = (each for ref in child.parents if ref in self.seal.results for each in self.source.records([ref]))
        return [each for each in found if not self.is_dropped(each)]

    def probes(self, snapshot: str) -> list[tuple[Record, ...]]:
        """A few results that should come out the same under that snapshot, so with all their parents if possible."""
        complete: list[tuple[Record, ...]] = []
        any_one = complete[:]
        for record in filter(None, map(self.read, self.items)):
            if record.snapshot == snapshot and not (
                self.is_dropped(record) or self.is_doubted(record) or record.is_repeat
            ):
                any_one = [probe := self.with_parents(record)]
                complete += [probe] * (len(probe) > len(record.open().parents))
            if len(complete) == PROBES:
                break
        return complete or any_one


class Source(Protocol):
    """The parts that one process can read. The simulator has its own.

    Only `call` is used on the event loop. The rest may raise what MAY_PASS.
    """

    where: str

    def call(self, work: Callable[[], T]) -> asyncio.Future[T]:
        """Work runs in the order of the calls, whether or not the future is awaited."""

    def look(self) -> tuple[dict[int, str], list[int]]:
        """Where each part is, by its id, and which of them are this peer's own."""

    def open(self, id: int) -> AbstractContextManager[Part]: ...


def _items(seal: Seal, first: int) -> list[Item]:
    """That peer's islands come first, and its copies of others' last, when their own parts have brought most of them.

    Each part begins the entries at another place, so that their holders seldom import one at the same moment.
    """
    refs: dict[bytes, list[bytes]] = {}
    standing = {
        ref: (each.is_listable and not each.is_doubted, seal.score(ref), each.traits)
        for ref, each in seal.results.items()
    }
    for ref in sorted(sorted(seal.results), key=standing.__getitem__, reverse=True):
        refs.setdefault(ref[:ID_BYTES], []).append(ref)
    for of_one_id in refs.values():  # as `order_of` does, since a ref has the checksum after the id
        of_one_id.sort(key=lambda ref: (standing[ref], ref), reverse=True)
    homes: dict[bytes, dict[int, int]] = {}
    for islands in seal.islands:
        for island, members in enumerate(islands.members):
            for ref in members:
                homes.setdefault(ref[:ID_BYTES], {})[islands.owner] = island
    bests = {ref for islands in seal.islands for ref in islands.lineage_bests}

    def item(id: bytes) -> Item:
        retention = max(seal.results[ref].retention or 0 for ref in refs[id])
        is_only_a_member = id in homes and not retention and bests.isdisjoint(refs[id])
        return Item(tuple(refs[id]), tuple(homes.get(id, {}).items()), retention > Retention.LEADER, is_only_a_member)

    def turn(each: Item) -> tuple[int, bytes]:
        if first in dict(each.homes):
            return 0, b""
        return 1 + each.is_only_a_member, hashlib.blake2b(each.id + first.to_bytes(4), digest_size=4).digest()

    elites = (ref for ref in seal.elites()[1].values() if ref)
    outdone = [Item((ref,), is_outdone=True) for ref in elites if standing[ref] < standing[refs[ref[:ID_BYTES]][0]]]
    listed = (ref for ref, each in seal.results.items() if each.is_listable or each.retention or each.is_doubted)
    due = {*homes, *(ref[:ID_BYTES] for ref in listed)}  # any other is only the parent of a paid child
    return sorted([*(item(id) for id in refs if id in due), *outdone], key=turn)
