"""The best of each lineage, read from the peers that made them.

They are island state and no part of the leaderboard or the archive, so P2 covers them, and P1 and P8 are untouched.

Each peer keeps the bests of its own leading lineages, and most of those are far behind the ring's. Large weights would
be most of every copy of its state. So the first live peer keeps polling for the leading bests that have their copies,
and each poll tells what the last one found. A peer drops a best with a bundle that those outdo, once no island has it.
"""

import asyncio
import itertools
from collections.abc import Callable, Iterable
from typing import NamedTuple

from evoring.model import views
from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.rpc.calls import Message
from evoring.peer.rpc.scatter_gather import Query, Replies, ScatterGather
from evoring.peer.search.state import State

LEADING = 32  # lineages of the ring whose bests keep their bundles
POLL_S = 5.0


class LineageBest(NamedTuple):
    score: float
    id: bytes
    lineage: str

    @classmethod
    def of(cls, record: Record, sign: float) -> "LineageBest":
        return cls(record.fitness * sign + 0.0, record.id, record.lineage)

    def view(self, sign: float, alive: bool) -> views.LineageBest:
        return views.LineageBest(self.id.hex(), self.score * sign + 0.0, self.lineage, alive)


def best_of_each(found: Iterable[LineageBest]) -> list[LineageBest]:
    """Best first. Lineages that have arrived at one structure share one row (P3)."""
    return sorted({each.id: each for each in reversed(_by_lineage(found))}.values(), reverse=True)


def led_by(head: LineageBest, found: Iterable[LineageBest]) -> list[LineageBest]:
    """A higher score than that of the ring's best does not have its copies yet, and naming it would break P4."""
    others = (each for each in found if each.score <= head.score and each.lineage != head.lineage)
    return [head, *(each for each in best_of_each(others) if each.id != head.id)]


def _by_lineage(found: Iterable[LineageBest]) -> list[LineageBest]:
    return sorted({each.lineage: each for each in sorted(found)}.values(), reverse=True)


class Bests(Message, frozen=True):
    bests: list[LineageBest]
    alive: set[str]  # the lineages that head an island


class AskLineages(Query[Bests], frozen=True):
    count: int

    def combine(self, answers: list[Bests]) -> Bests:
        """A lineage that shares a row is passed on too, or a worse result might be taken for its best."""
        bests = _by_lineage(itertools.chain.from_iterable(each.bests for each in answers))
        ids = {each.id for each in best_of_each(bests)[: self.count]}
        alive = {lineage for each in answers for lineage in each.alive}
        return Bests([each for each in bests if each.id in ids], alive)


class AskCopied(AskLineages, frozen=True):
    awaits_the_slow = False
    leading: list[LineageBest]  # as the last poll found them


class Lineages:
    def __init__(
        self,
        ctx: Context,
        state: State,
        scatter: ScatterGather,
        has_orphans: Callable[[], bool],
        replicator: Callable[[], Replicator],
    ) -> None:
        self._leading: list[LineageBest] = []
        self._replicator = replicator
        self._has_orphans = has_orphans
        self._ctx = ctx
        self._state = state
        self._islands = state.islands
        self._scatter = scatter
        ctx.rpc.serve(AskLineages, self._on_ask)
        ctx.rpc.serve(AskCopied, self._on_ask_copied)

    async def run(self) -> None:
        ctx, leading = self._ctx, list[LineageBest]()
        await ctx.bundles.in_use.wait()
        while True:
            await asyncio.sleep(ctx.tick_in(POLL_S))
            if ctx.members.alive()[:1] == [ctx.me] and not ctx.health.is_overloaded:
                leading = (await self._scatter.poll(AskCopied(LEADING, leading))).answer.bests
            else:
                leading = []

    def drop_the_outdone(self) -> None:
        rows, by_lineage = best_of_each(self._leading), {each.lineage: each for each in self._leading}
        last = rows[-1] if len(rows) >= LEADING else None
        bests = self._islands.bests.values() if rows else ()
        for record in [each for each in bests if each.bundle and each.id not in self._islands]:
            best = LineageBest.of(record, self._ctx.sign)
            if best.score < (by_lineage.get(best.lineage) or last or best).score:
                self._islands.drop(record)

    def _on_ask_copied(self, query: AskCopied, sender: int) -> Bests:
        self._leading = query.leading
        copied = filter(self._replicator().is_a_copied_best, self._islands.bests.values())
        return query.combine([Bests([LineageBest.of(record, self._ctx.sign) for record in copied], set())])

    async def top(self, count: int) -> Replies[Bests]:
        return await self._scatter.search(AskLineages(count), lambda _: False)

    def kept(self, id: bytes) -> list[Record]:
        return [record for record in self._bests() if record.id == id]

    def _bests(self) -> list[Record]:
        """With those whose weights are only away."""
        away = (each.record for each in self._state.set_aside if each.is_best and not each.is_gone)
        return [*self._islands.bests.values(), *away]

    def _on_ask(self, query: AskLineages, sender: int) -> Bests | None:
        if not self._state.is_restored or self._has_orphans():  # it then counts as unreachable
            return None
        bests = [LineageBest.of(record, self._ctx.sign) for record in self._bests()]
        return query.combine([Bests(bests, {record.lineage for record in self._islands.heads()})])
