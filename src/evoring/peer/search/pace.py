"""How many children a peer has under way, and how many of them go into one order.

A child that is bred far ahead has stale parents, and one that is bred too late leaves an evaluator idle. A large order
costs the peer less for each child, but only one worker can take it.

The wide island's parents are out of date within one evaluation, so its children are bred just in time. The other
islands gain variety from a queue, which is also cheaper. So the queue returns as the wide island's share falls.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable, Sequence

from evoring.peer.context import Context
from evoring.peer.ports import batch_s
from evoring.peer.search.claimant import Claimant
from evoring.peer.search.islands import Islands

AHEAD_BATCHES = 3.5  # a child is bred in one, claimed in the next, and queued in the third
AHEAD_JOBS = 2  # for the whole peer
MAX_AHEAD_JOBS = 256  # for each evaluator
MAX_AHEAD_BYTES = 2_000_000  # of structures, which travel in every manifest
BREEDING_AHEAD_S = 0.5  # for each evaluator. Breeding goes first, so more would keep the children from being evaluated
SAMPLES_QUEUE_S, SAMPLES_QUEUED = 0.02, 2  # for each evaluator, or it would wait for the peer; and at most
LOW_S = 0.4
SLOW_S = 0.25
STALE_SHARE = 0.25  # of an island, that may be replaced while a quick child is under way
ORDER_S = 0.02
SHARED_S = 0.003
ORDERS_AHEAD = 3  # for each evaluator, if the children suffice
HAND_OVER_S = 0.0005  # from an evaluator's end of one child until it has the next, but for breeding and the claim
HAND_OVER_PER_SLOT_S = 25e-6
IDLE_SLOTS = 0.05  # that may wait for fresh children, on average
BATCHES_BYTES = 16_000_000  # in place of MAX_AHEAD_BYTES
NO_MODEL_S = 0.6e-3  # for breeding and evaluation
AVERAGED = 32
LEAST_S = 1e-4  # that a job counts as taking


class Pace:
    def __init__(self, ctx: Context, islands: Islands, slots: int, claimant: Claimant) -> None:
        self._claimant = claimant
        self.slots = slots
        self.batch = 0  # the evaluator's
        self.structure_bytes = 1  # the largest so far
        self.samples_ahead: Callable[[], int] = int  # as in `Sampler.ahead`
        self._ctx = ctx
        self._islands = islands
        # Both are by whether the child has parents, or a cheap fill would queue minutes of stale children.
        self._evaluation_s = {False: 1.0, True: 1.0}
        self._bred_s: deque[float] = deque(maxlen=AVERAGED)  # the mean of each batch
        self._breeding_s = {False: math.inf, True: math.inf}

    @property
    def cost_s(self) -> float:
        """Of an evaluation of the kind that is now being bred."""
        return self._evaluation_s[not self._islands.is_starting]

    @property
    def bred_cost_s(self) -> float:
        """Of an evaluation of a child with parents. It is steadier than `cost_s`, for work that is begun far ahead."""
        return statistics.fmean(self._bred_s) if self._bred_s else self._evaluation_s[False]

    def note_evaluations(self, has_parents: bool, seconds: Sequence[float]) -> None:
        if seconds:
            estimate_s, sample_s = self._evaluation_s[has_parents], max(statistics.fmean(seconds), LEAST_S)
            self._bred_s += [sample_s] * has_parents
            kept = (0.5 if sample_s > estimate_s else 0.7) ** len(seconds)
            self._evaluation_s[has_parents] = sample_s + (estimate_s - sample_s) * kept

    def note_breeding(self, has_parents: bool, children: int, seconds: float) -> None:
        estimate_s, sample_s = self._breeding_s[has_parents], max(seconds / children, LEAST_S)
        older_s = 0.0 if estimate_s == math.inf else (estimate_s - sample_s) * 0.75**children
        self._breeding_s[has_parents] = sample_s + older_s

    def ahead(self, has_parents: bool = False) -> int:
        """How many children may be under way, or how many of them may have parents.

        The evaluators share what is spare. Quick ones are held to a part of the population, or to the results that
        would replace such a part, if few do. On a swamped peer slow ones wait for each child, which eases the load.
        So they do in a small search with a model, to which a child that has waited for an evaluation is worth little.
        """
        slots, cost_s = self.slots, self._evaluation_s[True] if has_parents else self.cost_s
        if self.batch:  # one for each evaluator, and one that is being bred
            return max(min(self.batch * (slots + 1), BATCHES_BYTES // self.structure_bytes), 2 * slots)
        if samples := self.samples_ahead():
            most = slots + math.ceil(slots * min(LOW_S / self._evaluation_s[True], MAX_AHEAD_JOBS))
            spare = int(slots * min(SAMPLES_QUEUE_S / self._evaluation_s[True], SAMPLES_QUEUED))
            return max(min(samples, most), slots + max(AHEAD_JOBS, slots // 4, spare))
        if cost_s >= SLOW_S and (self._ctx.health.is_swamped or self._islands.every_result_counts):
            return slots
        jobs = slots + AHEAD_JOBS + math.ceil(slots * min(AHEAD_BATCHES * batch_s(cost_s) / cost_s, MAX_AHEAD_JOBS))
        if cost_s >= ORDER_S and jobs > (fresh := self._fresh(cost_s)):
            jobs = fresh + int((jobs - fresh) * (1 - self._islands.wide_share) ** 4)
        if not self._has_dropped_its_model(cost_s):
            jobs = min(jobs, self._ctx.run.islands.lookahead * slots or jobs)
        most = 8 * slots + len(self._islands.slots) // 4
        if jobs > most and cost_s < ORDER_S:
            most = max(most, int(STALE_SHARE * self._islands.turnover()))
        return min(jobs, most, max(MAX_AHEAD_BYTES // self.structure_bytes, 2 * slots))

    def _fresh(self, cost_s: float) -> int:
        """The fewest that keep the evaluators busy. By Little's law, so many are between two evaluations."""
        between = self.slots * (self._claimant.wait_s + HAND_OVER_S + self.slots * HAND_OVER_PER_SLOT_S) / cost_s
        spare = 0 if between < IDLE_SLOTS else 1 + math.ceil(AHEAD_BATCHES * between)
        return self.slots + max(spare, self._claimant.late())

    def _has_dropped_its_model(self, cost_s: float) -> bool:
        """As `minimize` does where that does not pay. Its children then need no fresh parents."""
        run = self._ctx.run
        return (
            cost_s + self._breeding_s[True] < NO_MODEL_S and run.problem.is_a_call and not run.stop.counts_evaluations
        )

    def most_breeding(self, has_parents: bool) -> int:
        return math.ceil(self.slots * max(1.0, BREEDING_AHEAD_S / self._breeding_s[has_parents]))

    def runs_low(self, evaluations: int) -> bool:
        queued = evaluations - self.slots
        return queued * self.cost_s < LOW_S * self.slots or queued <= self.slots

    def evaluations_per_order(self, room: float) -> int:
        """`room` is how many children may be under way, so orders shrink to one as a budget runs out."""
        if self.batch:
            return min(self.batch, math.ceil(room / self.slots)) if room > 0 else self.batch
        return max(1, int(self._order_s(room) / self.cost_s))

    def children_per_order(self, has_parents: bool, room: float) -> int:
        """Quick children are bred together, while their code is in the cache, also if their evaluations are slow."""
        return max(1, int(self._order_s(room) / self._breeding_s[has_parents]))

    def least_per_order(self) -> int:
        """Of breeding. Sharing fewer among idle evaluators would cost the peer more time than it saves them."""
        return max(1, int(SHARED_S / self._breeding_s[True])) if self.cost_s < ORDER_S else 1

    def _order_s(self, room: float) -> float:
        """The queue of a distribution or a free function is short, and an order for each child would swamp the peer."""
        least_s = SHARED_S if self.samples_ahead() or self._has_dropped_its_model(self.cost_s) else 0.0
        return min(ORDER_S, max(least_s, room * self.cost_s / (ORDERS_AHEAD * self.slots)))
