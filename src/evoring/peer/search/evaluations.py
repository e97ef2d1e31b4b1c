"""The children that have gone to the evaluator, and the orders that they went in."""

import itertools

from evoring.peer.context import Context
from evoring.peer.orders import Evaluate
from evoring.peer.saved.replicator import Replicator
from evoring.peer.search.child import Child
from evoring.peer.search.state import State


class Evaluations:
    def __init__(self, ctx: Context, state: State, replicator: Replicator) -> None:
        self.unordered: list[Child] = []  # they wait for others to share an order with, and count as begun
        self._ctx = ctx
        self._state = state
        self._replicator = replicator
        self._jobs: dict[int, tuple[Evaluate, list[Child]]] = {}  # each one's order, with the children of that

    def __len__(self) -> int:
        return len(self._jobs) + len(self.unordered)

    def __contains__(self, job: int) -> bool:
        return job in self._jobs

    def order(self, size: int) -> list[Evaluate]:
        """For all that have no order yet."""
        state, saved, children, self.unordered = self._state, self._replicator.committed, self.unordered, []
        for child, job in zip(children, itertools.count(state.new_number(len(children)))):
            child.job = job
        floor = state.outbox.bar()
        ids, structures = [child.id for child in children], [child.structure for child in children]
        islands, parents = [child.island for child in children], [child.parents for child in children]
        bars = state.islands.bars_for(islands, parents, saved.bars if saved else (), floor)
        orders = []
        for start in range(0, len(children), size):
            part = slice(start, start + size)
            order = Evaluate(
                children[start].job, ids[part], structures[part], parents[part], bars[part], floor, self._ctx.me
            )
            self._jobs.update(dict.fromkeys(order.jobs, (order, children[part])))
            orders.append(order)
        return orders

    def end(self, jobs: range) -> tuple[Evaluate, list[Child]]:
        """Gives the order of these jobs, and their children."""
        order, children = self._jobs[jobs.start]
        for job in jobs:
            del self._jobs[job]
        return order, children[jobs.start - order.job : jobs.stop - order.job]
