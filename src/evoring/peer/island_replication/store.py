"""The island states on this disk: this peer's own, and copies of others'.

A manifest is stored in one transaction with the last candidates that it lacked, and only then are the manifests that
it covers deleted, with the candidates that nothing refers to. So an incomplete copy never replaces a complete one.
Forks stay side by side. Callers change one owner's state one at a time.
"""

import asyncio
import functools
import sqlite3
from collections.abc import Container, Sequence
from typing import NamedTuple

from evoring.model.record import Record
from evoring.peer.archive.store import SCRUB_AFTER_S, SCRUB_BATCH, SCRUB_EVERY_S, SCRUB_PAUSE_S
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Head, Manifest, Session
from evoring.peer.replication.records import as_blob
from evoring.peer.replication.transfer import Blob, Wanted
from evoring.peer.storage import blobs, meta
from evoring.peer.storage.store import until_readable


class Plan(NamedTuple):
    owner: int
    new: Manifest | None
    kept: list[Manifest]
    lacking: set[bytes]
    unwanted: set[bytes]
    damage_seen: int  # when the plan was made


class SavedStateStore:
    def __init__(self, ctx: Context) -> None:
        self.manifests: dict[int, dict[int, Manifest]] = {}  # by owner and session
        self._ctx = ctx
        self._refs: dict[int, set[bytes]] = {}
        self._without_extras: set[int] = set()  # owners with one manifest, and exactly its candidates
        self._damaged: dict[int, set[bytes]] = {}  # by owner: rows that are to be deleted, unless they come again
        self._damage_seen = 0

    async def load(self) -> None:
        self.manifests, self._refs = await self._ctx.store.read(read_everything) or ({}, {})

    def of(self, owner: int) -> list[Manifest]:
        return list(self.manifests.get(owner, {}).values())

    def unfinished(self) -> list[int]:
        """Owners with candidates but no manifest: a first copy that was cut short."""
        return [owner for owner in self._refs if owner not in self.manifests]

    def lacking(self, owner: int, refs: set[bytes]) -> set[bytes]:
        return refs - self._refs.get(owner, set())

    async def read(self, owner: int, refs: Sequence[bytes], room_bytes: float = float("inf")) -> list[Record]:
        """Those that are intact, until `room_bytes` is used. The damaged are forgotten, to be fetched again."""

        def work(connection: sqlite3.Connection) -> tuple[list[Record], list[bytes]]:
            records, damaged, room = [], [], room_bytes
            for ref in refs:
                if room <= 0:
                    break
                if record := blobs.get(connection, owner, ref):
                    records.append(record)
                    room -= len(record.body)
                else:
                    damaged.append(ref)
            return records, damaged

        held = self._refs.get(owner, set()).intersection(refs)  # the read may miss any that are written meanwhile
        records, unread = (await self._ctx.store.read(work) if refs else None) or ([], [])
        if damaged := self._refs.get(owner, set()).intersection(held, unread):
            self._refs[owner] -= damaged
            self._damaged.setdefault(owner, set()).update(damaged)
            self._without_extras.discard(owner)
            self._damage_seen += 1
        return records

    async def read_blobs(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        return [as_blob(record.ref, record) for record in await self.read(wanted.key, wanted.names, room_bytes)]

    async def scrub(self) -> None:
        """Reads the copies of others' states. What is damaged then comes again with the owner's next change."""
        await asyncio.sleep(SCRUB_AFTER_S)
        while True:
            for owner in sorted(self._refs.keys() - {self._ctx.me}):
                refs = sorted(self._refs.get(owner, ()))
                for start in range(0, len(refs), SCRUB_BATCH):
                    await until_readable(functools.partial(self.read, owner, refs[start : start + SCRUB_BATCH]))
                    await asyncio.sleep(SCRUB_PAUSE_S)
            await asyncio.sleep(SCRUB_EVERY_S)

    async def stage(self, owner: int, records: Sequence[Record]) -> bool:
        """Store candidates ahead of their manifest."""

        def work(connection: sqlite3.Connection) -> bool:
            blobs.put(connection, owner, records)
            return True

        if not await self._ctx.store.write(work):
            return False
        self._refs.setdefault(owner, set()).update(record.ref for record in records)
        self._without_extras.discard(owner)
        return True

    def plan(self, owner: int, manifest: Manifest) -> Plan:
        """What it takes to store a manifest, in place of those that it covers."""
        held = self.of(owner)
        kept = [other for other in held if not manifest.dominates(other.version)]
        if owner in self._without_extras and not kept:
            changes = manifest.changes_since(held[0])
            return Plan(owner, manifest, [], changes.gained, changes.lost, self._damage_seen)
        return self._plan_in_full(owner, manifest, kept)

    async def discard(self, owner: int, versions: Container[Session]) -> bool:
        kept = [manifest for manifest in self.of(owner) if manifest.version not in versions]
        return await self.save(self._plan_in_full(owner, None, kept), (), commit_delay_s=1.0)

    def _plan_in_full(self, owner: int, new: Manifest | None, kept: list[Manifest]) -> Plan:
        here, needed = self._refs.get(owner, set()), new.refs() if new else set()
        unwanted = here.union(self._damaged.get(owner, ())).difference(needed, *(each.refs() for each in kept))
        return Plan(owner, new, kept, needed - here, unwanted, self._damage_seen)

    async def save(self, plan: Plan, records: Sequence[Record], commit_delay_s: float = 0.0) -> bool:
        owner, new, kept, lacking, unwanted, _ = plan
        before = self.manifests.get(owner, {})
        after = {manifest.version.session: manifest for manifest in ([*kept, new] if new else kept)}
        records = [record for record in records if record.ref in lacking]

        def work(connection: sqlite3.Connection) -> bool:
            blobs.delete(connection, owner, unwanted)  # first, so that the new ones take over their pages
            blobs.put(connection, owner, records)
            for session in before.keys() - after.keys():
                meta.delete(connection, f"head/{owner}/{session}")
                meta.delete(connection, f"slots/{owner}/{session}")
            if new is not None:
                session = new.version.session
                meta.put(connection, f"head/{owner}/{session}", new.head)
                if session not in before or before[session].slots != new.slots:
                    meta.put(connection, f"slots/{owner}/{session}", new.slots)
            return True

        if not await self._ctx.store.write(work, commit_delay_s):
            return False
        refs = self._refs.setdefault(owner, set())
        refs -= unwanted
        refs.update(record.ref for record in records)
        if damaged := self._damaged.pop(owner, set()) - unwanted - refs:
            self._damaged[owner] = damaged
        self.manifests[owner] = after
        if new and not kept and lacking <= refs and plan.damage_seen == self._damage_seen:
            self._without_extras.add(owner)
        else:
            self._without_extras.discard(owner)
        if not after:
            del self.manifests[owner], self._refs[owner]
        return True


def read_everything(connection: sqlite3.Connection) -> tuple[dict[int, dict[int, Manifest]], dict[int, set[bytes]]]:
    manifests: dict[int, dict[int, Manifest]] = {}
    all_slots = meta.items(connection, "slots/", bytes)
    for key, head in meta.items(connection, "head/", Head).items():
        if (slots := all_slots.get(key.replace("head/", "slots/"))) is not None:  # or a rebuild could not save them
            _, owner, session = key.split("/")
            manifests.setdefault(int(owner), {})[int(session)] = Manifest(head, slots)
    return manifests, blobs.inventory(connection)
