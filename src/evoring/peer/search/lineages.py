"""The best of each lineage, read from the peers that made them.

They are island state and no part of the leaderboard or the archive, so P2 covers them, and P1 and P8 are untouched.
"""

import itertools
from collections.abc import Callable, Iterable
from typing import NamedTuple

from evoring.model import views
from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Message
from evoring.peer.rpc.scatter_gather import Query, Replies, ScatterGather
from evoring.peer.search.state import State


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


class Lineages:
    def __init__(self, ctx: Context, state: State, scatter: ScatterGather, has_orphans: Callable[[], bool]) -> None:
        self._has_orphans = has_orphans
        self._ctx = ctx
        self._state = state
        self._islands = state.islands
        self._scatter = scatter
        ctx.rpc.serve(AskLineages, self._on_ask)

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
