"""The calls of `breed` that go to the breeders: how many to begin, what they may see, and taking each answer once.

A call is slow and is paid for, so no more are begun than the evaluators and the run's end leave a use for.

The breeders keep an answer on disk until a commit has its child and its cost. The state names the answers that it has
taken until they are deleted. So a crash at any moment neither loses an answer nor counts it twice.
"""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable, Sequence

from evoring.model.costs import PER_UNIT, millionths
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.orders import Answer, Breed, Call, Failed, FailedChild, Parents
from evoring.peer.ports import Breeders, batch_s
from evoring.peer.search.child import Child
from evoring.peer.search.islands import OPEN
from evoring.peer.search.pace import Pace
from evoring.peer.search.pooled import PooledIslands
from evoring.peer.search.state import State
from evoring.peer.waiting import AutoResetEvent, now

SHOWN = 8  # failures, and elites
TIMED, LEAST_TIMED = 64, 8  # calls
FIRST_CALL_S = 10.0  # until one has been timed
QUEUE_MARGIN = 1.25
LEAST_NEW_SHARE = 0.1
LONGEST_REST_S = 60.0


class Calls:
    def __init__(
        self,
        ctx: Context,
        breeders: Breeders | None,
        state: State,
        replicator: Replicator,
        pace: Pace,
        wake: AutoResetEvent,
    ) -> None:
        self.open: dict[int, tuple[int, float]] = {}  # by job: its island, and when it was ordered
        self.resting = 0  # breeders, or else evaluators, that have met a rate limit
        self.left_s: Callable[[], float] = lambda: math.inf  # of the run
        self._ctx = ctx
        self._breeders = breeders
        self._state = state
        self._replicator = replicator
        self._pace = pace
        self._wake = wake
        self._has_looked = False
        self._failures: defaultdict[int, deque[FailedChild]] = defaultdict(lambda: deque(maxlen=SHOWN))
        self._seconds: deque[float] = deque(maxlen=TIMED)
        self._ended: deque[float] = deque(maxlen=TIMED)
        self._new_share = 1.0  # of recent answers
        self._refusals, self._refused_since = 0, math.inf  # in a row

    @property
    def most(self) -> int:
        """0: the evaluators breed."""
        return self._ctx.run.problem.breeders if self._breeders else 0

    @property
    def earlier(self) -> int:
        """Those that an earlier process has begun."""
        return self._breeders.earlier if self._breeders else 0

    @property
    def are_known(self) -> bool:
        """Those of earlier processes, and their answers."""
        return self._has_looked or not self.most

    @property
    def are_running(self) -> bool:
        return bool(self.open or self.earlier) or not self.are_known

    @property
    def rate(self) -> float:
        """The most new children a second."""
        return self.most / self._new_child_s() if self.most and self._seconds else math.inf

    def free(self) -> int:
        """How many more may begin. None do whose children would be too late for the run's duration."""
        pace, before_it = self._pace, len(self._state.children) + self._new_share * len(self.open)
        queued_s = QUEUE_MARGIN * (before_it - pace.slots) * pace.bred_cost_s / pace.slots
        if not self._has_looked or max(self._next_call_s(), queued_s) >= self.left_s():
            return 0
        return self.most - len(self.open) - self.earlier - self.resting

    def _next_call_s(self) -> float:
        """As long as most have taken. But calls that queue at the model take as long as it needs for them all."""
        if not (seconds := sorted(self._seconds)):
            return 0.0
        between_s = (now() - self._ended[0]) / len(seconds) if len(seconds) >= LEAST_TIMED else 0.0
        return max(seconds[len(seconds) * 3 // 4], len(self.open) * between_s)

    def ahead(self) -> int:
        """How many children may be under way: by Little's law, with two standard deviations to spare."""
        slots, cost_s = self._pace.slots, self._pace.bred_cost_s
        calls = min(self.most, slots * (self._new_child_s() + batch_s(cost_s)) / cost_s)
        return slots + math.ceil(calls + 2 * math.sqrt(calls))

    def _new_child_s(self) -> float:
        """The calls that have not ended count too, or the first quick ones would set the pace."""
        waited_s = [now() - began for _, began in self.open.values()]
        spent_s = sum(self._seconds) + sum(waited_s)
        spent_s = spent_s / len(self._seconds) if self._seconds else max([FIRST_CALL_S, *waited_s])
        return max(spent_s, 1e-3) / max(self._new_share, LEAST_NEW_SHARE)

    def submit(self, order: Breed) -> None:
        """An order of one child, which is among the `open`."""
        assert self._breeders
        (parents,), island = order.parents, self.open[order.job][0]
        failures, timeout_s = tuple(self._failures[max(island, OPEN)]), self._ctx.run.problem.timeout_s
        elites, price = self._elites(parents), (self._state.prices.breeding or 0) / PER_UNIT
        self._breeders.submit(Call(order.job, order.seed, island, parents, elites, failures, timeout_s, price))

    def _elites(self, parents: Parents) -> Parents:
        """Without niches, the other members of the front, or the best of each island."""
        ctx, islands, first = self._ctx, self._state.islands, parents[0]
        own = first.traits and first.traits.niche
        best = islands.elites() if isinstance(islands, PooledIslands) else islands.heads()
        elites = [each for each in best if each.id != first.id]
        drawn = ctx.rng.sample(elites, min(len(elites), 4 * SHOWN))
        others = {(each.traits and each.traits.niche) or each.id: each for each in drawn}
        here = (each for key, each in others.items() if key != own and ctx.bundles.has_all(filter(None, [each.bundle])))
        return tuple(sorted(list(here)[:SHOWN], key=lambda each: -each.fitness * ctx.sign))

    def note_failure(self, child: Child, failure: Failed) -> None:
        if self.most and failure.pruned is None:
            parents, notes = tuple([each.id for each in child.parents]), child.receipt.notes if child.receipt else {}
            failed = FailedChild(child.id, child.structure, parents, failure.error, failure.traceback, notes)
            self._failures[max(child.island, OPEN)].appendleft(failed)

    def note_children(self, bred: int, new: int) -> None:
        self._refusals, self._refused_since = 0, math.inf
        self._new_share += (new / bred - self._new_share) * min(1.0, bred / TIMED)

    def rest(self, asked_s: float) -> bool:
        """The one that was refused does, while the others go on. If it was not told for how long, that grows.

        Gives True if the refusals last so long that people must be told.
        """
        self._refused_since = min(self._refused_since, now())
        ctx, self._refusals = self._ctx, self._refusals + 1
        if self._refusals == self.most or self._refusals == 1 > self.most:
            ctx.log("rate_limited", seconds=asked_s)
        rest_s = asked_s or min(2.0 ** min(self._refusals / (self.most or self._pace.slots), 10) / 2, LONGEST_REST_S)
        self.resting += 1
        ctx.spawn(self._end_rest(rest_s * (1 + ctx.rng.random() / 4)))
        return now() + asked_s - self._refused_since >= LONGEST_REST_S

    async def _end_rest(self, after_s: float) -> None:
        await asyncio.sleep(after_s)
        self.resting -= 1
        self._wake.set()

    def start(self, take: Callable[[Sequence[Answer]], bool]) -> None:
        """`take` gives False if it leaves them for the next process."""
        if self._breeders:
            self._ctx.spawn(self._run(self._breeders, take))

    async def _run(self, breeders: Breeders, take: Callable[[Sequence[Answer]], bool]) -> None:
        answered, answers = self._state.answered, await breeders.salvage()
        done, self._has_looked = [*answered], True
        self._state.salvaged_cost += sum(millionths(each.cost) for each in answers if each.job not in answered)
        while True:
            new = [each for each in answers if each.job not in answered]
            self._seconds += [each.bred.seconds for each in new if each.bred]
            self._ended += [now() for each in new if each.bred]
            if take(new) and (done := done + [each.job for each in answers]):
                answered.update(done)
                self._ctx.spawn(self._forget(breeders, done))
            answers, done = await breeders.answers(), []

    async def _forget(self, breeders: Breeders, jobs: list[int]) -> None:
        while not (await self._replicator.commit() and await breeders.forget(jobs)):
            await asyncio.sleep(self._ctx.round_s)
        self._state.answered.difference_update(jobs)
