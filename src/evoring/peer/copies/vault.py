"""The island states on this disk: this peer's own, and copies of others'.

A manifest is stored in one transaction with the last candidates that it lacked, and only then are the manifests that
it covers deleted, with the candidates that nothing refers to. So an incomplete copy never replaces a complete one.
Forks stay side by side. Callers change one owner's state one at a time.
"""

import sqlite3
from collections.abc import Iterable, Sequence

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.copies.manifest import Head, Life, Manifest
from evoring.peer.storage import blobs, meta


class Vault:
    def __init__(self, ctx: Context) -> None:
        self.manifests: dict[int, dict[int, Manifest]] = {}  # by owner and life
        self._ctx = ctx
        self._refs: dict[int, set[bytes]] = {}

    async def load(self) -> None:
        self.manifests, self._refs = await self._ctx.store.read(_read_everything) or ({}, {})

    def of(self, owner: int) -> list[Manifest]:
        return list(self.manifests.get(owner, {}).values())

    def lacking(self, owner: int, refs: set[bytes]) -> set[bytes]:
        return refs - self._refs.get(owner, set())

    async def read(self, owner: int, refs: Sequence[bytes], room_bytes: float = float("inf")) -> list[Record] | None:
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

        if (result := await self._ctx.store.read(work)) is None:
            return None
        self._refs.get(owner, set()).difference_update(result[1])
        return result[0]

    async def stage(self, owner: int, records: Sequence[Record]) -> bool:
        """Store candidates ahead of their manifest."""

        def work(connection: sqlite3.Connection) -> bool:
            blobs.put(connection, owner, records)
            return True

        if not await self._ctx.store.write(work):
            return False
        self._refs.setdefault(owner, set()).update(record.ref for record in records)
        return True

    async def save(self, owner: int, manifest: Manifest, records: Sequence[Record], patience_s: float = 0.0) -> bool:
        kept = [other for other in self.of(owner) if not manifest.covers(other.version)]
        return await self._replace(owner, kept, manifest, records, patience_s)

    async def discard(self, owner: int, versions: Iterable[Life]) -> bool:
        gone = set(versions)
        return await self._replace(owner, [each for each in self.of(owner) if each.version not in gone], None, (), 1.0)

    async def _replace(
        self, owner: int, kept: list[Manifest], new: Manifest | None, records: Sequence[Record], patience_s: float
    ) -> bool:
        before = self.manifests.get(owner, {})
        after = {manifest.version.life: manifest for manifest in ([*kept, new] if new else kept)}
        wanted = set[bytes]().union(*(manifest.refs() for manifest in after.values()))
        unwanted = self._refs.get(owner, set()) - wanted
        records = [record for record in records if record.ref in wanted]

        def work(connection: sqlite3.Connection) -> bool:
            blobs.delete(connection, owner, unwanted)  # first, so that the new ones take over their pages
            blobs.put(connection, owner, records)
            for life in before.keys() - after.keys():
                meta.delete(connection, f"head/{owner}/{life}")
                meta.delete(connection, f"slots/{owner}/{life}")
            if new is not None:
                life = new.version.life
                meta.put(connection, f"head/{owner}/{life}", new.head)
                if life not in before or before[life].slots != new.slots:
                    meta.put(connection, f"slots/{owner}/{life}", new.slots)
            return True

        if not await self._ctx.store.write(work, patience_s):
            return False
        refs = self._refs.setdefault(owner, set())
        refs -= unwanted
        refs.update(record.ref for record in records)
        self.manifests[owner] = after
        if not after:
            del self.manifests[owner], self._refs[owner]
        return True


def _read_everything(connection: sqlite3.Connection) -> tuple[dict[int, dict[int, Manifest]], dict[int, set[bytes]]]:
    manifests: dict[int, dict[int, Manifest]] = {}
    for key in meta.keys(connection, "head/"):
        head = meta.get(connection, key, Head)
        slots = meta.get(connection, key.replace("head/", "slots/"), list[bytes])
        if head is not None and slots is not None:
            _, owner, life = key.split("/")
            manifests.setdefault(int(owner), {})[int(life)] = Manifest(head, slots)
    return manifests, blobs.inventory(connection)
