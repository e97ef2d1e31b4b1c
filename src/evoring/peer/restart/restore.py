"""Gets this peer's islands back at a start, and says truthfully how that went (P2).

An old disk looks just like a good one, so every start asks the ring. The peer waits only seconds for silent holders,
or longer if the ring is slow, a copy is still arriving or it would have nothing, and then carries on with the best that
it has. It keeps asking, and whenever a version turns up that its state does not cover, it merges that fork and reports
again.
"""

import asyncio
import contextlib
import functools
import itertools
import math
from typing import Literal

from evoring.model.candidate import ID_BYTES
from evoring.model.record import Record
from evoring.peer.consensus.recovery import Recovery
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.island_replication import witness
from evoring.peer.island_replication.manifest import Manifest, SavedState, Session
from evoring.peer.island_replication.messages import ISLANDS, GetManifest
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.ports import DiskError, Evaluator
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.records import intact_records
from evoring.peer.replication.transfer import Blob, Transfer
from evoring.peer.restart.report import Evidence, Reporter
from evoring.peer.restart.survey import Surveyor
from evoring.peer.search.state import State
from evoring.peer.storage.store import Unreadable, until_readable
from evoring.peer.waiting import now

WAIT_S = 5.0
WAIT_CUT_OFF_S = 2.0
WAIT_WITH_NOTHING_S = 8.0
FETCH_WAIT_S = 8.0
WAIT_PER_SLACK = 10
WAIT_WITH_LIVE_HOLDERS_S = 60.0  # before a state is called lost
ASK_AGAIN_S = 0.3
ASK_AGAIN_TIMES = 40
LIKELY_HOLDERS = 10
MANIFEST_TRIES = 3
IDS_LOGGED = 32


class Restart:
    def __init__(
        self,
        ctx: Context,
        snapshots: SavedStateStore,
        surveyor: Surveyor,
        detector: FailureDetector,
        register: Register,
        recovery: Recovery,
        state: State,
        evaluator: Evaluator,
        transfer: Transfer,
    ) -> None:
        self.evidence = Evidence(ctx)
        self.reporter = Reporter(ctx, state, self.evidence)
        self._ctx = ctx
        self._snapshots = snapshots
        self._surveyor = surveyor
        self._detector = detector
        self._register = register
        self._recovery = recovery
        self._state = state
        self._evaluator = evaluator
        self._transfer = transfer
        self._noted: bytes | None = None
        self._merging = asyncio.Lock()
        self._answered: set[int] = set()  # likely holders
        self._fetched: dict[bytes, Record] = {}  # of a copy that has not arrived whole
        self._torn: list[SavedState] = []  # merged without some of their candidates

    async def restore(self, disk_was_damaged: bool) -> None:
        self._state.outbox.restoring_since = now()
        own = self._snapshots.of(self._ctx.me)
        self.evidence.on_disk = [manifest.head.stamp for manifest in own]
        self.evidence.disk_was_damaged = disk_was_damaged
        if own and not self._register.began_on_a_copy:
            self._state.folder = max(stamp.trace for stamp in self.evidence.on_disk).folder
        on_disk = self._ctx.spawn(self._read_disk(own))
        asking_nearby = self._ctx.spawn(self._ask_likely_holders())
        surveying = self._ctx.spawn(self._survey_until_sure())
        began = now()
        while not surveying.done() and self._waits_for_holders(now() - began):
            await asyncio.wait([surveying], timeout=ASK_AGAIN_S)
        surveying.cancel()
        asking_nearby.cancel()
        for snapshot in await on_disk:
            if snapshot.manifest.head.stamp in self.evidence.heads():
                await self._merge_disk(snapshot)
        began, fetched = now(), 0
        while not await self._merge_copies():
            if len(self._fetched) > fetched:
                began, fetched = now(), len(self._fetched)
            has_state = own or self._state.vector.earlier
            if now() - began > self._wait_s(FETCH_WAIT_S if has_state else WAIT_WITH_LIVE_HOLDERS_S):
                break
            await asyncio.sleep(ASK_AGAIN_S + self._ctx.health.slack_s)
            await self._survey(by_myself=now() > began + FETCH_WAIT_S / 2)
        for snapshot in await on_disk:
            if not self._state.vector.includes(snapshot.manifest.version):
                await self._merge_disk(snapshot)
        self._state.outbox.restoring_since = math.inf
        self._report()

    async def keep_asking(self) -> None:
        """Until the ring has settled whether anything newer exists. Later still, a holder that returns speaks up."""
        for attempt in range(ASK_AGAIN_TIMES):
            if self.evidence.is_conclusive():
                return
            await asyncio.sleep(min(1.0 + attempt, 30.0))
            if len(self._ctx.members.alive()) > 1:
                await self._survey(by_myself=attempt % 4 == 3)
                async with self._merging:
                    await self._merge_copies()
                    self._report()

    def is_fetching(self) -> bool:
        """Whether the peer is idle until a copy of its own state has arrived."""
        return bool(self._fetched) and self.reporter.latest is None

    def uncopied_commits(self) -> int:
        """How many commits of earlier sessions the newest copy lacks, if this start has found any copy."""
        earlier = self._state.vector.earlier
        return min((sum(map(copy.stamp.vector.commits_lacking, earlier)) for copy in self.evidence.copies), default=0)

    def _wait_s(self, usual_s: float) -> float:
        return usual_s + WAIT_PER_SLACK * self._ctx.health.slack_s

    def _waits_for_holders(self, waited_s: float) -> bool:
        if self.evidence.on_disk or self.evidence.copies:
            return waited_s < self._wait_s(WAIT_CUT_OFF_S if self.evidence.is_all_to_be_had() else WAIT_S)
        may_answer = any(map(self._ctx.members.is_alive, self._unheard_holders()))
        return waited_s < self._wait_s(WAIT_WITH_LIVE_HOLDERS_S if may_answer else WAIT_WITH_NOTHING_S)

    def _unheard_holders(self) -> list[int]:
        named = [peer for stamp in self.evidence.on_disk for peer in stamp.holders]
        nearest = itertools.islice(self._ctx.members.successors(self._ctx.me), LIKELY_HOLDERS)
        return [peer for peer in dict.fromkeys([*named, *nearest]) if peer not in self._answered]

    async def take_from(self, holder: int, version: Session | None) -> bool:
        """Whatever the holder has of unreadable candidates, and this version. Whether the state now covers it."""
        if self.reporter.latest is None:
            return False
        await self._mend_from(holder)
        if version is not None:
            async with self._merging:
                if not self._state.vector.includes(version):
                    await self._merge_copy(holder, version)
                    self._report()
            # The holder may then drop that version, so its bundles must have come too.
            if await self._ctx.bundles.obtain_all(self._state.owed(), holder, Priority.FURTHER_COPIES) >= Got.UNREACHED:
                return False
        return version is None or self._state.vector.includes(version)

    def _report(self) -> None:
        self.evidence.disk_is_behind = self._detector.disk_is_behind
        self.evidence.lacks_results |= not witness.is_covered_by(self._state.vector, self._ctx.me, self._noted)
        self.evidence.may_be_rolled_back = self._register.may_be_rolled_back
        self.reporter.report()

    async def _survey_until_sure(self) -> None:
        await self._detector.joined.wait()
        while True:
            await self._survey(by_myself=False)
            if self.evidence.is_conclusive():
                await self._recovery.listen()  # all who have answered may be of an earlier epoch
            if self.evidence.is_conclusive():
                return
            await asyncio.sleep(ASK_AGAIN_S + self._ctx.health.slack_s)

    async def _ask_likely_holders(self) -> None:
        """The hub may not reach them. And in a split ring its poll spends seconds on peers that are out of reach."""

        async def ask(peer: int) -> None:
            if surveyed := await self._surveyor.ask_directly(peer):
                self._answered.add(peer)
                self.evidence.add(surveyed)

        while True:
            await asyncio.sleep(2 * ASK_AGAIN_S + self._ctx.health.slack_s)
            for peer in self._unheard_holders():
                self._ctx.spawn(ask(peer))

    async def _survey(self, by_myself: bool) -> None:
        if surveyed := await self._surveyor.survey(by_myself):
            self.evidence.add(surveyed)

    async def _read_disk(self, manifests: list[Manifest]) -> list[SavedState]:
        self._noted = await self._ctx.store.last_note()
        snapshots = []
        for manifest in manifests:
            records = await until_readable(
                functools.partial(self._snapshots.read, self._ctx.me, sorted(manifest.refs()))
            )
            snapshots.append(SavedState(manifest, {record.ref: record for record in records}))
        return snapshots

    async def _merge_disk(self, snapshot: SavedState) -> None:
        if snapshot.manifest.refs() - snapshot.records.keys():
            self.evidence.disk_was_damaged = True
            await self._complete(snapshot, list(dict.fromkeys(copy.holder for copy in self.evidence.copies)))
        await self._merge_with_spool(snapshot, "disk", self._ctx.me)

    async def _merge_with_spool(self, snapshot: SavedState, source: Literal["disk", "copy"], holder: int) -> None:
        try:
            salvaged = [each for each in await self._evaluator.salvage() if await self._is_whole(each.outcome)]
        except DiskError:
            salvaged, self.evidence.lacks_results = [], True
        self._merge(snapshot, source, holder)
        self.evidence.lacks_results |= not self._state.take_salvaged(snapshot.manifest, salvaged)

    async def _is_whole(self, outcome: object) -> bool:
        """A result whose bundle a power cut has torn is as if it had not reached the spool."""
        bundle = outcome.bundle if isinstance(outcome, Record) else None
        return bundle is None or await self._ctx.bundles.adopt(bundle)

    async def _merge_copies(self) -> bool:
        """Newest first. Whether the state now covers every copy whose holder is still there."""
        covered, copies = True, self.evidence.copies
        for copy in sorted(copies, key=lambda copy: sum(other.stamp.is_ahead_of(copy.stamp) for other in copies)):
            version = copy.stamp.vector.current
            if self._is_there(copy.holder) and not self._state.vector.includes(version):
                covered &= await self._merge_copy(copy.holder, version)
        return covered

    def _is_there(self, holder: int) -> bool:
        return self._ctx.members.is_alive(holder) or self.evidence.has_just_answered(holder)

    async def _merge_copy(self, holder: int, version: Session) -> bool:
        me, records = self._ctx.me, self._fetched
        for _ in range(MANIFEST_TRIES):  # while a duplicate lives, the copy moves on during the fetch
            manifests = await self._ctx.rpc.call(holder, GetManifest(me, version.session), 1.0, tries=2)
            if not manifests:
                return False  # perhaps a duplicate has replaced it; the next survey shows by what
            if self._ctx.rpc.is_behind:
                return False  # the islands may be too small for it until the later config has come
            snapshot, wanted = SavedState(manifests[0], records), manifests[0].refs() - records.keys()
            with contextlib.suppress(Unreadable):  # the holder has them too
                on_disk = await self._snapshots.read(me, sorted(wanted - self._snapshots.lacking(me, wanted)))
                records.update((record.ref, record) for record in on_disk)
            others = [copy.holder for copy in self.evidence.copies if self._ctx.members.is_alive(copy.holder)]
            if holder not in await self._complete(snapshot, list(dict.fromkeys([holder, *others]))):
                return False
            if wanted <= records.keys():
                break
        self._fetched = {}
        # A holder may have synced a version before this disk did, and the spool then goes on from that one.
        sessions_on_disk = [stamp.vector.current.session for stamp in self.evidence.on_disk]
        if self.reporter.latest is None and version.session in sessions_on_disk:
            await self._merge_with_spool(snapshot, "copy", holder)
        else:
            self._merge(snapshot, "copy", holder)
        return True

    async def _complete(self, snapshot: SavedState, holders: list[int]) -> list[int]:
        """Fetch the candidates that the snapshot lacks. Gives the holders that did not break off."""

        async def keep(blobs: list[Blob]) -> bool:
            snapshot.records.update((record.ref, record) for record in intact_records(blobs))
            return True

        refs, answered = snapshot.manifest.refs(), []
        for holder in holders:
            lacking = sorted(refs - snapshot.records.keys())
            pulling = self._ctx.spawn(self._transfer.pull(holder, (ISLANDS, self._ctx.me), lacking, keep))
            while not (await asyncio.wait([pulling], timeout=ASK_AGAIN_S))[0]:
                if not self._is_there(holder) and self._ctx.health.is_mute(holder):
                    pulling.cancel()
            if not pulling.cancelled() and pulling.result():
                answered.append(holder)
        return answered if refs - snapshot.records.keys() else holders

    def _merge(self, snapshot: SavedState, source: Literal["disk", "copy"], holder: int) -> None:
        self._state.merge(snapshot)
        self._torn = [
            *(torn for torn in self._torn if not snapshot.manifest.dominates(torn.manifest.version)),
            snapshot,
        ]
        self._count_unreadable()
        self.reporter.note_merged(snapshot.manifest.head.stamp, source, holder)

    async def _mend_from(self, holder: int) -> None:
        """A holder that was away at the start may have what was unreadable. Ask before its copy is replaced."""
        if self._torn:
            async with self._merging:
                for snapshot in self._torn:
                    await self._complete(snapshot, [holder])
                    self._state.merge_members(snapshot)
                self._count_unreadable()
                self._report()

    def _count_unreadable(self) -> None:
        gaps = [(snapshot, snapshot.manifest.refs() - snapshot.records.keys()) for snapshot in self._torn]
        self._torn = [snapshot for snapshot, gap in gaps if gap]
        self.reporter.unreadable = sum(len(gap) for _, gap in gaps)
        self.reporter.given_up = sorted({ref[:ID_BYTES].hex() for _, gap in gaps for ref in gap})[:IDS_LOGGED]
