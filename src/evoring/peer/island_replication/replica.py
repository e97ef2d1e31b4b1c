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
import math
from collections.abc import Awaitable, Callable, Container

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.island_replication.adoption import Adoption
from evoring.peer.island_replication.manifest import Manifest, SavedState, Session
from evoring.peer.island_replication.messages import ISLANDS, ClaimHeir, Delta, GetManifest, Holding, Whole, Withdraw
from evoring.peer.island_replication.passing import Copy, PassedOn
from evoring.peer.island_replication.precedence import Precedence
from evoring.peer.island_replication.replicator import CACHED_INCARNATIONS, COPIES, Replicator
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.offers import UNSYNCED_BYTES, Answer, Offers, Stored
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.records import intact_records
from evoring.peer.replication.transfer import Blob, Transfer, Wanted
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import now

LOOK_EVERY_S = 1.0
STALE_S = 5.0
UNFINISHED_S = 600.0
UNREADABLE_S = 20.0
CACHED_OWNERS = 5
KEPT_AT_LEAST_S = 15.0  # after its last change, as the owner may still count on this holder (P2)


class SavedStateReplica(PassedOn):
    def __init__(
        self,
        ctx: Context,
        snapshots: SavedStateStore,
        replicator: Replicator,
        adopt: Callable[[int, SavedState], None],
        adoption: Adoption,
        is_restoring: Callable[[], bool],
        offers: Offers,
        transfer: Transfer,
    ) -> None:
        super().__init__(ctx, offers, self._to_pass_on)
        self._transfer = transfer
        self._adopt, self._adoption = adopt, adoption
        self._is_restoring = is_restoring
        self._adopted: set[tuple[int, Session]] = set()
        self._ctx = ctx
        self._snapshots = snapshots
        self._replicator = replicator
        self._changing: set[int] = set()  # owners
        self._discarding: set[int] = set()  # some of those
        self._withdrawn: set[int] = set()  # owners, until the change under way has ended
        self._precedence = Precedence()
        self._fellow_leavers: dict[int, int] = {}  # owners, each with its incarnation if it was up when last seen
        self._passed_on: set[int] = set()  # owners, since this peer began to leave
        self._tending: set[int] = set()
        self._reading_since: dict[int, float] = {}  # by former member, until its state is adopted
        self._updated: dict[int, float] = ctx.members.by_peer()  # when each owner's copy last changed
        self._merged: dict[tuple[int, Session], int] = {}  # by which incarnation of the owner
        ctx.rpc.serve(Delta, self._on_delta)
        ctx.rpc.serve(Whole, self._on_whole)
        ctx.rpc.serve(ClaimHeir, lambda request, owner: self._precedence.claim(owner, request.most))
        ctx.rpc.serve(Withdraw, self._on_withdraw)
        ctx.rpc.serve(GetManifest, self._on_get_manifest)
        transfer.serve(ISLANDS, self._read, self._priority)

    @property
    def has_orphans(self) -> bool:
        """Their outboxes may hold results that belong on the leaderboard."""
        former = set(filter(self._is_orphan, self._snapshots.manifests)).difference(self.unreadable)
        return any((owner, each.version) not in self._adopted for owner in former for each in self._snapshots.of(owner))

    def _is_orphan(self, owner: int) -> bool:
        """A process that has left gave its state to peers that stay. A leaver would only hand it to them again."""
        config, last = self._ctx.config, self._fellow_leavers.get(owner)
        if not config.is_former(owner):
            return False
        is_of_that_process = {each.version.incarnation for each in self._snapshots.of(owner)} == {last}
        return self._ctx.members.stays(self._ctx.me) or config.is_retired(owner) or not is_of_that_process

    @property
    def unreadable(self) -> list[int]:
        """The former members whose states this disk has not yielded for long, while it keeps failing."""
        late = [owner for owner, since in self._reading_since.items() if now() - since > UNREADABLE_S]
        return late if self._ctx.store.keeps_failing else []

    def has_handed_over(self, heirs: PeerSet, until: float = math.inf) -> bool:
        is_writing = self._changing and not self._ctx.store.has_just_failed  # a write may hang
        is_adopting = self.has_orphans or self._adoption.is_under_way
        return not is_writing and not is_adopting and super().has_handed_over(heirs)

    def _to_pass_on(self) -> dict[Copy, Manifest]:
        members = self._ctx.members
        others = (owner for owner in self._snapshots.manifests if owner != members.me and owner in members.config.by_id)
        if members.stays(members.me):
            others = (owner for owner in others if not members.is_alive(owner))
        return {(owner, each.version): each for owner in others for each in self._needed(owner)}

    def _is_due(self, key: Copy, peer: int) -> bool:
        """An owner that only seems to be down is still sending its changes itself."""
        can_wait = self._is_live_copy(key[0]) and self._ctx.members.stays(self._ctx.me)
        return not can_wait and super()._is_due(key, peer)

    def _is_live_copy(self, owner: int) -> bool:
        is_fresh = len(self._snapshots.of(owner)) == 1 and now() - self._updated.get(owner, -STALE_S) < STALE_S
        return is_fresh and owner in self._ctx.config.by_id

    def _needed(self, owner: int) -> list[Manifest]:
        """A version that its owner has merged is spare only while that very process is up."""
        members = self._ctx.members
        running = members.incarnation_of(owner) if members.is_alive(owner) else -1
        return [each for each in self._snapshots.of(owner) if self._merged.get((owner, each.version)) != running]

    async def run(self) -> None:
        self._ctx.spawn(self._clear_unfinished())
        self._ctx.spawn(self._snapshots.scrub())
        self._ctx.spawn(self._mend_bundles())
        await super().run()

    async def _mend_bundles(self) -> None:
        """The others believe that this peer has them, and an owner that is down offers nothing new."""
        await self._ctx.bundles.in_use.wait()
        while True:
            await asyncio.sleep(self._ctx.tick_in(STALE_S))
            for owner in sorted(self._snapshots.manifests.keys() - {self._ctx.me}):
                for manifest in self._snapshots.of(owner):
                    await self._ctx.bundles.obtain_all(manifest.head.bundles, self._ctx.me, Priority.FURTHER_COPIES)

    async def _look(self) -> None:
        members = self._ctx.members
        if members.stays(members.me):
            self._passed_on.clear()
        await super()._look()
        for owner in () if members.stays(members.me) else self._snapshots.manifests.keys() & members.config.by_id:
            self._fellow_leavers[owner] = members.incarnation_of(owner) if members.is_alive(owner) else -1
        abandoned = filter(self._ctx.config.is_former, self._snapshots.unfinished())
        for owner in (*self._snapshots.manifests, *abandoned):
            if owner != self._ctx.me and owner not in self._tending and not self._is_live_copy(owner):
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
            self._discarding.add(owner)
            await self._snapshots.discard(owner, versions)
            self._discarding.discard(owner)
            self._withdrawn.discard(owner)
            self._changing.discard(owner)

    async def _tend(self, owner: int) -> None:
        members = self._ctx.members
        if self._is_orphan(owner):
            await self._take_over(owner)
        elif members.is_alive(owner) and members.stays(self._ctx.me):
            await self._show(owner)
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
                        vector = manifest.head.stamp.vector
                        lives = {each.session: each.evaluations for each in (*vector.earlier, vector.current)}
                        self._ctx.log("adopted", peer=owner, candidates=len(records), lives=lives)
                await self._adoption.ended()
                await self._replicator.until(lambda: not self._replicator.has_unsaved_results)
                await self._discard(owner, [version for of, version in self._adopted if of == owner])
                held = {(owner, each.version) for each in self._snapshots.of(owner)}
                self._adopted = {key for key in self._adopted if key[0] != owner or key in held}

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
        # The owner would merge a copy again once it has forgotten that session, so a cache goes well before then.
        recent = [each for each in stamps if incarnation - each.vector.current.incarnation < CACHED_INCARNATIONS]
        cached = (
            [] if self._is_least_useful_cache(owner) else sorted(recent, key=lambda each: each.vector.evaluations)[-1:]
        )
        versions = (stamp.vector.current for stamp in stamps if stamp not in cached)
        spent = [version for version in versions if self._merged.get((owner, version)) == incarnation]
        if spent:
            await self._discard(owner, spent)

    def _is_least_useful_cache(self, owner: int) -> bool:
        members = self._ctx.members
        me, owners = self._ctx.me, self._snapshots.manifests
        if len(owners) <= 1 + COPIES + CACHED_OWNERS or now() - self._updated.get(owner, -math.inf) < KEPT_AT_LEAST_S:
            return False
        cached = [
            each for each in owners if each != me and me not in itertools.islice(members.successors(each), COPIES)
        ]
        return owner == max(
            filter(members.is_alive, cached),
            key=lambda other: members.distance(members.positions[other], me),
            default=None,
        )

    def _takes(self, owner: int, sender: int) -> bool:
        """A leaver keeps a copy with weights current until it has passed one on, which may take minutes."""
        if self._ctx.members.stays(self._ctx.me):
            return True
        heavy = (each for each in self._snapshots.of(owner) if each.head.bundles)
        return sender == owner and owner not in self._passed_on and any(heavy)

    async def _on_supplied(self, key: Copy, peer: int, is_new_holder: bool) -> None:
        self._passed_on.add(key[0])

    def _on_delta(self, delta: Delta, owner: int) -> Answer | Awaitable[Answer]:
        version = delta.head.stamp.vector.current
        base = self._snapshots.manifests.get(owner, {}).get(version.session)
        if base is not None and base.version.step >= version.step and self._takes(owner, owner):
            return self._confirm(base, owner, owner)
        if base is None or base.version.step != delta.base:
            return Answer(Stored.LACKS_THE_BASE)
        return self._on_offer(owner, base.changed(delta.head, delta.slots), delta.records, owner)

    def _on_whole(self, whole: Whole, sender: int) -> Answer | Awaitable[Answer]:
        answer = self._on_offer(whole.owner, whole.manifest, [], sender)
        if whole.is_urgent and whole.owner in self._changing - self._discarding:
            self._precedence.urgent.setdefault(whole.owner, now())
        return answer

    def _on_withdraw(self, request: Withdraw, owner: int) -> bool:
        self._withdrawn |= {owner} & self._changing
        return True

    async def _turn_of(self, owner: int) -> None:
        if not self._snapshots.of(owner):  # a change to a copy never waits (P2)
            await self._precedence.turn_of(owner)

    def _on_offer(
        self, owner: int, manifest: Manifest, records: list[Record], sender: int
    ) -> Answer | Awaitable[Answer]:
        if owner == self._ctx.me or not self._takes(owner, sender):
            return Answer(Stored.NOT_YET)
        is_changing = owner in self._changing
        for held in () if owner in self._discarding else self._snapshots.of(owner):
            if held.dominates(manifest.version):
                return self._confirm(held, owner, sender)
        if self._ctx.store.has_just_failed:
            return Answer(Stored.CANNOT)
        if is_changing or (self._is_restoring() and not records):
            return Answer(Stored.NOT_YET)
        self._changing.add(owner)
        return self._offers.take(lambda: self._store(owner, manifest, records, sender))

    def _confirm(self, held: Manifest, owner: int, sender: int) -> Answer | Awaitable[Answer]:
        if self._ctx.bundles.has_all(held.head.bundles):
            return Answer(Stored.YES)
        return self._offers.take(lambda: self._obtain_bundles(held, owner, sender))

    async def _obtain_bundles(self, manifest: Manifest, owner: int, sender: int) -> Stored:
        """A sender that lacks one has moved on, unless it still holds this version. What nobody has is left out."""
        ctx, priority = self._ctx, Priority.LATE_COPIES if sender == owner else Priority.FURTHER_COPIES
        head, others = manifest.head, []
        if owner in self._precedence.urgent:
            having = owner, *itertools.filterfalse(ctx.members.stays, head.stamp.holders)
            priority, others = Priority.FIRST_COPY, [p for p in having if p != sender and ctx.members.is_alive(p)]

        async def turn() -> bool:
            await self._turn_of(owner)
            return sender != owner or owner not in self._withdrawn

        got = await ctx.bundles.obtain_all(head.bundles, sender, priority, turn, others)
        if got in (Got.UNREACHED, Got.NO_ROOM):
            return Stored.CANNOT
        if got != Got.HERE and sender != owner:
            held = await ctx.rpc.call(sender, GetManifest(owner, manifest.version.session), 1.0, tries=2)
            got = Got.HERE if manifest in (held or ()) else got
        return Stored.YES if got == Got.HERE and self._takes(owner, sender) else Stored.NOT_YET

    async def _store(self, owner: int, manifest: Manifest, records: list[Record], sender: int) -> Stored:
        plan, unwritten = self._snapshots.plan(owner, manifest), [record for record in records if record.is_intact()]
        lacking = plan.lacking.difference(record.ref for record in unwritten)
        writes: list[asyncio.Task[bool]] = []
        batches = 0

        async def stage(least_bytes: int) -> None:
            """What is staged is not fetched again."""
            if (size_bytes := sum(len(record.body) for record in unwritten)) > least_bytes:
                batch, unwritten[:] = list(unwritten), ()
                writes.append(await self._offers.write_behind(self._snapshots.stage(owner, batch), size_bytes))

        async def keep(blobs: list[Blob]) -> bool:
            nonlocal batches
            batches += 1
            unwritten.extend(pulled := intact_records(blobs))
            lacking.difference_update(record.ref for record in pulled)
            await stage(UNSYNCED_BYTES)
            if lacking:
                await self._turn_of(owner)
            return not self._ctx.store.has_just_failed and not self._is_restoring()  # this peer's own state comes first

        is_patient = sender == owner and self._ctx.is_remote(sender)  # an owner serves from memory
        is_served = await self._transfer.pull(sender, (ISLANDS, owner), sorted(lacking), keep, is_patient)
        # Another holder's copy may be damaged and yet be the only one; the owner's is whole, or it has moved on.
        is_complete = is_served and (not lacking or (sender != owner and not self._snapshots.of(owner)))
        with self._ctx.bundles.holding(manifest.head.bundles):
            bundled = (
                await self._obtain_bundles(manifest, owner, sender)
                if is_complete and manifest.head.bundles
                else Stored.YES
            )
            if not (is_complete := is_complete and bundled == Stored.YES):
                await stage(0)
            saved = all([await each for each in writes]) and is_complete and await self._snapshots.save(plan, unwritten)
        self._changing.discard(owner)
        self._withdrawn.discard(owner)
        self._precedence.urgent.pop(owner, None)
        if saved:
            self._updated[owner] = now()
            return Stored.YES if self._takes(owner, sender) else Stored.NOT_YET
        has_failed = self._ctx.store.trouble or bundled == Stored.CANNOT or not (is_served or batches)
        return Stored.CANNOT if has_failed else Stored.NOT_YET

    def _on_get_manifest(self, request: GetManifest, sender: int) -> list[Manifest]:
        return [
            manifest for manifest in self._snapshots.of(request.owner) if manifest.version.session == request.session
        ]

    async def _read(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        if wanted.key == self._ctx.me:
            return self._replicator.read_blobs(wanted, room_bytes)
        return await self._snapshots.read_blobs(wanted, room_bytes)

    def _priority(self, wanted: Wanted) -> Priority:
        if wanted.key == self._ctx.me:
            return self._replicator.priority_of(wanted.receiver)
        is_urgent = wanted.receiver == wanted.key or not self._ctx.members.stays(self._ctx.me)
        return Priority.FIRST_COPY if is_urgent else Priority.FURTHER_COPIES
