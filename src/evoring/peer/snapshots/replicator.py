"""Commits this peer's state to its own disk after each batch of results, and keeps copies on its successors (P2).

A holder is sent what changed since the version that it last confirmed. Only committed versions are sent, so an intact
disk is never behind a copy, unless the disk is too slow or too full to keep up.

A holder that goes down is usually back, with its copy, within a minute or two, and a new copy is the dearest thing that
a peer sends. So while two holders remain, the third is replaced only after a wait that grows with the state's size.
There is no wait if both are the very next peers, as three neighbours that die together would then take every copy.

A version is *saved* once any one disk has synced it. Work that nothing saves would be lost by a crash, and nobody could
say so afterwards, so the peer evaluates only while saving keeps up.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.membership.placement import with_fallbacks
from evoring.peer.rpc.calls import transfer_timeout_s
from evoring.peer.snapshots.manifest import Manifest, Session, Snapshot
from evoring.peer.snapshots.store import SnapshotStore
from evoring.peer.snapshots.transfer import Delta, Holding, Stored, Whole
from evoring.peer.waiting import AutoResetEvent, now, resolve

COPIES = 3
LEAST_COPIES = 2
FAR_PLACES = 3
WAIT_BYTES_PER_S = 150_000
LONGEST_WAIT_S = 150.0
DELTA_EVERY_S = 2.0
AFTER_RESULTS_S = 0.002
COMMIT_WAIT_S = 0.5
DELTA_BYTES = 8_000_000  # more than this is pulled in batches
LAGGING_S = 6.0
UNSAVED_S = 10.0


class _Taken(NamedTuple):
    snapshot: Snapshot
    time: float
    batches: int  # of results, in this incarnation


class Replicator:
    def __init__(
        self,
        ctx: Context,
        snapshots: SnapshotStore,
        take_snapshot: Callable[[tuple[int, ...]], Snapshot],
        take_from: Callable[[int, Session | None], Awaitable[bool]],
    ) -> None:
        """`take_from(holder, version)` merges what a holder has before its copy is replaced."""
        self.is_running = False
        self.hurry = AutoResetEvent()
        self.settled_claims = 0  # as in the newest version that is safe on another peer
        self._ctx = ctx
        self._snapshots = snapshots
        self._take_snapshot = take_snapshot
        self._take_from = take_from
        self._committed: _Taken | None = None
        self._batches = self._saved_batches = 0
        self._saved_at = float("-inf")  # when the newest saved version was last the present one
        self._saved = asyncio.Event()
        self._committing: asyncio.Future[bool] | None = None
        self._dirty = AutoResetEvent()
        self._commit_waiters: list[asyncio.Future[bool]] = []
        self._confirmed: dict[int, tuple[Manifest, float, int]] = {}  # with its time and its batches
        self._sending: dict[int, tuple[Snapshot, asyncio.Task[None]]] = {}
        self._refusing: set[int] = set()
        self._overdue: set[int] = set()  # a delta may still be on its way to them, so they pull what they lack
        self._away: dict[int, float] = {}  # holders that are down, and since when
        self._state_bytes = 0
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(Holding, self._on_holding)

    @property
    def committed(self) -> Snapshot | None:
        return self._committed.snapshot if self._committed else None

    @property
    def has_unsaved_results(self) -> bool:
        return self._saved_batches < self._batches

    @property
    def keeps_up(self) -> bool:
        """Whether more work may be begun."""
        return now() - self._saved_at < UNSAVED_S

    async def until(self, condition: Callable[[], bool]) -> None:
        """For a condition that a save makes true."""
        while not condition():
            self._saved.clear()
            await self._saved.wait()

    def changed(self) -> None:
        """Call when there are new results."""
        self._batches += 1
        self._dirty.set()

    def commit(self) -> asyncio.Future[bool]:
        """Ends when the state as it is now is synced here, or could not be."""
        self._commit_waiters.append(asyncio.get_running_loop().create_future())
        self._dirty.set()
        return self._commit_waiters[-1]

    def fresh_copies(self) -> int:
        return sum(now() - when < LAGGING_S for _, when, _ in self._confirmed.values())

    def has_handed_over(self) -> bool:
        """Whether enough peers that stay have every result."""
        holders = [peer for peer, (_, _, batches) in self._confirmed.items() if batches == self._batches]
        enough = min(COPIES, self._ctx.config.staying.bit_count())
        return sum(map(self._ctx.members.stays, holders)) >= enough

    def records_for(self, holder: int) -> dict[bytes, Record]:
        """The candidates of the version that this holder is being sent."""
        snapshot = self._sending[holder][0] if holder in self._sending else self.committed
        return snapshot.records if snapshot else {}

    async def run(self) -> None:
        self.is_running = True
        self._ctx.spawn(self._commit_for_ever())
        while True:
            next_round = now() + self._ctx.tick_in(DELTA_EVERY_S)
            await self._send_round()
            await self.hurry.wait(next_round + AFTER_RESULTS_S - now())

    async def flush(self) -> None:
        """Bring the disk and every holder up to the present. Neither waits for the other to recover."""
        await asyncio.wait([commit := self.commit()], timeout=DELTA_EVERY_S / 2)
        for _ in range(2):  # the first round skips holders that are still busy with an older version
            await self._send_round()
            if self._sending:
                await asyncio.wait([task for _, task in self._sending.values()])
        await commit

    async def _commit_for_ever(self) -> None:
        me = self._ctx.me
        while True:
            await self._dirty.wait(3600)
            self._committing = asyncio.get_running_loop().create_future()
            waiters, self._commit_waiters = [*self._commit_waiters, self._committing], []
            taken = self._take(self.holders())
            snapshot = taken.snapshot
            plan = self._snapshots.plan(me, snapshot.manifest)
            saved = await self._snapshots.save(plan, [snapshot.records[ref] for ref in sorted(plan.lacking)])
            if saved:
                self._committed = taken
                self._note_saved(taken)
                if self._ctx.members.size == 1:
                    self.settled_claims = snapshot.settled_claims
            self._committing = None
            for waiter in waiters:
                resolve(waiter, saved)
            if not saved:
                await asyncio.sleep(COMMIT_WAIT_S)

    def holders(self) -> list[int]:
        successors = self._ctx.members.successors(self._ctx.me)
        holders = with_fallbacks(successors, max(COPIES - self._awaited(), LEAST_COPIES), self._refusing)
        if all(map(self._is_lagging, holders)) or not any(map(self._is_far, holders)):
            holders += itertools.islice(successors, 1)
        return holders

    def _take(self, holders: list[int]) -> _Taken:
        return _Taken(self._take_snapshot(tuple(holders)), now(), self._batches)

    def _note_saved(self, taken: _Taken) -> None:
        self._saved_batches = max(self._saved_batches, taken.batches)
        self._saved_at = max(self._saved_at, taken.time if self.has_unsaved_results else now())
        self._saved.set()

    def _awaited(self) -> int:
        """How many holders are down and may yet return before a new copy would pay."""
        wait_s = min(self._state_bytes / WAIT_BYTES_PER_S, LONGEST_WAIT_S)
        stays = self._ctx.members.stays
        self._away = {peer: since for peer, since in self._away.items() if now() - since < wait_s and stays(peer)}
        return len(self._away) if stays(self._ctx.me) else 0

    def _on_change(self, peer: int) -> None:
        if self._ctx.members.is_alive(peer) or not self._ctx.members.stays(peer):
            self._away.pop(peer, None)
        elif peer in self._confirmed:
            self._away.setdefault(peer, now())
            records = self.committed.records.values() if self.committed else ()
            self._state_bytes = sum(len(record.body) for record in records)

    async def _on_holding(self, request: Holding, holder: int) -> bool:
        if not await self._take_from(holder, request.version):
            return False
        return bool(self.committed and self.committed.manifest.dominates(request.version)) or await self.commit()

    def _is_far(self, peer: int) -> bool:
        members = self._ctx.members
        return members.distance(members.positions[self._ctx.me], peer) >= FAR_PLACES

    def _is_lagging(self, peer: int) -> bool:
        return peer in self._confirmed and now() - self._confirmed[peer][1] > LAGGING_S + self._ctx.health.slack_s

    async def _send_round(self) -> None:
        # Wait for this tick's results. A state without any is committed all the same, to show that it is current.
        if self._committing is not None:
            await asyncio.wait([self._committing], timeout=COMMIT_WAIT_S)
        elif self._committed is None or now() - self._committed.time > DELTA_EVERY_S / 2:
            await asyncio.wait([self.commit()], timeout=COMMIT_WAIT_S)
        holders = self.holders()
        taken = self._committed
        if taken is None or now() - taken.time > DELTA_EVERY_S:
            taken = self._take(holders)
        self._confirmed = {peer: self._confirmed[peer] for peer in holders if peer in self._confirmed}
        for peer in holders:
            if peer not in self._sending:
                self._sending[peer] = (taken.snapshot, self._ctx.spawn(self._send(peer, taken)))

    async def _send(self, holder: int, taken: _Taken) -> None:
        rpc, snapshot, began = self._ctx.rpc, taken.snapshot, now()
        stored: Stored | None = Stored.SEND_WHOLE
        if holder not in self._confirmed:
            await self._take_from(holder, None)
        elif holder not in self._overdue:
            delta = _delta(self._confirmed[holder][0], snapshot)
            if (size := sum(len(record.body) for record in delta.records)) <= DELTA_BYTES:
                stored = await rpc.call(holder, delta, transfer_timeout_s(size) / 3, tries=1 if size else 3)
                if stored is None and size:
                    self._overdue.add(holder)
        if stored == Stored.SEND_WHOLE:
            size = sum(len(record.body) for record in snapshot.records.values())
            stored = await rpc.call(holder, Whole(self._ctx.me, snapshot.manifest), transfer_timeout_s(size // 20))
        if stored == Stored.YES:
            self._confirmed[holder] = (snapshot.manifest, began, taken.batches)
            self._note_saved(taken)
            self.settled_claims = max(self.settled_claims, snapshot.settled_claims)
            self._refusing.discard(holder)
            self._overdue.discard(holder)
        elif stored == Stored.CANNOT:
            self._refusing.add(holder)
        del self._sending[holder]


def _delta(base: Manifest, snapshot: Snapshot) -> Delta:
    changes = snapshot.manifest.changes_since(base)
    records = [snapshot.records[ref] for ref in sorted(changes.gained)]
    return Delta(snapshot.manifest.head, base.version.step, changes.slots, records)
