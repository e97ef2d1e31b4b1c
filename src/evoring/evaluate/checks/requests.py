"""What the check asks of one slot's worker, ahead of any job.

Requests that a worker has not answered when it dies fail. Those of a worker that leaves in good order pass to the next.
"""

import asyncio
import copy
import random
from collections import deque
from collections.abc import Callable, Container, Coroutine
from typing import Any, TypeVar

from evoring.evaluate import protocol
from evoring.evaluate.checks.drafts import LACKS_WEIGHTS, Drafts
from evoring.evaluate.checks.repeats import Repeats
from evoring.evaluate.checks.reproduction import Repeat, Works
from evoring.evaluate.checks.samples import Sample
from evoring.evaluate.workers.replies import failure_of
from evoring.model.candidate import Result
from evoring.model.errors import Unsure
from evoring.model.record import Record, seal
from evoring.peer.orders import Failed
from evoring.peer.waiting import resolve
from evoring.system.background import spawn

T = TypeVar("T")


class Requests:
    """The check's `Subject`."""

    def __init__(self, send: Callable[[protocol.Request], None], repeats: Repeats, drafts: Drafts) -> None:
        self.drafts = drafts
        self.asked: deque[tuple[protocol.Request, asyncio.Future[Any]]] = deque()  # a worker answers in this order
        self._send, self._repeats = send, repeats
        self._records: Container[bytes] = ()
        self._checks: set[asyncio.Task[Any]] = set()

    def with_own_drafts(self, drafts: Drafts, records: Container[bytes] = ()) -> "Requests":
        """Any peer may go on with a repeat of those `records`, which may outlast each machine."""
        other = copy.copy(self)
        other.drafts, other._records = drafts, records
        return other

    @property
    def are_open(self) -> bool:
        return bool(self._checks or self.asked)

    async def hash(self, request: protocol.Hash) -> protocol.Hashed:
        answer: protocol.Hashed | Failed = await self._ask(request)
        if isinstance(answer, Failed):
            raise Unsure(f"cannot read the problem's code and data: {answer.error}")
        return answer

    async def repeat(self, sample: Sample, scale: float) -> Repeat | Failed:
        answer = await self._ask(protocol.Reproduce(sample, scale, sample[0].id not in self._records))
        if isinstance(answer, protocol.Scored) and answer.record:
            self._repeats.add(sample, answer)
            self.drafts.add(answer.record)
            return Repeat(answer.record, answer.inputs, bool(answer.agrees), answer.missed_parents)
        if isinstance(answer, protocol.Raised) and answer.lacks:
            return Failed(answer.job, LACKS_WEIGHTS, "", answer.seconds)
        self._repeats.add(sample, failure := answer if isinstance(answer, Failed) else failure_of(answer))
        return failure

    async def values(self) -> protocol.Values | None:
        answer = await self._ask(protocol.Inspect())
        return answer if isinstance(answer, protocol.Values) else None

    async def invent(self) -> Record | None:
        new = await self._ask(protocol.Invent(random.getrandbits(63)))
        return seal(new.ids[0], new.structures[0], (), Result(0.0)) if isinstance(new, protocol.Children) else None

    async def new_one_works(self, works: Works) -> bool:
        return (new := await self.invent()) is not None and await works(self, (new,))

    def renew(self) -> None:
        self._send(protocol.Leave())

    async def passes(self, test: Coroutine[Any, Any, bool]) -> bool:
        """Not if the worker dies of it."""
        await asyncio.wait([task := self.spawn(test)])
        return not task.cancelled() and task.result()

    def spawn(self, check: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """It is cancelled if a worker dies."""
        self._checks.add(task := spawn(check))
        task.add_done_callback(self._checks.discard)
        return task

    def cancel_checks(self) -> None:
        for check in self._checks:
            check.cancel()

    def answer(self, reply: protocol.Reply) -> None:
        if self.asked:
            resolve(self.asked.popleft()[1], reply)

    def fail_all(self, failure: Failed) -> None:
        while self.asked:
            resolve(self.asked.popleft()[1], failure)

    def _ask(self, request: protocol.Request) -> asyncio.Future[Any]:
        self.asked.append((request, answer := asyncio.get_running_loop().create_future()))
        self._send(request)
        return answer
