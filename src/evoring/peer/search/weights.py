"""Stands between the breeder and the evaluator where weights are bundles.

A result is passed on only once its bundle is synced, so no commit names bytes that a power cut could take. An order
is passed on only once its parents' bundles are here, so a migrant costs nothing until it is chosen.

A member whose bytes no peer in reach has leaves its island, and a child that waits for it is evaluated without parents.
A result leaves the outbox only when every member lacks them (P8). Both return with their bytes, however late.
"""

import asyncio
import enum
import math
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from evoring.model.record import Bundle, Record
from evoring.peer.context import Context
from evoring.peer.orders import WITHDRAWN, Bred, Breed, Evaluated, Failed, Job, Output, Parents
from evoring.peer.ports import DiskError, Evaluator
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.deadlines import DiskHangs
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.stock import likely_sources
from evoring.peer.search.pace import AHEAD_JOBS
from evoring.peer.search.passing_on import HAND_OVER_S
from evoring.peer.search.state import State
from evoring.peer.waiting import now

LOOK_EVERY_S = 1.0
PATIENCE_S = 15.0  # with peers that may have the bytes of this peer's own work
SET_ASIDE_LOOK_S = 5.0
LIMITING_SHARE = 0.15  # of the evaluators' time
LOOKS_AVERAGED = 20
REFUSED_S = 120.0  # after which a result that the disk does not take is evaluated again
SYNC_S, SLOWEST_BYTES_PER_S = 5.0, 10e6  # a disk that is slower is taken to hang
NOT_SYNCED = "this machine's disk did not take the result's weights"


class Limit(enum.IntEnum):
    """What keeps evaluators idle."""

    NONE = 0
    LINK = 1  # or the holders' disks
    DISK = 2
    TURNS = 3  # in the project's folder


class Weights:
    def __init__(
        self,
        ctx: Context,
        evaluator: Evaluator,
        state: State,
        holders: Callable[[], list[int]],
        on_outputs: Callable[[list[Output]], None],
        held_back_share: Callable[[], float],
        begun: Callable[[], int],
    ) -> None:
        """`holders()` have copies of the islands. `on_outputs` gets those that were held back.

        `held_back_share()` is the share of the evaluators that the copies keep idle.
        `begun()` counts the evaluations that have been ordered, and whose outcomes have not been passed on.
        """
        self.given_up = 0  # results of this peer whose bytes it could not get back
        self.waiting: dict[int, Job] = {}  # orders, by their first job
        self._ctx = ctx
        self._bundles = ctx.bundles
        self._evaluator = evaluator
        self.dispatch: Callable[[Sequence[Job]], None] = lambda orders: evaluator.submit(orders)  # those that are ready
        self._state = state
        self._holders = holders
        self._on_outputs = on_outputs
        self._last_held: asyncio.Task[None] | None = None
        self._held_back_share = held_back_share
        self._begun = begun
        self._held = 0  # outcomes that wait for a sync, their own or an earlier one
        self._syncing: dict[int, float] = {}  # by job: when that sync is overdue
        self._idle_shares = dict.fromkeys((Limit.LINK, Limit.DISK), 0.0)  # lately
        self._mending: set[Bundle] = set()
        self._reported: set[Bundle] = set()
        self._lost: dict[Bundle, float] = {}  # those that every member has lacked: when each was last sought

    @property
    def limit(self) -> Limit:
        limit, share = max(self._idle_shares.items(), key=lambda each: each[1])
        return limit if share > LIMITING_SHARE else Limit.NONE

    @property
    def has_refused_results(self) -> bool:
        """Some wait for a disk that has just failed to sync their bundles, or that hangs."""
        has_failed = now() - self._bundles.no_room_at < 2 * LOOK_EVERY_S
        return any(has_failed or due < now() for due in self._syncing.values())

    @property
    def is_held_up(self) -> bool:
        """Whether all outcomes wait behind one whose sync hangs."""
        return bool(self._syncing) and self._bundles.deadlines.hangs

    def submit(self, orders: list[Job]) -> None:
        if self._bundles.in_use.is_set():
            orders = [part for order in orders for part in self._ready_parts(order)]
        if orders:
            self.dispatch(orders)

    def withdraw(self) -> None:
        self._evaluator.withdraw()
        for order in self.waiting.values():
            self._ctx.spawn(self._give_back(order))
        self.waiting.clear()

    def synced(self, outputs: list[Output]) -> list[Output]:
        """Those that need not wait. Outcomes keep their order, since a session's count means its first so many."""
        results = [record for output in outputs if isinstance(output, Evaluated) for record in output.kept.values()]
        if (self._last_held is None or self._last_held.done()) and not [record for record in results if record.bundle]:
            return outputs
        for output in outputs:
            if isinstance(output, Evaluated):
                for offset in range(len(output.jobs)):
                    self._last_held = self._ctx.spawn(self._pass_on(_single(output, offset), self._last_held))
            elif isinstance(output, Failed):
                self._last_held = self._ctx.spawn(self._pass_on(output, self._last_held))
        return [output for output in outputs if isinstance(output, Bred)]

    async def run(self) -> None:
        """Gets back the bytes of this peer's own work, after a restore from a copy or after damage."""
        await self._bundles.in_use.wait()
        while True:
            self._look_for_the_lacking()
            slots = max(self._evaluator.slots, 1)
            idle = min(slots, slots - (self._begun() - self._held), len(self._syncing) - AHEAD_JOBS)
            syncing_share = max(idle, 0) / slots
            for limit, share in ((Limit.LINK, self._held_back_share()), (Limit.DISK, syncing_share)):
                self._idle_shares[limit] += (share - self._idle_shares[limit]) / LOOKS_AVERAGED
            await asyncio.sleep(self._ctx.tick_in(LOOK_EVERY_S))

    async def _pass_on(self, output: Output, before: asyncio.Task[None] | None) -> None:
        record, made = None, 0.0
        self._held += 1
        if isinstance(output, Evaluated) and output.kept:
            record, made = output.record, output.began[0] + output.seconds[0] + HAND_OVER_S
        with self._bundles.holding([bundle := record.bundle if record else None]):
            if record and bundle:
                self._state.outbox.expect(record, max(0.0, self._ctx.evaluators_clock() - made))
                self._syncing[output.job] = now() + SYNC_S + bundle.size / SLOWEST_BYTES_PER_S
                self._state.unsynced[output.job] = self._ctx.wall_clock()
                if not await self._sync(bundle, is_awaited=output.job in self._state.submitted):
                    self._state.outbox.expected.pop(record.id, None)
                    output = Failed(output.job, NOT_SYNCED, "", 0.0, began=False)
                del self._syncing[output.job], self._state.unsynced[output.job]
            if before:
                await before
            self._held -= 1
            self._state.note_spooled(bundle)
            self._on_outputs([output])

    async def _sync(self, bundle: Bundle, is_awaited: bool) -> bool:
        """A client does not wait for a disk that hangs, since another peer can evaluate its structure."""
        ends = math.inf
        while now() < ends:
            try:
                return await self._bundles.adopt(bundle)
            except DiskError as error:
                ends = min(ends, now() + (0.0 if is_awaited and isinstance(error, DiskHangs) else REFUSED_S))
            await asyncio.sleep(LOOK_EVERY_S)
        return self._bundles.has(bundle.name)

    def _are_here(self, parents: Parents) -> bool:
        return self._bundles.has_all(filter(None, [parent.bundle for parent in parents]))

    def _ready_parts(self, order: Job) -> Iterator[Job]:
        if all(map(self._are_here, order.parents)):
            yield order
        elif isinstance(order, Breed) and len(order.jobs) > 1:
            for job, parents in zip(order.jobs, order.parents, strict=True):
                yield from self._ready_parts(Breed(job, self._ctx.rng.getrandbits(63), [parents]))
        else:
            self.waiting[order.job] = order
            self._ctx.spawn(self._supply(order))

    async def _supply(self, order: Job) -> None:
        async def fetch(parent: Record, bundle: Bundle) -> Got:
            sources = self._sources(parent, bundle)
            got = await self._bundles.obtain(bundle, sources, Priority.FIRST_COPY, lambda: order.job in self.waiting)
            if Got.HERE < got < Got.UNWANTED and bundle not in self._state.owed():
                if parent.id in self._state.islands:
                    self._state.islands.drop(parent)
                    self._ctx.log("migrant_dropped", id=parent.id.hex(), bundle=bundle.name.hex())
                return Got.HERE
            return got

        parents = {bundle: parent for some in order.parents for parent in some if (bundle := parent.bundle)}
        fetches = [self._ctx.spawn(fetch(parent, bundle)) for bundle, parent in parents.items()]
        if may_yet_come := any(await asyncio.gather(*fetches)):
            await asyncio.sleep(LOOK_EVERY_S)
        if self.waiting.pop(order.job, None) is None:
            return
        if all(map(self._are_here, order.parents)):
            self.dispatch([order])
        elif may_yet_come or isinstance(order, Breed):
            await self._give_back(order)
        else:
            self._evaluator.submit([replace(order, parents=[p if self._are_here(p) else () for p in order.parents])])

    async def _give_back(self, order: Job) -> None:
        self._on_outputs([Failed(job, WITHDRAWN, "", 0.0) for job in order.jobs])

    def _look_for_the_lacking(self) -> None:
        """Each search asks the whole ring. So those that count as lost take turns, until any bundle is back."""
        state, has = self._state, self._bundles.has
        if state.take_back():
            self._lost.clear()
        lacking = {bundle: record for bundle, record in state.owed().items() if not has(bundle.name)}
        self.given_up -= sum(has(bundle.name) for bundle in self._reported)
        self._reported.intersection_update(lacking)
        if self._lost:
            idle = lacking.keys() - {record.bundle for record in state.in_use()}
            self._lost = {bundle: at for bundle, at in self._lost.items() if bundle in idle}
        due = [bundle for bundle in lacking if bundle not in self._lost]
        if self._lost and now() - max(self._lost.values()) >= SET_ASIDE_LOOK_S:
            due.append(oldest := min(self._lost, key=self._lost.__getitem__))
            self._lost[oldest] = now()
        for bundle in due:
            if bundle not in self._mending:
                self._mending.add(bundle)
                self._ctx.spawn(self._mend(lacking[bundle], bundle))

    async def _mend(self, record: Record, bundle: Bundle) -> None:
        state, failing_since = self._state, math.inf
        while bundle in state.owed():
            sources = self._sources(record, bundle)
            got = await self._bundles.obtain(bundle, sources, Priority.FURTHER_COPIES, lambda: bundle in state.owed())
            is_gone = got == Got.LOST and await self._bundles.is_gone(bundle)
            if got == Got.HERE or self._bundles.has(bundle.name):
                break
            failing_since = min(failing_since, now()) if got < Got.UNWANTED else math.inf
            if got == Got.LOST or now() - failing_since > PATIENCE_S:
                self._give_up(record, bundle, got == Got.LOST, is_gone)
            if bundle in self._lost:
                break
            await asyncio.sleep(SET_ASIDE_LOOK_S if record.ref in state.set_aside else LOOK_EVERY_S)
        self._mending.remove(bundle)

    def _give_up(self, record: Record, bundle: Bundle, for_good: bool, is_gone: bool) -> None:
        """Several results may have the same weights."""
        for each in self._state.in_use():
            if each.bundle == bundle:
                self._state.give_up(each, for_good)
        for absentee in self._state.set_aside:
            absentee.is_gone |= is_gone and absentee.record.bundle == bundle
        if for_good:
            self._lost[bundle] = now()
        if bundle not in self._reported:
            self._reported.add(bundle)
            self.given_up += 1
            self._ctx.log("weights_lost", id=record.id.hex(), bundle=bundle.name.hex())
        self._on_outputs([])

    def _sources(self, record: Record, bundle: Bundle) -> list[int]:
        if bundle.name in self._state.borrowed:
            return likely_sources(self._ctx, record)
        return self._ctx.rng.sample(holders := self._holders(), len(holders))


def _single(output: Evaluated, offset: int) -> Evaluated:
    one = slice(offset, offset + 1)
    return replace(
        output,
        job=output.job + offset,
        fitness=output.fitness[one],
        began=output.began[one],
        seconds=output.seconds[one],
        metrics={0: output.metrics[offset]} if offset in output.metrics else {},
        kept={0: output.kept[offset]} if offset in output.kept else {},
        traits={0: output.traits[offset]} if offset in output.traits else {},
    )
