"""Holds copies of other peers' island state (P2).

While a peer is down, its holders keep three copies alive among themselves. When it is up, a holder shows it every
version that is not from its present session and keeps that version until the peer has merged it, so a fork is never
lost unseen. After that a former fallback replica keeps its copy as a cache for the next outage.

The state of a peer that has left the ring is adopted by each peer that holds it, and then discarded. One whose disk
will not yield its copy leaves that to the other holders.
"""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable, Container

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import transfer_timeout_s
from evoring.peer.saved.manifest import Manifest, SavedState, Session
from evoring.peer.saved.replicator import COPIES, DELTA_BYTES, Replicator, needs_a_stand_in
from evoring.peer.saved.store import SavedStateStore
from evoring.peer.saved.transfer import (
    PULL_BYTES,
    Delta,
    GetManifest,
    GetRecords,
    Holding,
    Stored,
    Whole,
    first_that_fit,
    pull_records,
    serve_records,
)
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import AutoResetEvent, now

LOOK_EVERY_S = 1.0
STALE_S = 5.0
UNFINISHED_S = 600.0
UNREADABLE_S = 20.0
CACHED_OWNERS = 5


class SavedStateReplica:
    def __init__(
        self,
        ctx: Context,
        snapshots: SavedStateStore,
        replicator: Replicator,
        adopt: Callable[[int, SavedState], None],
        is_restoring: Callable[[], bool],
    ) -> None:
        self.hurry = AutoResetEvent()
        self._adopt = adopt
        self._is_restoring = is_restoring
        self._adopted: set[tuple[int, Session]] = set()
        self._ctx = ctx
        self._snapshots = snapshots
        self._replicator = replicator
        self._changing: set[int] = set()  # owners
        self._tending: set[int] = set()
        self._reading_since: dict[int, float] = {}  # by former member, until its state is adopted
        self._updated: dict[int, float] = ctx.members.by_peer()  # when each owner's copy last changed
        self._merged: dict[tuple[int, Session], int] = {}  # by which incarnation of the owner
        # By owner: a holder, its incarnation, and the version.
        self._passed_on: dict[int, set[tuple[int, int, Session]]] = ctx.members.by_peer()
        self._refusing: dict[int, None] = ctx.members.by_peer()
        ctx.rpc.serve(Delta, self._on_delta)
        ctx.rpc.serve(Whole, lambda request, sender: self._store(request.owner, request.manifest, [], sender))
        ctx.rpc.serve(GetManifest, self._on_get_manifest)
        serve_records(ctx, self._on_get_records)

    @property
    def has_orphans(self) -> bool:
        """Their outboxes may hold results that belong on the leaderboard."""
        former = set(filter(self._ctx.config.is_former, self._snapshots.manifests)).difference(self.unreadable)
        return any((owner, each.version) not in self._adopted for owner in former for each in self._snapshots.of(owner))

    @property
    def unreadable(self) -> list[int]:
        """The former members whose states this disk has not yielded for long, while it keeps failing."""
        late = [owner for owner, since in self._reading_since.items() if now() - since > UNREADABLE_S]
        return late if self._ctx.store.keeps_failing else []

    def has_handed_over(self, heirs: PeerSet) -> bool:
        """Whether each copy here is also on enough of the heirs."""
        members = self._ctx.members
        for owner in self._snapshots.manifests.keys() & self._ctx.config.by_id.keys() - {self._ctx.me}:
            keeps_its_own = members.is_alive(owner) and members.stays(owner)
            enough = min(COPIES - keeps_its_own, len(heirs - peerset.of([owner])))
            passed = Counter(
                version
                for peer, incarnation, version in self._passed_on.get(owner, ())
                if members.is_alive(peer) and members.stays(peer) and incarnation == members.incarnation_of(peer)
            )
            if any(passed[each.version] < enough for each in self._needed(owner)):
                return False
        return not self.has_orphans and (not self._changing or self._ctx.store.has_just_failed)  # a write may hang

    def _needed(self, owner: int) -> list[Manifest]:
        """A version that its owner has merged is spare only while that very process is up."""
        members = self._ctx.members
        running = members.incarnation_of(owner) if members.is_alive(owner) else -1
        return [each for each in self._snapshots.of(owner) if self._merged.get((owner, each.version)) != running]

    async def run(self) -> None:
        self._ctx.spawn(self._clear_unfinished())
        self._ctx.spawn(self._snapshots.scrub())
        while True:
            await self.hurry.wait(self._ctx.tick_in(LOOK_EVERY_S))
            for owner, manifests in self._snapshots.manifests.items():
                is_live_copy = len(manifests) == 1 and now() - self._updated.get(owner, -STALE_S) < STALE_S
                is_live_copy &= owner in self._ctx.config.by_id and self._ctx.members.stays(self._ctx.me)
                if owner != self._ctx.me and owner not in self._tending and not is_live_copy:
                    self._tending.add(owner)
                    self._ctx.spawn(self._tend(owner))

    async def _clear_unfinished(self) -> None:
        while True:
            suspects = set(self._snapshots.unfinished())
            await asyncio.sleep(self._ctx.tick_in(UNFINISHED_S))
            for owner in self._snapshots.unfinished():
                if owner in suspects and owner != self._ctx.me:
                    await self._discard(owner, ())

    async def _discard(self, owner: int, versions: Container[Session]) -> None:
        if owner not in self._changing and self._ctx.members.stays(self._ctx.me):  # or it would hold up the hand-over
            self._changing.add(owner)
            await self._snapshots.discard(owner, versions)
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
        if self._replicator.is_running:
            with contextlib.suppress(Unreadable):
                for manifest in self._snapshots.of(owner):
                    if (owner, manifest.version) not in self._adopted:
                        self._reading_since.setdefault(owner, now())
                        records = await self._snapshots.read(owner, sorted(manifest.refs()))
                        del self._reading_since[owner]
                        self._adopt(owner, SavedState(manifest, {record.ref: record for record in records}))
                        self._adopted.add((owner, manifest.version))
                        self._replicator.changed()
                        self._ctx.log("adopted", peer=owner, candidates=len(records))
                await self._replicator.until(lambda: not self._replicator.has_unsaved_results)
                await self._discard(owner, [version for of, version in self._adopted if of == owner])
                held = {(owner, each.version) for each in self._snapshots.of(owner)}
                self._adopted = {key for key in self._adopted if key[0] != owner or key in held}

    async def _pass_on(self, owner: int) -> None:
        members = self._ctx.members
        holders = members.with_fallbacks(members.successors(owner), COPIES, {*self._refusing, *members.failing_disks})
        passed = self._passed_on.setdefault(owner, set())
        for peer, manifest in itertools.product(holders, self._needed(owner)):
            mark = (peer, members.incarnation_of(peer), manifest.version)
            if peer != self._ctx.me and mark not in passed:
                stored = await self._ctx.rpc.call(peer, Whole(owner, manifest), transfer_timeout_s(PULL_BYTES) / 6, 6)
                if stored == Stored.YES:
                    passed.add(mark)
                    self._refusing.pop(peer, None)
                elif needs_a_stand_in(self._ctx, peer, stored):
                    self._refusing[peer] = None

    async def _show(self, owner: int) -> None:
        incarnation = self._ctx.members.incarnation_of(owner)
        for manifest in self._snapshots.of(owner):
            key = (owner, manifest.version)
            if self._merged.get(key) != incarnation and await self._ctx.rpc.call(
                owner, Holding(manifest.version), 2.0, 4
            ):
                self._merged[key] = incarnation
        held = {(other, each.version) for other in self._snapshots.manifests for each in self._snapshots.of(other)}
        self._merged = {key: by for key, by in self._merged.items() if key in held}
        stamps = [each.head.stamp for each in self._snapshots.of(owner)]
        cached = (
            [] if self._is_least_useful_cache(owner) else sorted(stamps, key=lambda each: each.vector.evaluations)[-1:]
        )
        versions = (stamp.vector.current for stamp in stamps if stamp not in cached)
        spent = [version for version in versions if self._merged.get((owner, version)) == incarnation]
        if spent:
            await self._discard(owner, spent)

    def _is_least_useful_cache(self, owner: int) -> bool:
        members = self._ctx.members
        if len(self._snapshots.manifests) <= 1 + COPIES + CACHED_OWNERS:
            return False
        return owner == max(
            (other for other in self._snapshots.manifests if members.is_alive(other)),
            key=lambda other: members.distance(members.positions[other], self._ctx.me),
            default=None,
        )

    def _on_delta(self, delta: Delta, owner: int) -> Stored | Awaitable[Stored]:
        version = delta.head.stamp.vector.current
        base = self._snapshots.manifests.get(owner, {}).get(version.session)
        if base is not None and base.version.step >= version.step and self._ctx.members.stays(self._ctx.me):
            return Stored.YES
        if base is None or base.version.step != delta.base:
            return Stored.SEND_WHOLE
        return self._store(owner, base.changed(delta.head, delta.slots), delta.records, owner)

    async def _store(self, owner: int, manifest: Manifest, records: list[Record], source: int) -> Stored:
        if owner == self._ctx.me or not self._ctx.members.stays(self._ctx.me):
            return Stored.NOT_YET
        is_changing = owner in self._changing
        if not is_changing and any(held.dominates(manifest.version) for held in self._snapshots.of(owner)):
            return Stored.YES
        if self._ctx.store.has_just_failed:
            return Stored.CANNOT
        if is_changing or (self._is_restoring() and not records):
            return Stored.NOT_YET
        self._changing.add(owner)
        records = [record for record in records if record.is_intact()]
        plan = self._snapshots.plan(owner, manifest)
        lacking = plan.lacking.difference(record.ref for record in records)

        pulled: list[Record] = []

        async def stage() -> bool:
            """What is staged is not fetched again."""
            batch, pulled[:] = list(pulled), ()
            return not batch or await self._snapshots.stage(owner, batch)

        async def keep(batch: list[Record]) -> bool:
            """A slow disk cannot sync each batch. On a slow link, this peer's own state comes first."""
            pulled.extend(batch)
            has_room = sum(len(record.body) for record in pulled) < DELTA_BYTES
            return (has_room or await stage()) and not self._is_restoring()

        absent = await pull_records(self._ctx, source, owner, sorted(lacking), keep)
        # Another holder's copy may be damaged and yet be the only one; the owner's is whole, or it has moved on.
        complete = absent is not None and (not absent or (source != owner and not self._snapshots.of(owner)))
        saved = complete and await self._snapshots.save(plan, records + pulled)
        if not complete:
            await stage()
        self._changing.discard(owner)
        if saved:
            self._updated[owner] = now()
            return Stored.YES if self._ctx.members.stays(self._ctx.me) else Stored.NOT_YET
        return Stored.CANNOT if self._ctx.store.trouble else Stored.NOT_YET

    def _on_get_manifest(self, request: GetManifest, sender: int) -> list[Manifest]:
        return [
            manifest for manifest in self._snapshots.of(request.owner) if manifest.version.session == request.session
        ]

    async def _on_get_records(self, request: GetRecords, sender: int) -> list[Record]:
        if request.owner != self._ctx.me:
            return await self._snapshots.read(request.owner, request.refs, PULL_BYTES)
        self._replicator.note_pull(sender, request.refs)
        return first_that_fit(request.refs, self._replicator.records_for(sender))
