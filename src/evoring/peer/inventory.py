"""What one disk holds, by name and without the weights. A seal is the merge of many disks' inventories.

An inventory is a function of the database alone, so a running peer and a stopped peer's folder give the same one.
Results are named by their refs. A ref names the content, so any disk that lists one can supply the record.
"""

import asyncio
import math
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain
from typing import NamedTuple

import msgspec

from evoring.model import elites
from evoring.model.candidate import ID_BYTES
from evoring.model.errors import Unsure
from evoring.model.generations import best_of
from evoring.model.record import Record
from evoring.peer import healing
from evoring.peer.archive import best_copy, catalogue
from evoring.peer.consensus import stored
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Manifest
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.island_replication.store import read_everything
from evoring.peer.membership.config import Config
from evoring.peer.ports import DiskError
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.search.state import State
from evoring.peer.storage import archive, blobs, leaders, meta
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import now, within

BATCH_BYTES = 4_000_000
COMMIT_S = 2.0
READ_S = 10.0  # a backup that has asked for nothing in so long has ended


class Held(NamedTuple):
    ref: bytes
    fitness: float
    size_bytes: int
    retention: Retention | None  # None if it is no entry of this disk's archive
    traits: bytes = b""  # packed; only of entries and of the results in an outbox


class Inventory(Message, frozen=True):
    peer: int | None = None  # None if the folder does not say
    run_state: RunState = RunState()
    config: Config | None = None
    index: leaders.Part = (leaders.Coverage(), [])
    held: Sequence[Held] = ()
    states: Sequence[tuple[int, Manifest]] = ()  # each version of a peer's islands, with that peer
    is_sound: bool = True  # False if it is damaged or catching up, so that it may lack some of what it once held
    healed: healing.Healed = healing.Healed()
    unsaved: Sequence[leaders.Rank] = ()  # the outbox of a live peer that could not commit it first
    verdict: catalogue.Verdict = catalogue.Verdict()  # on which acknowledged entries are lost
    has_read_undeclared: bool = False  # from a file beside the database
    acknowledged: Sequence[int] = ()  # from a live peer: the keys that are fresh, or all that it knows
    doubted: Sequence[Held] = ()  # from a live peer: what its spool would give, if it were stopped now
    generation: Record | None = None  # the best of those in the states


def take(connection: sqlite3.Connection, peer: int | None) -> Inventory:
    """Raises sqlite3.DatabaseError if it meets damage."""
    entry_refs = archive.refs(connection)
    states = [(owner, each) for owner, versions in read_everything(connection)[0].items() for each in versions.values()]
    unsent = (blobs.get(connection, owner, ref) for owner, each in states for ref in each.unsent())
    traits = {record.ref: elites.pack(record.traits) for record in unsent if record}
    saved = connection.execute("SELECT ref, fitness, length(body) FROM blobs")
    rows: list[object] = [(*row, None, traits.get(row[0], b"")) for row in saved]
    if best := meta.get(connection, best_copy.KEY, Record):
        rows.append((best.ref, best.fitness, len(best.body), Retention.LEADER, elites.pack(best.traits)))
    for record, retention in archive.aside(connection) + archive.incoming(connection):
        rows.append((record.ref, record.fitness, record.size, retention, elites.pack(record.traits)))
    try:
        for id, *label, _ in archive.labels(connection):
            rows.append((entry_refs[id], *label))
        held = msgspec.convert(rows, list[Held], builtin_types=(bytes,))
    except (msgspec.ValidationError, KeyError):
        raise sqlite3.DatabaseError("a column has a value of another type") from None
    index, healed = leaders.read(connection), healing.read(connection)
    verdict = meta.get(connection, catalogue.VERDICT_KEY, catalogue.Verdict) or catalogue.Verdict()
    generation = best_of(
        *(blobs.get(connection, owner, ref) for owner, each in states if (ref := each.head.generation))
    )
    found = Inventory(peer, *stored.read(connection), index, held, states, healed=healed, verdict=verdict)
    return msgspec.structs.replace(found, generation=generation)


def acknowledged(connection: sqlite3.Connection) -> Iterator[int]:
    """The keys of all the ring's acknowledged entries. A ring may stop before it has given its verdict on them."""
    return (key for part in meta.items(connection, catalogue.PREFIX, list[int]).values() for key in part)


def read_records(connection: sqlite3.Connection, refs: Iterable[bytes]) -> Iterator[Record]:
    """Those that are here and intact."""
    owners = [owner for (owner,) in connection.execute("SELECT DISTINCT owner FROM blobs")]

    def copies(ref: bytes) -> Iterator[Record | None]:
        yield archive.get(connection, ref[:ID_BYTES])
        yield from (blobs.get(connection, owner, ref) for owner in owners)
        yield from archive.results_of(connection, ref[:ID_BYTES])
        best = meta.get(connection, best_copy.KEY, Record)
        yield best if best and best.ref == ref and best.is_intact() else None

    for ref in refs:
        if record := next((each for each in copies(ref) if each and each.ref == ref), None):
            yield record


class AskInventory(Request[bytes], frozen=True):
    """Answered with an encoded `Inventory`, which the asking peer passes on to its client as it is."""

    traffic = "archive"
    with_all_keys: bool = False


class AskRecords(Request[bytes], frozen=True):
    """Answered likewise, with a list of the first of these that fill a batch."""

    traffic = "archive"
    refs: list[bytes]


class AskCall(Request[bytes], frozen=True):
    """Answered likewise, with the files that `minimize` keeps beside this peer, by name."""

    traffic = "archive"


class WillRead(Request[None], frozen=True):
    """A backup is about to begin, so the receiver should not exit yet."""


Ask = AskInventory | AskRecords | AskCall


class Inventories:
    """Serves backups. A client may reach only some of the peers, so each also fetches for it from the others."""

    def __init__(
        self,
        ctx: Context,
        register: Register,
        state: State,
        replicator: Replicator,
        keys: Callable[[], catalogue.Catalogue],
    ) -> None:
        self._catalogue = keys
        self._ctx = ctx
        self._register = register
        self._state = state
        self._replicator = replicator
        ctx.rpc.serve(AskInventory, lambda request, _: self._answer(request))
        ctx.rpc.serve(AskRecords, lambda request, _: self._answer(request))
        ctx.rpc.serve(AskCall, lambda request, _: self._answer(request))
        ctx.rpc.serve(WillRead, self._on_will_read)
        self._asked_at = -math.inf

    def announce_a_read(self) -> None:
        self._ctx.rpc.tell(self._ctx.members.up, WillRead())

    def _on_will_read(self, request: WillRead, sender: int) -> None:
        self._asked_at = now()

    @property
    def is_being_read(self) -> bool:
        return now() < self._asked_at + READ_S

    async def ask(self, peer: int, request: Ask) -> bytes:
        ctx = self._ctx
        if peer == ctx.me:
            return await self._answer(request)
        if ctx.members.is_alive(peer) and (reply := await ctx.rpc.call(peer, request, transfer_timeout_s(BATCH_BYTES))):
            return reply
        raise Unsure(f"peer {peer} is down, is no member, or cannot read its disk")

    async def _answer(self, request: Ask) -> bytes:
        """The disk's thread encodes the answer too, so the peer's loop only passes bytes on."""
        me, is_sound, self._asked_at = self._ctx.me, self._register.caught_up, now()
        before = self._state.outbox.doubted()  # one that passes during the commit may not be in it
        unsaved = await self._commit() if isinstance(request, AskInventory) else []
        doubted = {record.ref: record for record in (*before, *self._state.outbox.doubted())}
        unstored = [doubted[ref] for ref in request.refs if ref in doubted] if isinstance(request, AskRecords) else []
        await self._sync_weights(unstored)
        known = self._catalogue()  # the disk may not have all of it yet
        verdict, keys = known.verdict, list(known.fresh)
        if isinstance(request, AskInventory) and request.with_all_keys:
            keys += known.published.within(catalogue.EVERYWHERE)

        def work(connection: sqlite3.Connection) -> bytes:
            if isinstance(request, AskInventory):
                inventory = msgspec.structs.replace(
                    take(connection, me), is_sound=is_sound, unsaved=unsaved, verdict=verdict
                )
                has_read = True
                with suppress(OSError):
                    has_read = self._ctx.has_read_undeclared()
                held = [Held(ref, each.fitness, each.size, None) for ref, each in doubted.items()]
                return msgspec.msgpack.encode(
                    msgspec.structs.replace(inventory, has_read_undeclared=has_read, acknowledged=keys, doubted=held)
                )
            if isinstance(request, AskCall):
                with suppress(OSError):
                    return msgspec.msgpack.encode(self._ctx.files_of_the_call())
                return b""
            batch, room_bytes = [], BATCH_BYTES
            others = read_records(connection, (ref for ref in request.refs if ref not in doubted))
            for record in chain(unstored, others):
                batch.append(record)
                if (room_bytes := room_bytes - len(record.body)) < 0:
                    break
            return msgspec.msgpack.encode(batch)

        if not (answer := await self._ctx.store.read(work)):
            raise Unsure(f"the disk of peer {me} has taken no write yet, or cannot be read")
        return answer

    async def _sync_weights(self, records: list[Record]) -> None:
        """No client can read a worker's draft."""
        for bundle in filter(None, (record.bundle for record in records)):
            with suppress(DiskError):
                await self._ctx.bundles.adopt(bundle)

    async def _commit(self) -> list[leaders.Rank]:
        """A result is counted up to a second before it is committed. Gives those that the disk may still lack."""
        outbox = self._state.outbox
        waiting = outbox.saved()
        if self._replicator.is_running and await within(COMMIT_S, asyncio.shield(self._replicator.commit())):
            return []
        return list(map(outbox.rank, waiting))
