"""Holds copies of other peers' island state (P2).

While a peer is down, its holders keep three copies alive among themselves. When it is up, a holder shows it every
version that is not from its present life and keeps that version until the peer has absorbed it, so a fork is never
lost unseen. After that a former stand-in keeps its copy as a cache for the next outage.

The state of a peer that has left the ring is adopted by each peer that holds it, and then discarded.
"""

import asyncio
import contextlib
import functools
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable, Container

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.copies.manifest import Life, Manifest, Snapshot
from evoring.peer.copies.sender import COPIES, Sender
from evoring.peer.copies.transfer import (
    PULL_BYTES,
    Delta,
    GetManifest,
    GetRecords,
    Holding,
    Stored,
    Whole,
    pull_records,
)
from evoring.peer.copies.vault import Vault
from evoring.peer.ring.placement import with_stand_ins
from evoring.peer.ring.rpc import transfer_timeout_s
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import now

LOOK_EVERY_S = 1.0
STALE_S = 5.0
UNFINISHED_S = 600.0
CACHED_OWNERS = 5
SYNC_PATIENCE_S = 0.3


class Holder:
    def __init__(self, ctx: Context, vault: Vault, sender: Sender, adopt: Callable[[Snapshot], None]) -> None:
        self._adopt = adopt
        self._adopted: set[tuple[int, Life]] = set()
        self._ctx = ctx
        self._vault = vault
        self._sender = sender
        self._changing: set[int] = set()  # owners
        self._tending: set[int] = set()
        self._updated: dict[int, float] = {}  # when each owner's copy last changed
        self._absorbed: dict[tuple[int, Life], int] = {}  # by which boot of the owner
        self._passed_on: dict[int, set[tuple[int, int, Life]]] = {}  # for each owner: holder, its boot, version
        self._refusing: set[int] = set()
        ctx.rpc.serve(Delta, self._on_delta)
        ctx.rpc.serve(Whole, lambda request, sender: self._store(request.owner, request.manifest, [], sender))
        ctx.rpc.serve(GetManifest, self._on_get_manifest)
        ctx.rpc.serve(GetRecords, self._on_get_records)

    @property
    def has_orphans(self) -> bool:
        """Their outboxes may hold results that belong on the leaderboard."""
        former = filter(self._ctx.config.is_former, self._vault.manifests)
        return any((owner, each.version) not in self._adopted for owner in former for each in self._vault.of(owner))

    def has_handed_over(self) -> bool:
        """Whether each copy here is also on enough peers that stay."""
        for owner in self._vault.manifests.keys() & self._ctx.config.by_id.keys() - {self._ctx.me}:
            enough = min(COPIES, (self._ctx.config.staying & ~(1 << owner)).bit_count())
            passed = Counter(version for _, _, version in self._passed_on.get(owner, ()))
            unabsorbed = (each.version for each in self._vault.of(owner) if (owner, each.version) not in self._absorbed)
            if any(passed[version] < enough for version in unabsorbed):
                return False
        return not self.has_orphans and not self._changing

    async def run(self) -> None:
        self._ctx.spawn(self._clear_unfinished())
        while True:
            await asyncio.sleep(self._ctx.beat_in(LOOK_EVERY_S))
            for owner, manifests in self._vault.manifests.items():
                is_live_copy = len(manifests) == 1 and now() - self._updated.get(owner, -STALE_S) < STALE_S
                is_live_copy &= owner in self._ctx.config.by_id and self._ctx.members.stays(self._ctx.me)
                if owner != self._ctx.me and owner not in self._tending and not is_live_copy:
                    self._tending.add(owner)
                    self._ctx.spawn(self._tend(owner))

    async def _clear_unfinished(self) -> None:
        while True:
            suspects = set(self._vault.unfinished())
            await asyncio.sleep(self._ctx.beat_in(UNFINISHED_S))
            for owner in self._vault.unfinished():
                if owner in suspects and owner != self._ctx.me:
                    await self._discard(owner, ())

    async def _discard(self, owner: int, versions: Container[Life]) -> None:
        if owner not in self._changing:
            self._changing.add(owner)
            await self._vault.discard(owner, versions)
            self._changing.discard(owner)

    async def _tend(self, owner: int) -> None:
        members = self._ctx.members
        if members.config.is_former(owner):
            await self._take_over(owner)
        elif members.is_alive(owner) and members.stays(self._ctx.me):
            self._passed_on.pop(owner, None)
            await self._show(owner)
        elif owner in members.config.by_id:
            await self._pass_on(owner)
        self._tending.discard(owner)

    async def _take_over(self, owner: int) -> None:
        if self._sender.is_running:
            with contextlib.suppress(Unreadable):
                for manifest in self._vault.of(owner):
                    if (owner, manifest.version) not in self._adopted:
                        records = await self._vault.read(owner, sorted(manifest.refs()))
                        self._adopt(Snapshot(manifest, {record.ref: record for record in records}))
                        self._adopted.add((owner, manifest.version))
                        self._sender.changed()
                        self._ctx.log("adopted", peer=owner, candidates=len(records))
                await self._sender.until(lambda: not self._sender.has_unsaved_results)
                await self._discard(owner, [version for of, version in self._adopted if of == owner])
                held = {(owner, each.version) for each in self._vault.of(owner)}
                self._adopted = {key for key in self._adopted if key[0] != owner or key in held}

    async def _pass_on(self, owner: int) -> None:
        members = self._ctx.members
        holders = with_stand_ins(members.successors(owner), COPIES, self._refusing)
        passed = self._passed_on.setdefault(owner, set())
        for peer, manifest in itertools.product(holders, self._vault.of(owner)):
            mark = (peer, members.boot_of(peer), manifest.version)
            if peer != self._ctx.me and mark not in passed and (owner, manifest.version) not in self._absorbed:
                stored = await self._ctx.rpc.call(peer, Whole(owner, manifest), transfer_timeout_s(PULL_BYTES))
                if stored == Stored.YES:
                    passed.add(mark)
                    self._refusing.discard(peer)
                elif stored == Stored.CANNOT:
                    self._refusing.add(peer)

    async def _show(self, owner: int) -> None:
        boot = self._ctx.members.boot_of(owner)
        for manifest in self._vault.of(owner):
            key = (owner, manifest.version)
            if self._absorbed.get(key) != boot and await self._ctx.rpc.call(owner, Holding(manifest.version), 2.0, 4):
                self._absorbed[key] = boot
        held = {(other, each.version) for other in self._vault.manifests for each in self._vault.of(other)}
        self._absorbed = {key: by for key, by in self._absorbed.items() if key in held}
        stamps = [each.head.stamp for each in self._vault.of(owner)]
        cached = (
            [] if self._is_least_useful_cache(owner) else sorted(stamps, key=lambda each: each.lineage.evaluations)[-1:]
        )
        versions = (stamp.lineage.current for stamp in stamps if stamp not in cached)
        spent = [version for version in versions if self._absorbed.get((owner, version)) == boot]
        if spent:
            await self._discard(owner, spent)

    def _is_least_useful_cache(self, owner: int) -> bool:
        members = self._ctx.members
        if len(self._vault.manifests) <= 1 + COPIES + CACHED_OWNERS:
            return False
        return owner == max(
            (other for other in self._vault.manifests if members.is_alive(other)),
            key=lambda other: members.distance(members.positions[other], self._ctx.me),
            default=None,
        )

    def _on_delta(self, delta: Delta, owner: int) -> Stored | Awaitable[Stored]:
        version = delta.head.stamp.lineage.current
        base = self._vault.manifests.get(owner, {}).get(version.life)
        if base is not None and base.version.step >= version.step and self._ctx.members.stays(self._ctx.me):
            return Stored.YES
        if base is None or base.version.step != delta.base:
            return Stored.SEND_WHOLE
        return self._store(owner, base.changed(delta.head, delta.slots), delta.records, owner)

    async def _store(self, owner: int, manifest: Manifest, records: list[Record], source: int) -> Stored:
        if owner in self._changing or owner == self._ctx.me or not self._ctx.members.stays(self._ctx.me):
            return Stored.NOT_YET
        if any(held.covers(manifest.version) for held in self._vault.of(owner)):
            return Stored.YES
        if self._ctx.store.has_just_failed:
            return Stored.CANNOT
        self._changing.add(owner)
        records = [record for record in records if record.is_intact()]
        plan = self._vault.plan(owner, manifest)
        lacking = plan.lacking.difference(record.ref for record in records)
        stage = functools.partial(self._vault.stage, owner)
        absent = await pull_records(self._ctx, source, owner, sorted(lacking), stage)
        # Another holder's copy may be damaged and yet be the only one; the owner's is whole, or it has moved on.
        complete = absent is not None and (not absent or (source != owner and not self._vault.of(owner)))
        saved = complete and await self._vault.save(plan, records, SYNC_PATIENCE_S)
        self._changing.discard(owner)
        if saved:
            self._updated[owner] = now()
            return Stored.YES
        return Stored.CANNOT if self._ctx.store.trouble else Stored.NOT_YET

    def _on_get_manifest(self, request: GetManifest, sender: int) -> list[Manifest]:
        return [manifest for manifest in self._vault.of(request.owner) if manifest.version.life == request.life]

    async def _on_get_records(self, request: GetRecords, sender: int) -> list[Record]:
        if request.owner != self._ctx.me:
            return await self._vault.read(request.owner, request.refs, PULL_BYTES)
        available = self._sender.records_for(sender)
        records, room = [], PULL_BYTES
        for ref in request.refs:
            if room > 0 and ref in available:
                records.append(available[ref])
                room -= len(available[ref].body)
        return records
