"""The one queue from which all of a peer's workers take their jobs, as the ring process sees it.

An order lies in the arena, and its *ticket* in a pipe, of which there is one for each priority. The kernel gives each
ticket to one reader, so a worker that is slow, held or dead keeps no job from the others. A job is withdrawn by taking
its ticket back. Parents are in the arena once, for as long as an order names them and a little longer.
"""

import contextlib
import itertools
import math
import os
import select
from collections import OrderedDict
from collections.abc import Callable, Iterable

import msgspec

from evoring.evaluate import protocol
from evoring.evaluate.arena import Arena, Block
from evoring.evaluate.protocol import BREEDS, EVALUATIONS, TICKET, URGENT
from evoring.model.record import Record
from evoring.peer.orders import Breed, Evaluate, Job

SPARE_BYTES = 2 * 1024 * 1024  # of parents that no order names, for each worker
SPARE_WORKERS = 16
PARENT_OVERHEAD_BYTES = 512
BREED_TOGETHER_S = 0.005

_encode = msgspec.msgpack.Encoder().encode


class _Parent:
    __slots__ = ("block", "name", "record", "users")
    block: Block
    name: msgspec.Raw
    record: Record
    users: int


class _Order:
    __slots__ = ("block", "jobs", "number", "parents")
    block: Block
    jobs: dict[int, Job]  # those without an output
    number: int
    parents: list[_Parent]


class JobQueue:
    def __init__(self, workers: int) -> None:
        self.pending: dict[int, _Order] = {}  # by job
        self.breed_s = {False: math.inf, True: math.inf}  # what a child took lately, by whether it had parents
        self._workers = workers
        self._arena = Arena()
        self.board: Block = self._arena.put(bytes(protocol.BOARD_BYTES))
        board = self._arena.segments[self.board[0]][self.board[1] : self.board[2]]
        self._posted, self._figures = board.cast("q"), board.cast("d")
        self.set_limit(math.inf)
        self._pipes = [os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC) for _ in (URGENT, BREEDS, EVALUATIONS)]
        self.readers = [reader for reader, _ in self._pipes]
        self._unwritten = [bytearray() for _ in self._pipes]
        self._orders: dict[int, _Order] = {}
        self._numbers = itertools.count(1)
        self._evaluations = 0
        self._parents: dict[int, _Parent] = {}  # by the identity of the record
        self._spare: OrderedDict[int, _Parent] = OrderedDict()
        self._room_bytes = SPARE_BYTES * min(workers, SPARE_WORKERS)

    def set_limit(self, score: float) -> None:
        self._figures[protocol.LIMIT] = score

    def set_next_look(self, monotonic_s: float) -> None:
        self._figures[protocol.NEXT_LOOK] = monotonic_s

    def post(self, jobs: Iterable[Job]) -> None:
        """Quick children are bred together, while their code is in the cache, unless that could leave a worker idle."""
        breeds = []
        for job in jobs:
            if isinstance(job, Breed):
                breeds.append(job)
            else:
                self._post_evaluation(job)
        slowest_s = max((self.breed_s[bool(job.parents)] for job in breeds), default=math.inf)
        together = max(1, int(BREED_TOGETHER_S / max(slowest_s, 1e-6)))
        if len(self.pending) < self._workers:
            together = min(together, 1 + len(breeds) // (self._workers + 1))
        for start in range(0, len(breeds), together):
            parents: list[_Parent] = []
            some = breeds[start : start + together]
            seeds = [(job.job, hex(job.seed), self._name(job.parents, parents)) for job in some]
            self._post(BREEDS, _encode(seeds), {job.job: job for job in some}, parents)
        self.flush()

    def note_breeding(self, job: Breed, seconds: float) -> None:
        before_s = self.breed_s[bool(job.parents)]
        self.breed_s[bool(job.parents)] = seconds if before_s == math.inf else before_s + (seconds - before_s) / 4

    def flush(self) -> None:
        """A pipe holds some thousands of tickets. The rest wait here."""
        for priority, tickets in enumerate(self._unwritten):
            if tickets:
                with contextlib.suppress(BlockingIOError):
                    while tickets:
                        del tickets[: os.write(self._pipes[priority][1], tickets[: select.PIPE_BUF])]
                self._posted[priority] = self._evaluations if priority == EVALUATIONS else self._posted[priority] + 1

    def job(self, number: int) -> Job | None:
        return order.jobs[number] if (order := self.pending.get(number)) else None

    def finish(self, number: int) -> Job | None:
        """The job, unless it has had its output."""
        if (order := self.pending.pop(number, None)) is None:
            return None
        job = order.jobs.pop(number)
        if not order.jobs:
            self._release(order)
        return job

    def post_again(self, order_number: int) -> None:
        """What is left of an order whose worker has died."""
        if order := self._orders.get(order_number):
            jobs = list(order.jobs.values())
            for job in jobs:
                self.finish(job.job)
            self.post(jobs)

    def withdraw(self, is_unwanted: Callable[[Job], bool]) -> list[Job]:
        """Those that no worker had taken."""
        waiting: list[Job] = []
        for reader, unwritten in zip(self.readers, self._unwritten, strict=True):
            tickets = bytearray()
            with contextlib.suppress(BlockingIOError):
                while True:
                    tickets += os.read(reader, select.PIPE_BUF)
            for ticket in TICKET.iter_unpack(tickets + unwritten):
                waiting += self._orders[ticket[0]].jobs.values()
            unwritten.clear()
        for job in waiting:
            self.finish(job.job)
        self.post(itertools.filterfalse(is_unwanted, waiting))
        return list(filter(is_unwanted, waiting))

    def close(self) -> None:
        while self._pipes:
            for descriptor in self._pipes.pop():
                os.close(descriptor)
        self._posted.release()
        self._figures.release()
        self._arena.close()

    def _post_evaluation(self, job: Evaluate) -> None:
        parents: list[_Parent] = []
        content = _encode(
            (job.job, job.id, job.structure, self._name(job.parents, parents), job.peer, job.bar, job.floor)
        )
        self._evaluations += not job.urgent
        self._post(URGENT if job.urgent else EVALUATIONS, content, {job.job: job}, parents)

    def _post(self, priority: int, content: bytes, jobs: dict[int, Job], parents: list[_Parent]) -> None:
        order = _Order()
        order.number, order.jobs, order.parents = next(self._numbers), jobs, parents
        order.block = self._arena.put(content)
        self._orders[order.number] = order
        for job in jobs:
            self.pending[job] = order
        self._unwritten[priority] += TICKET.pack(order.number, self._evaluations, *order.block)

    def _name(self, records: Iterable[Record], used: list[_Parent]) -> list[msgspec.Raw]:
        names = []
        for record in records:
            if (parent := self._parents.get(id(record))) is None:
                parent = self._parents[id(record)] = _Parent()
                parent.record, parent.users, parent.block = record, 0, self._arena.put(record.body)
                parent.name = msgspec.Raw(
                    _encode((record.id, record.fitness, record.checksum, record.digest, parent.block))
                )
            elif not parent.users:
                del self._spare[id(record)]
                self._room_bytes += len(record.body) + PARENT_OVERHEAD_BYTES
            parent.users += 1
            used.append(parent)
            names.append(parent.name)
        return names

    def _release(self, order: _Order) -> None:
        del self._orders[order.number]
        self._arena.free(order.block)
        for parent in order.parents:
            parent.users -= 1
            if not parent.users:
                self._spare[id(parent.record)] = parent
                self._room_bytes -= len(parent.record.body) + PARENT_OVERHEAD_BYTES
        while self._room_bytes < 0 and len(self._spare) > 2 * self._workers:
            key, parent = self._spare.popitem(last=False)
            del self._parents[key]
            self._arena.free(parent.block)
            self._room_bytes += len(parent.record.body) + PARENT_OVERHEAD_BYTES
