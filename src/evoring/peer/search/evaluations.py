"""The children that have gone to the evaluator, and the orders that they went in."""

import math
from collections.abc import Iterable

from evoring.model.generations import CENTRE
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.orders import Evaluate
from evoring.peer.search.child import Child, receipts_of
from evoring.peer.search.state import State


class Evaluations:
    def __init__(self, ctx: Context, state: State, replicator: Replicator) -> None:
        self.unordered: list[Child] = []  # they wait for others to share an order with, and count as begun
        self._ctx = ctx
        self._state = state
        self._replicator = replicator
        self._jobs: dict[int, Child] = {}

    def __len__(self) -> int:
        return len(self._jobs) + len(self.unordered)

    def __contains__(self, job: int) -> bool:
        return job in self._jobs

    def child(self, job: int) -> Child | None:
        return self._jobs.get(job)

    def order(self, size: int) -> list[Evaluate]:
        """For all that have no order yet."""
        state, saved, children, self.unordered = self._state, self._replicator.committed, self.unordered, []
        jobs = self._jobs
        for job, child in enumerate(children, state.new_number(len(children))):
            child.job, jobs[job] = job, child
        floor = state.outbox.bar()
        ids, structures = [child.id for child in children], [child.structure for child in children]
        islands, parents = [child.island for child in children], [child.parents for child in children]
        bars = state.islands.bars_for(islands, parents, saved.bars if saved else (), floor)
        floor = state.outbox.hurried_above(floor)
        if state.generation:
            bars = [-math.inf if child.tag == CENTRE else bar for child, bar in zip(children, bars, strict=True)]
        rest = floor, self._ctx.me, False
        return [
            Evaluate(
                children[at.start].job, ids[at], structures[at], parents[at], bars[at], *rest, receipts_of(children[at])
            )
            for at in [slice(start, start + size) for start in range(0, len(children), size)]
        ]

    def end(self, jobs: Iterable[int]) -> tuple[Evaluate, list[Child]]:
        """Gives their children, also as one order that begins with the first job."""
        children = list(map(self._jobs.pop, jobs))
        ids, structures = [child.id for child in children], [child.structure for child in children]
        parents, receipts = [child.parents for child in children], receipts_of(children)
        return Evaluate(children[0].job, ids, structures, parents, (), peer=self._ctx.me, receipts=receipts), children
