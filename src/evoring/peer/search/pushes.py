"""Keeps the replicas of the wide island alike, within a budget of bytes. See journal/wide-island.md.

A peer *pushes* a good result to all others at once. Each keeps an account of *credit*, which grows at the budget's
rate and is charged for every push, whoever sent it. So all accounts are about equal, and they need no messages of their
own. The lower the credit, the better a result must rank to be pushed, so the budget goes to the ring's best.

A push may be lost, and nothing waits for one. Every peer soon gets the ring's listed best anyway, which mends a
replica after a loss, a restart or a partition. Copies come first (P2, P9): a link that is short of room gets no push.
The news of a fluke may be lost too, or its finder. So what the listed best fails to reach in time is dropped.
"""

import asyncio
from collections.abc import Callable

from evoring.model.record import Record
from evoring.peer.archive.lookup import Lookup
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Trend
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.replication.crossing import LARGE_BYTES
from evoring.peer.replication.scheduler import Scheduler
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.peer.search.islands import Islands
from evoring.peer.search.wide import SIZE, WideIsland
from evoring.peer.waiting import now

PUSHES_PER_S = 28  # that any peer may hear, and on average send
BYTES_PER_S = 36_000  # likewise
MOST_PUSHES_PER_S = 100  # where all peers make many results
ENVELOPE_BYTES = 150
BURST_S = 2.0
WAIT_SHARE = 0.05  # of the time between two pushes
NOISY_LIFE_CHILDREN = 32  # of the whole ring, or as long as pushes need to refill a replica
YOUNGEST_EVALUATIONS = 4  # the age of a run as it begins
UNLISTED_S, UNLISTED_EVALUATIONS = 5.0, 6  # together, after which a true record would be listed (P8)


class Push(Request[None], frozen=True):
    traffic = "pushes"
    record: Record


class Pushes:
    def __init__(
        self,
        ctx: Context,
        scatter: ScatterGather,
        islands: Islands,
        register: Register,
        lookup: Lookup,
        replicator: Replicator,
        uplink: Scheduler,
        elapsed_s: Callable[[], float],
        evaluation_s: Callable[[], float],
    ) -> None:
        self._ctx, self._scatter, self._islands, self._register = ctx, scatter, islands, register
        self._lookup, self._replicator, self._uplink = lookup, replicator, uplink
        self._elapsed_s, self._evaluation_s = elapsed_s, evaluation_s
        self._credit, self._counted_at = 1.0, now()
        self._is_waiting = False
        self._listed: Record | None = None
        self._unlisted: dict[float, float] = {}  # since when each merit has been above the listed best
        scatter.subscribe(Push, self._on_push, self._has_room_for)

    def begin(self) -> None:
        """A peer that is new to a run has not seen its gains, and must not take its own first results for them."""
        if (wide := self._islands.wide) and not wide.trend.loss and (best := self._register.run_state.best):
            wide.trend = Trend(best.score, momentum=0.0)
        self._counted_at = now()
        self.look()

    def look(self) -> None:
        """Call after new results."""
        if (wide := self._islands.wide) is None:
            return
        if (listed := self._lookup.best_record) and listed is not self._listed:
            self._listed = listed
            self._islands.hear_of(listed)
            self._drop_the_unlisted(wide, listed)
        self._pass_time(wide)
        if not self._is_waiting and self._ctx.members.size > 1 and (rank := wide.news()[0]) < self._credit:
            self._is_waiting = True
            self._ctx.spawn(self._push(wide, rank))

    def _drop_the_unlisted(self, wide: WideIsland, listed: Record) -> None:
        """Only when the listed best has risen, which it cannot on a smaller side."""
        if self._ctx.run.problem.noisy or wide.trend.best is None:
            return
        merits = wide.trend.best, *(each.merit for each in wide.entries)  # the first outlives a restart
        above = (merit for merit in merits if merit > self._ctx.sign * listed.fitness)
        self._unlisted = {merit: self._unlisted.get(merit, now()) for merit in above}
        overdue = now() - UNLISTED_S - UNLISTED_EVALUATIONS * self._evaluation_s()
        if flukes := {merit for merit, since in self._unlisted.items() if since < overdue}:
            wide.entries = [each for each in wide.entries if each.merit not in flukes]
            wide.trend.best = wide.entries[0].merit if wide.entries else None

    async def _push(self, wide: WideIsland, rank: float) -> None:
        """Evaluations of equal length end together all over the ring. So the best go first, and silence the rest."""
        await asyncio.sleep(WAIT_SHARE / self._per_s * (1 + rank / SIZE + self._ctx.rng.random()))
        self._is_waiting, health, (rank, entry) = False, self._ctx.health, wide.news()
        is_short = self._replicator.lacks_room or health.has_a_full_link or health.is_overloaded
        if entry and rank < self._credit and not is_short:
            self._credit, entry.is_known = self._credit - 1, True
            self._scatter.broadcast(Push(entry.record))

    def _on_push(self, push: Push, sender: int) -> None:
        if (wide := self._islands.wide) and push.record.is_intact():
            self._pass_time(wide)
            self._credit = max(self._credit - 1, -2.0 * SIZE)
            self._islands.hear_of(push.record)

    def _has_room_for(self, peer: int) -> bool:
        ctx = self._ctx
        is_slow = ctx.health.has_poor_link(peer) or not ctx.members.is_prompt(peer)
        is_a_risk = self._uplink.crossing.is_doubtful or self._size_bytes >= LARGE_BYTES  # it may just have slowed
        return not (is_slow or self._uplink.is_busy or (is_a_risk and ctx.is_remote(peer)))

    @property
    def _size_bytes(self) -> int:
        wide = self._islands.wide
        return len(wide.entries[0].record.body) if wide and wide.entries else 0

    @property
    def _per_s(self) -> float:
        """A peer may also hear half as many as it makes, since it copies each of those several times meanwhile."""
        made_per_s = self._ctx.members.placement.narrowest / self._evaluation_s()
        least = min(PUSHES_PER_S, BYTES_PER_S / (self._size_bytes + ENVELOPE_BYTES))
        return max(least, min(made_per_s / 2, MOST_PUSHES_PER_S))

    def _pass_time(self, wide: WideIsland) -> None:
        passed_s, self._counted_at = now() - self._counted_at, now()
        per_s = self._per_s
        self._credit = min(self._credit + passed_s * per_s * wide.share, SIZE, max(1.0, BURST_S * per_s))
        wide.is_noisy = self._ctx.run.problem.noisy
        if wide.is_noisy:
            cores = len(self._ctx.members.alive()) * self._ctx.place.capacity or 1
            life_s = max(NOISY_LIFE_CHILDREN * self._evaluation_s() / cores / wide.share, SIZE / per_s)
            wide.forget(passed_s / life_s)
        age_s = max(self._elapsed_s() - passed_s, 0.0) + YOUNGEST_EVALUATIONS * self._evaluation_s()
        wide.grow_older(1 + passed_s / age_s)
