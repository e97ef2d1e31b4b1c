"""The one queue from which all of a peer's workers take their orders, as the ring process sees it.

An order lies in the arena, and its *ticket* in a pipe, of which there is one for each priority. The kernel gives each
ticket to one reader, so a worker that is slow, held or dead keeps no other order from the rest. An order is withdrawn
by taking its ticket back.
"""

import contextlib
import itertools
import os
import select
import threading
from collections.abc import Callable, Iterable, Iterator

import msgspec

from evoring.evaluate import protocol
from evoring.evaluate.protocol import BREEDS, EVALUATIONS, TICKET, URGENT
from evoring.evaluate.workers.arena import Arena, Block
from evoring.evaluate.workers.parents import ParentStore
from evoring.peer.orders import Breed, Evaluate, Job

PARTS = 8  # of a batch that has failed

_encode = msgspec.msgpack.Encoder().encode
_PRIORITIES, _UNTIL_FULL = (URGENT, BREEDS, EVALUATIONS), contextlib.suppress(BlockingIOError)
_flatten = itertools.chain.from_iterable


def part(order: Job, jobs: range) -> Job:
    """The order for some of its children."""
    some = slice(jobs.start - order.job, jobs.stop - order.job)
    if isinstance(order, Breed):
        return Breed(jobs.start, order.seed + (some.start << 64), order.parents[some])
    columns = order.ids[some], order.structures[some], order.parents[some], order.bars[some]
    return Evaluate(jobs.start, *columns, order.floor, order.peer, order.urgent, order.receipts)


class _Posted(msgspec.Struct, gc=False):
    number: int
    order: Job
    block: Block
    unanswered: int  # jobs


class JobQueue:
    def __init__(self, workers: int) -> None:
        self.pending: dict[int, _Posted] = {}  # by job
        self.batch = 0  # the most that one call of the problem scores, if that is not each by itself
        self.arena = Arena()
        self.board: Block = self.arena.put(bytes(protocol.BOARD_BYTES))
        board = self.arena.segments.view(self.board)
        self._posted, self._figures = board.cast("q"), board.cast("d")
        self._pipes = [os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC) for _ in _PRIORITIES]
        self.readers = [reader for reader, _ in self._pipes]
        self._unwritten = [bytearray() for _ in self._pipes]
        self._orders: dict[int, _Posted] = {}  # by number
        self._numbers = itertools.count(1)
        self._evaluations = 0  # orders
        self._parents = ParentStore(self.arena, workers)

    def hold_results(self, holds: bool) -> None:
        self._figures[protocol.HOLDS_RESULTS] = holds

    def set_next_look(self, monotonic_s: float) -> None:
        self._figures[protocol.NEXT_LOOK] = monotonic_s

    def answer_calls(self) -> None:
        """Before a pass over all slots; see `Taker.call`."""
        self._posted[protocol.CALLED] = 0
        with threading.Lock():
            pass  # a fence

    def post(self, orders: Iterable[Job]) -> None:
        for order in orders:
            self._post(order)
        self.flush()

    def flush(self) -> None:
        """A pipe holds some thousands of tickets. The rest wait here."""
        for priority in itertools.compress(_PRIORITIES, self._unwritten):
            tickets = self._unwritten[priority]
            with _UNTIL_FULL:
                while tickets:
                    del tickets[: os.write(self._pipes[priority][1], tickets[: select.PIPE_BUF])]
            self._posted[priority] = self._evaluations if priority == EVALUATIONS else self._posted[priority] + 1

    def is_open(self, order_number: int) -> bool:
        """Whether any of its jobs lacks an outcome."""
        return order_number in self._orders

    def order_of(self, job: int) -> Job | None:
        """Unless the job has had its outcome."""
        return posted.order if (posted := self.pending.get(job)) else None

    def job(self, number: int) -> Job | None:
        """Likewise, but an order of that job alone."""
        return part(order, range(number, number + 1)) if (order := self.order_of(number)) else None

    def unanswered(self, job: int, most: int) -> range:
        """The consecutive jobs of one order, from this one on, that have had no outcome."""
        if (posted := self.pending.get(job)) is None:
            return range(0)
        jobs = range(job, min(job + most, posted.order.jobs.stop))
        if self.pending.get(jobs[-1]) is not posted:  # only the ends of an order are answered or cut off out of turn
            jobs = range(job, next(each for each in jobs if self.pending.get(each) is not posted))
        return jobs

    def finish(self, jobs: range) -> Job:
        """Some of those that `unanswered` gives. Gives their order."""
        pending = self.pending
        posted = pending[jobs.start]
        list(map(pending.pop, jobs))
        posted.unanswered -= len(jobs)
        if not posted.unanswered:
            del self._orders[posted.number]
            self.arena.free(posted.block)
        return posted.order

    def take_back(self, order_number: int, behind: int | None = None) -> list[Job]:
        """The jobs of an order that have had no outcome, or only those behind a job and behind its first."""
        if (posted := self._orders.get(order_number)) is None:
            return []
        jobs, parts = posted.order.jobs, []
        start = jobs.start if behind is None else 1 + (behind if behind in jobs else jobs.start)
        runs = itertools.groupby(range(start, jobs.stop), lambda job: self.pending.get(job) is posted)
        for run in [list(run) for is_left, run in runs if is_left]:
            parts.append(part(self.finish(some := range(run[0], run[-1] + 1)), some))
        return parts

    def post_again(self, order_number: int) -> None:
        """What is left of an order that its worker will not go on with. It keeps its place ahead of the others."""
        if rest := self.take_back(order_number):
            self.post(rest + self.withdraw(lambda order: True))

    def post_singly(self, orders: Iterable[Job]) -> None:
        """Children that have turned out slow, and that all workers should share. A batch is only cut into parts."""
        for order in orders:
            jobs = order.jobs
            size = -(-len(jobs) // PARTS) if self.batch and isinstance(order, Evaluate) else 1
            for start in range(0, len(jobs), size):
                self._post(part(order, jobs[start : start + size]))
        self.flush()

    def is_in_a_batch(self, job: int) -> bool:
        posted = self.pending.get(job)
        return bool(self.batch and posted and isinstance(posted.order, Evaluate) and posted.unanswered > 1)

    def withdraw(self, is_unwanted: Callable[[Job], bool]) -> list[Job]:
        """Those that no worker had taken."""
        waiting = [order for number in self._take_tickets() for order in self.take_back(number)]
        self.post(itertools.filterfalse(is_unwanted, waiting))
        return list(filter(is_unwanted, waiting))

    def close(self) -> None:
        while self._pipes:
            for descriptor in self._pipes.pop():
                os.close(descriptor)
        self._posted.release()
        self._figures.release()
        self.arena.close()

    def _take_tickets(self) -> Iterator[int]:
        for reader, unwritten in zip(self.readers, self._unwritten, strict=True):
            tickets = bytearray()
            with contextlib.suppress(BlockingIOError):
                while True:
                    tickets += os.read(reader, select.PIPE_BUF)
            yield from (ticket[0] for ticket in TICKET.iter_unpack(tickets + unwritten))
            unwritten.clear()

    def _post(self, order: Job) -> None:
        if self._parents.is_full:
            self._parents.keep_only(_flatten(_flatten(each.order.parents for each in self._orders.values())))
        parents = list(map(len, order.parents)), self._parents.names_of(order.parents)
        if isinstance(order, Breed):
            priority, content = BREEDS, _encode((order.job, hex(order.seed), *parents))
        else:
            priority = URGENT if order.urgent else EVALUATIONS
            columns = order.ids, order.structures, order.bars, *parents
            content = _encode((order.job, *columns, order.floor, order.peer, order.receipts))
            self._evaluations += not order.urgent
        posted = _Posted(next(self._numbers), order, self.arena.put(content), len(order.jobs))
        self._orders[posted.number] = posted
        self.pending.update(dict.fromkeys(order.jobs, posted))
        self._unwritten[priority] += TICKET.pack(posted.number, self._evaluations, *posted.block)
