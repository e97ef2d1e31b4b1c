"""The structures that a peer evaluates on request, ahead of its children.

A client's needs an allowance, as a child does, and is put off whenever children are. An import has set its own aside.
"""

import asyncio
import contextlib
from collections.abc import Iterator

from evoring.model.record import Record
from evoring.peer.orders import WITHDRAWN, Evaluate, Failed
from evoring.peer.ports import Evaluator
from evoring.peer.search.state import State
from evoring.peer.waiting import resolve

Outcome = asyncio.Future[Record | Failed]


class SubmitQueue:
    def __init__(self, evaluator: Evaluator, state: State) -> None:
        self.waiting: dict[int, Evaluate] = {}  # by job: for an allowance
        self.begun: dict[int, Evaluate] = {}  # those that have gone to the evaluator
        self.unanswered = 0  # whose results may yet go into the outbox
        self._evaluator = evaluator
        self._state = state
        self._outcomes: dict[int, Outcome] = {}
        self._of_clients: set[int] = set()

    def add(self, order: Evaluate, is_clients: bool) -> Outcome:
        outcome = self._outcomes[order.job] = asyncio.get_running_loop().create_future()
        if is_clients:
            self._of_clients.add(order.job)
            self.waiting[order.job] = order
        else:
            self._begin(order)
        return outcome

    @contextlib.contextmanager
    def holding_up_the_finish(self) -> Iterator[None]:
        self.unanswered += 1
        try:
            yield
        finally:
            self.unanswered -= 1

    def begin_next(self) -> None:
        self._begin(self.waiting.pop(next(iter(self.waiting))))

    def withdraw(self, id: bytes | None = None) -> None:
        """That structure, or all of the clients', unless the evaluation has begun."""
        orders = (self.waiting | self.begun).values()
        jobs = [each.job for each in orders if id in each.ids or (id is None and each.job in self._of_clients)]
        for job in [job for job in jobs if job in self.waiting]:
            self.end(job, Failed(job, WITHDRAWN, "", 0.0))
        if jobs:
            self._evaluator.withdraw(jobs)

    def end(self, job: int, outcome: Record | Failed) -> None:
        for orders in (self.waiting, self.begun):
            orders.pop(job, None)
        self._of_clients.discard(job)
        self._state.submitted.discard(job)
        resolve(self._outcomes.pop(job), outcome)

    def _begin(self, order: Evaluate) -> None:
        self.begun[order.job] = order
        self._state.submitted.add(order.job)
        self._evaluator.submit([order])
