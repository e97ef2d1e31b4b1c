"""The results in one old folder, in the order in which they are imported. It is the same at every start."""

import hashlib
import sqlite3
from collections.abc import Container, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from evoring.fork.folders import at_rest
from evoring.host.folder import DATABASE, id_in
from evoring.model.candidate import ID_BYTES
from evoring.model.record import Record
from evoring.model.search import Fork
from evoring.peer.membership.config import Config
from evoring.peer.quorum import stored
from evoring.peer.snapshots.manifest import EMPTY_SLOT
from evoring.peer.snapshots.store import read_everything
from evoring.peer.storage import archive, blobs, schema
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.salvage import salvage
from evoring.results.collect import untouched

PROBES = 3


class Item(NamedTuple):
    id: bytes
    island: int | None = None
    archived: bool = False


class OldResults:
    """Its own islands come first, then the outboxes, then the entries of the leaderboard and the archive."""

    def __init__(self, connection: sqlite3.Connection, fork: Fork, me: int, present: Container[object] | None) -> None:
        """The copy of another peer's islands is imported too, if that peer has left or is not among the `present`."""
        self._connection = connection
        self._fork = fork
        run_state, config = stored.read(connection, fork.peers)
        config = config or Config.of_roster(fork.peers)
        manifests, refs = read_everything(connection)
        self._blobs = {ref[:ID_BYTES]: (owner, ref) for owner in sorted(refs) for ref in sorted(refs[owner])}
        items: dict[bytes, Item] = {}
        others: list[bytes] = []
        self._references: list[bytes] = []
        for owner in sorted(manifests, key=lambda owner: (owner != me, owner)):
            is_taken = owner == me or config.is_former(owner) or (present is not None and owner not in present)
            for _, manifest in sorted(manifests[owner].items()):
                head = manifest.head
                others += [ref[:ID_BYTES] for ref in (*head.outbox, *(head.lineage_bests if is_taken else ()))]
                self._references += [reference[0][:ID_BYTES] for reference in head.references]
                for slot, ref in enumerate(manifest.members() if is_taken else ()):
                    if ref != EMPTY_SLOT:
                        id = ref[:ID_BYTES]
                        items.setdefault(id, Item(id, slot // (head.population or fork.population)))
        items |= {id: Item(id) for id in others if id not in items}

        def turn(label: archive.LabelRow) -> tuple[int, float, bytes]:
            """Each holder of an entry begins with its own segment, so the others mostly find it done."""
            here = list(config.by_id).index(me) if me in config.by_id else 0
            distance = (here - config.spans[config.span_of(label[0])]) % len(config.members) if config.members else 0
            return distance, -label[1] * fork.sign, label[0]

        for id, fitness, _, retention in sorted(archive.labels(connection), key=turn):
            if retention > Retention.LEADER or (fitness * fork.sign, id) >= run_state.floor.rank:
                items[id] = items.get(id, Item(id))._replace(archived=retention > Retention.LEADER)
        self.items = list(items.values())
        self.digest = hashlib.blake2b(b"".join(items), digest_size=4).digest()

    def read(self, id: bytes) -> Record | None:
        """None if it is damaged. Of two evaluations, that in the archive."""
        entry = archive.get(self._connection, id)
        return entry or (blobs.get(self._connection, *self._blobs[id]) if id in self._blobs else None)

    def is_dropped(self, record: Record) -> bool:
        origin = record.open().origin
        return origin is not None and (origin.peer in self._fork.drop_peers or origin.code in self._fork.drop_code)

    def with_parents(self, record: Record) -> tuple[Record, ...]:
        """Those that are still here."""
        return record, *filter(None, map(self.read, record.open().parents))

    def probes(self) -> list[tuple[Record, ...]]:
        """A few results that should come out the same if the fitness is unchanged, so with all their parents."""
        complete: list[tuple[Record, ...]] = []
        any_one = complete[:]
        for record in filter(None, map(self.read, dict.fromkeys(self._references + [each.id for each in self.items]))):
            if not self.is_dropped(record):
                any_one = [probe := self.with_parents(record)]
                complete += [probe] * (len(probe) > len(record.open().parents))
            if len(complete) == PROBES:
                break
        return complete or any_one


@contextmanager
def opened(folder: Path, fork: Fork, present: Container[object] | None) -> Iterator[OldResults]:
    """What can be read of it, if it is damaged. Raises OSError, sqlite3.Error or InvalidInput."""
    me = id_in(folder) or 0
    with ExitStack() as held:
        held.enter_context(at_rest(folder))
        connection = held.enter_context(untouched(folder / DATABASE))
        try:
            schema.verify(connection)
            results = OldResults(connection, fork, me, present)
        except sqlite3.OperationalError:  # the disk fails, which may pass
            raise
        except (sqlite3.DatabaseError, UnicodeDecodeError):
            salvage(connection, rescued := held.enter_context(closing(sqlite3.connect(""))))
            results = OldResults(rescued, fork, me, present)
        yield results
