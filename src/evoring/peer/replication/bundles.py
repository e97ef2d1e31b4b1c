"""Gets bundles onto this disk. Records only name them, so this is the one way in which their bytes move.

Whoever stores a copy of a record first `obtain`s its bundle, and is `holding` it from before that until the record is
synced and listed. So a confirmed copy has its bytes, and the collector (`stock.py`) cannot come in between.

All who want one bundle share one fetch, at the best of their priorities. It lasts as long as bytes arrive and somebody
waits for it, whatever the size. It tries the peers that the callers suggest, and then asks the ring who has it.
Its turn ends with its last byte, so a slow sync holds up no other fetch, and goes on if the source dies.
Only repair waits for this disk beyond a deadline (`deadlines.py`), since what has arrived may be a last copy.
"""

import asyncio
import contextlib
import enum
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from evoring.model.record import Bundle
from evoring.peer.membership.members import Members
from evoring.peer.ports import Bundles, DiskError
from evoring.peer.replication.deadlines import SYNC_BYTES_PER_S, Deadlines, DiskHangs
from evoring.peer.replication.lending import ANSWER_S, QUANTUM_BYTES, TURNS_BYTES, Borrow, Return, Turn, share_of_a_turn
from evoring.peer.replication.priority import Priority
from evoring.peer.rpc.calls import Rpc, Stranger
from evoring.peer.storage.store import Store
from evoring.peer.waiting import now, resolve

ASK_S = 0.6
TRIES = 8
RENEW_S = 0.5
LINGER_S = 2.0  # a caller that asks again within this time finds its fetch still going
STALLED_S = 10.0
LATE_S = 3.0  # without progress, after which another peer might as well stand in
QUANTUM_S = 4.0  # after which a fetch goes to the end of its lender's queue
COURIER_S = 30.0
SILENT_S = 15.0  # for which a peer that is believed down, and has left a fetch unanswered, is not asked again
FETCHES = 6  # at once, not counting less urgent ones
SMALL_BYTES = 128_000  # up to here a fetch costs more than its bytes do, so repair takes many in one batch
FAR_SMALL_BYTES = 2_000_000  # likewise from a far site, since a fetch takes about ten round trips
RESERVE_BYTES = 16_000_000  # left to the database, which must commit before any bundle can go


class Got(enum.IntEnum):
    """Of several, the last in this order says the most."""

    HERE = 0
    LOST = 1  # every member says that it lacks it
    ABSENT = 2  # every member in reach does
    UNREACHED = 3  # a peer that may have it fell silent, or cannot read it
    UNWANTED = 4
    NO_ROOM = 5  # this disk is full, fails or hangs


@dataclass(eq=False)
class _Want:
    bundle: Bundle
    priority: Priority
    since: float
    moved_at: float  # when it last made progress
    got: asyncio.Future[Got]
    arrived: asyncio.Future[None]
    asked_at: float = 0.0
    arrived_bytes: int = 0
    synced_by: float = math.inf
    sources: list[int] = field(default_factory=list)
    doubted: set[int] = field(default_factory=set)  # sources that were believed down when they were named
    has_begun: bool = False
    has_room: bool = False
    is_fetching: bool = False
    is_waiting: bool = False  # for its turn

    @property
    def lender(self) -> int | None:
        return self.sources[0] if self.sources else None

    @property
    def is_abandoned(self) -> bool:
        return now() - self.asked_at > LINGER_S


class Fetcher:
    def __init__(
        self, port: Bundles, members: Members, rpc: Rpc, store: Store, tasks: asyncio.TaskGroup, session: int
    ) -> None:
        self.port = port
        self.has = port.has
        self.deadlines = Deadlines(store, tasks)
        self.in_use = asyncio.Event()  # this search has bundles
        self.no_room_at = -math.inf
        self.who_has: Callable[[bytes], Awaitable[tuple[list[int], bool]]] | None = None  # and whether all answered
        self._members = members
        self._rpc = rpc
        self._store = store
        self._spawn = tasks.create_task
        self._numbers = itertools.count(session)
        self._wants: dict[bytes, _Want] = {}
        self._coming: dict[_Want, None] = {}  # those that have yet to arrive. A slow disk may be syncing thousands more
        self._couriers: dict[str, float] = {}  # by address: when each last offered a state. No poll finds them
        self._silent_at: dict[int, float] = {}  # by source
        self._taking_room = asyncio.Lock()
        self._held: Counter[bytes] = Counter()
        self._moved_at = -math.inf  # of any fetch

    @property
    def held(self) -> set[bytes]:
        return {*self._held, *self._wants}

    @contextlib.contextmanager
    def holding(self, bundles: Iterable[Bundle | None]) -> Iterator[None]:
        names = [bundle.name for bundle in bundles if bundle]
        for name in names:
            self._held[name] += 1
            self.in_use.set()
        try:
            yield
        finally:
            for name in names:
                if count := self._held.pop(name) - 1:
                    self._held[name] = count

    async def adopt(self, bundle: Bundle) -> bool:
        """Whether what a worker wrote is now synced. Raises DiskError."""
        self.in_use.set()
        try:
            return await self.deadlines.wait(
                ("adopt", bundle), lambda: self.port.adopt(bundle), bundle.size, is_sync=True
            )
        except DiskError as error:
            self._note(error)
            raise

    async def keep(self, contents: Mapping[Bundle, bytes]) -> bool:
        """Small ones that have come in a batch. False if the disk fails. If it hangs, this says so and waits on."""
        size_bytes, key = sum(max(len(each), SMALL_BYTES) for each in contents.values()), object()
        while True:
            try:
                await self.deadlines.wait(key, lambda: self.port.keep(contents), size_bytes, is_sync=True)
            except DiskError as error:
                self._note(error)
                if not isinstance(error, DiskHangs):
                    return False
            else:
                return True

    async def outlasts_a_hang(self, bundle: Bundle) -> bool:
        """Whether it had arrived, and its overdue sync has now succeeded. The caller is to hold it."""
        if not (want := self._wants.get(bundle.name)) or not want.arrived.done():
            return False
        while not (await asyncio.wait([want.got], timeout=RENEW_S))[0]:
            self._note(DiskHangs())
        return self.has(bundle.name)

    async def verify(self, bundle: Bundle) -> bool:
        """Whether it has just been read whole. Behind a fetch, the read would pass for one that hangs."""
        if (want := self._wants.get(bundle.name)) and want.is_fetching:
            return False
        with contextlib.suppress(DiskHangs):
            return await self.deadlines.wait(("verify", bundle), lambda: self.port.verify(bundle), bundle.size)
        return False

    async def is_gone(self, bundle: Bundle) -> bool:
        """As the port's, and False if the disk hangs."""
        with contextlib.suppress(DiskHangs):
            return await self.deadlines.wait(("gone", bundle), lambda: self.port.is_gone(bundle.name))
        return False

    async def read(self, bundle: Bundle, offset: int, size: int) -> bytes:
        """As the port's, and empty if the disk hangs."""
        with contextlib.suppress(DiskHangs):
            return await self.deadlines.wait((bundle, offset, size), lambda: self.port.read(bundle, offset, size), size)
        return b""

    def arrived_bytes(self, bundle: Bundle) -> int:
        want = self._wants.get(bundle.name)
        return bundle.size if self.has(bundle.name) else min(want.arrived_bytes, bundle.size) if want else 0

    def is_late(self, bundle: Bundle) -> bool:
        """Whether its fetch has stood still for a while, or those that it waits for."""
        want = self._wants.get(bundle.name)
        return want is not None and now() - max(want.moved_at, -math.inf if want.has_begun else self._moved_at) > LATE_S

    async def obtain(
        self, bundle: Bundle, sources: Sequence[int], priority: Priority, is_wanted: Callable[[], bool] = lambda: True
    ) -> Got:
        """The first source is asked even if it is believed to be down."""
        if self.has(bundle.name):
            return Got.HERE
        self.in_use.set()
        loop = asyncio.get_running_loop()
        new = _Want(bundle, priority, now(), now(), loop.create_future(), loop.create_future())
        if (want := self._wants.setdefault(bundle.name, new)) is new:
            self._coming[want] = None
        want.priority, want.asked_at = min(want.priority, priority), now()
        likely = dict.fromkeys([*sources[:1], *filter(self._members.is_alive, sources[1:])])
        others = (peer for peer in likely if isinstance(peer, Stranger) or peer != self._members.me)
        self._add_sources(want, [peer for peer in others if peer not in want.sources])
        self._begin([want])
        while self.deadlines.left_s(want.synced_by) > 0 and not (
            now() - want.moved_at > RENEW_S and self.deadlines.hangs
        ):
            if (await asyncio.wait([want.got], timeout=RENEW_S))[0]:
                return want.got.result()
            if not is_wanted():
                return Got.UNWANTED
            want.asked_at = now()
        self._note(DiskHangs())
        return Got.NO_ROOM

    async def arrival(self, bundle: Bundle, obtaining: asyncio.Task[Any]) -> None:
        """Waits until that task, which has just been made, has ended, or until only the bundle's sync is left."""
        await asyncio.sleep(0)
        want = self._wants.get(bundle.name)
        await asyncio.wait([obtaining, want.arrived if want else obtaining], return_when=asyncio.FIRST_COMPLETED)

    async def obtain_all(
        self,
        bundles: Collection[Bundle],
        source: int,
        priority: Priority,
        turn: Callable[[], Awaitable[bool]] | None = None,
        others: Sequence[int] = (),
    ) -> Got:
        """A few at a time, until a source or this disk fails. Given this peer as the source, it asks the ring.

        Each first waits for `turn`, which says whether to go on.
        Small ones wait mostly for round trips, so more of them go at once.
        The `others` may have them too, and share the work.
        """
        lacking, worst = iter([each for each in bundles if not self.has(each.name)]), Got.HERE

        def note_the_source() -> bool:
            if isinstance(source, Stranger):
                self._couriers[source.address] = now()
            return True

        async def obtain(bundle: Bundle, first: int) -> None:
            nonlocal worst
            got = await self.obtain(bundle, [first, source], priority, note_the_source)
            worst = max(worst, got)

        async def work(first: int) -> None:
            nonlocal worst
            begun = []
            while worst < Got.UNREACHED and (bundle := next(lacking, None)):
                if turn and not await turn():
                    worst = max(worst, Got.UNWANTED)
                    break
                begun.append(task := self._spawn(obtain(bundle, first)))
                await self.arrival(bundle, task)
            for task in begun:
                await task

        if not self.has_all(bundles):
            note_the_source()
            fitting = TURNS_BYTES // max(each.size + 1 for each in bundles)
            firsts = [source] * min(max(FETCHES // 3, fitting), FETCHES) + [*others]
            await asyncio.wait([self._spawn(work(first)) for first in firsts])
        return worst

    def may_have(self, name: bytes) -> bool:
        return self.has(name) or self.port.is_unsure(name)

    def has_all(self, bundles: Iterable[Bundle]) -> bool:
        return all(self.has(each.name) for each in bundles)

    def _add_sources(self, want: _Want, sources: list[int]) -> None:
        want.sources += sources
        want.doubted.update(itertools.filterfalse(self._members.is_alive, sources))

    def _is_gone(self, want: _Want, source: int) -> bool:
        """Or each fetch of a long queue would wait for it in turn."""
        if isinstance(source, Stranger) or self._members.is_alive(source):
            return False
        return source not in want.doubted or now() - self._silent_at.get(source, -math.inf) < SILENT_S

    def _begin(self, wants: Iterable[_Want]) -> None:
        """Those that only wait for a busy lender leave this link idle, so one with another source may pass them."""
        running, begun = defaultdict[Priority, float](float), [each for each in self._coming if each.has_begun]
        for each in begun:
            running[each.priority] += share_of_a_turn(each.bundle.size)
        is_idle, asked = sum(each.is_waiting for each in begun) > len(begun) / 2, {each.lender for each in begun}
        for want in sorted(wants, key=lambda want: want.priority):
            is_first_of_its_kind = want.priority not in running
            as_urgent = [turns for priority, turns in running.items() if priority <= want.priority]
            if is_idle and not want.has_begun and sum(as_urgent) < 2 * FETCHES:
                want.sources.sort(key=asked.__contains__)
            most = FETCHES * (2 if is_idle and want.lender not in asked else 1)
            if not want.has_begun and (is_first_of_its_kind or sum(as_urgent) < most):
                want.has_begun, want.moved_at = True, now()
                running[want.priority] += share_of_a_turn(want.bundle.size)
                asked.add(want.lender)
                self._spawn(self._satisfy(want))

    async def _satisfy(self, want: _Want) -> None:
        try:
            got = await self._try_the_sources(want)
        except DiskError as error:
            self._note(error)
            got = Got.NO_ROOM
        del self._wants[want.bundle.name]
        self._coming.pop(want, None)
        want.got.set_result(got)
        self._begin(self._coming)

    async def _try_the_sources(self, want: _Want) -> Got:
        name, got, who_has = want.bundle.name, Got.LOST if self.who_has else Got.ABSENT, self.who_has
        if self.port.is_unsure(name) and await self.verify(want.bundle):
            return Got.HERE
        await self._take_room(want)
        while not self.has(name):
            if want.is_abandoned:
                return Got.UNWANTED
            if want.sources:
                source, turn = want.sources[0], None
                if not self._is_gone(want, source) and (turn := await self._borrow(want, source)) is None:
                    self._silent_at[source] = now()
                del want.sources[0]
                want.sources += [source] * (turn == Turn.WAIT)
                got = Got.UNREACHED if turn in (None, Turn.UNSURE) else got
            elif who_has:
                (found, have_all_answered), who_has = await who_has(name), None
                couriers = (Stranger(at) for at, time in self._couriers.items() if now() - time < COURIER_S)
                self._add_sources(want, [*found, *couriers])
                got = max(got, Got.LOST if have_all_answered else Got.ABSENT)
            else:
                return Got.UNREACHED if self.port.is_unsure(name) else got
        return Got.HERE

    async def _take_room(self, want: _Want) -> None:
        """Beside what the other fetches have yet to write. Raises DiskError."""
        async with self._taking_room:
            bundles = [each.bundle for each in self._coming if each.has_room or each is want]
            needed_bytes = RESERVE_BYTES + sum(each.size for each in bundles)
            if needed_bytes > await self.deadlines.wait("room", self.port.free_bytes):
                written = await self.deadlines.wait("names", self.port.names)
                needed_bytes -= sum(written.get(each.name, 0) for each in bundles)
                if needed_bytes > await self.deadlines.wait("room", self.port.free_bytes):
                    raise DiskError(f"the disk is too full for weights of {want.bundle.size:,} bytes")
            want.has_room = True

    async def _borrow(self, want: _Want, source: int) -> Turn | None:
        """Fetches for as long as it has a turn. None if the source is silent, or nothing comes from it."""
        number, arrived_bytes, moved_at = next(self._numbers), 0, now()

        def progress(more_bytes: int) -> None:
            nonlocal arrived_bytes, moved_at
            arrived_bytes, moved_at = arrived_bytes + more_bytes, now()
            want.arrived_bytes += more_bytes
            want.moved_at = self._moved_at = moved_at

        def ask() -> asyncio.Future[Turn | None]:
            request = Borrow(number, want.bundle, want.priority, now() - want.since, arrived_bytes)
            return self._rpc.call(source, request, ASK_S, TRIES)

        async def fetch(address: str) -> bool | DiskError:
            want.is_fetching = True
            try:
                return await self.port.fetch(want.bundle, address, progress, lambda: resolve(arrived, None))
            except DiskError as error:
                return error
            finally:
                want.is_fetching = False

        outcome: bool | DiskError | None = None
        arrived: asyncio.Future[object] = asyncio.get_running_loop().create_future()
        want.is_waiting = (turn := await ask()) == Turn.WAIT
        if want.is_waiting:
            progress(0)
        elif turn == Turn.GO:
            fetching, began, hangs = self._spawn(fetch(self._address_of(source))), now(), False
            fetching.add_done_callback(lambda _: resolve(arrived, None))
            while turn == Turn.GO and not (await asyncio.wait([arrived], timeout=RENEW_S))[0]:
                if now() - began > QUANTUM_S and arrived_bytes > QUANTUM_BYTES:
                    want.since = began = now()
                has_stalled = now() - moved_at > STALLED_S + min(want.bundle.size / SYNC_BYTES_PER_S, 5 * STALLED_S)
                if has_stalled or want.is_abandoned:
                    turn, hangs = None, has_stalled and self.port.waits_for_the_disk(want.bundle.name)
                else:
                    either: list[asyncio.Future[object]] = [asking := ask(), arrived]  # type: ignore[list-item]
                    await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
                    turn = turn if asking.cancel() else asking.result()
            if not arrived.done():
                fetching.cancel()
            elif not fetching.done():
                self._rpc.call(source, Return(number, arrived_bytes), ANSWER_S, tries=2)
                resolve(want.arrived, None)
                self._coming.pop(want, None)
                self._begin(self._coming)
                want.moved_at = now() + want.bundle.size / SYNC_BYTES_PER_S
                want.synced_by = self.deadlines.watch(want, fetching, want.bundle.size, is_sync=True)
                if await fetching is True:
                    return Turn.GO
            await asyncio.wait([fetching])
            outcome = DiskHangs() if hangs else None if fetching.cancelled() else fetching.result()
        if outcome is False:  # the source may have just found its copy damaged
            turn = Turn.LACKS if await ask() == Turn.LACKS else Turn.WAIT if arrived_bytes else None
        self._rpc.call(source, Return(number, arrived_bytes), ANSWER_S, tries=2)
        if isinstance(outcome, DiskError):
            raise outcome
        return turn

    def _address_of(self, peer: int) -> str:
        row = self._members.rows.get(peer)
        return peer.address if isinstance(peer, Stranger) else row.address if row else ""

    def _note(self, error: DiskError) -> None:
        self.no_room_at = now()
        self._store.note_failure(error)
