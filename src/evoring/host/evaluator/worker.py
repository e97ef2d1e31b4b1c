"""The worker process: one thread that takes jobs from its own queues, and never waits for the peer while it has any."""

import gc
import os
import select
import signal
import socket
import sys
import time
from collections import deque
from functools import partial
from typing import Any, NoReturn

from evoring.host.evaluator import problem, protocol
from evoring.host.evaluator.inputs import Inputs
from evoring.host.evaluator.problem import Parent
from evoring.host.evaluator.protocol import FRAMES_SENT, NO_JOB, RUNNING_JOB, BreedOrder, EvaluateOrder
from evoring.host.evaluator.spool import SpoolWriter
from evoring.host.framing import LENGTH
from evoring.model.candidate import Infeasible, Origin, Problem

NICENESS = 10
LEAK_SLACK_BYTES = 64 * 1024 * 1024
LEAK_CHECK_EVALUATIONS = 16
LEAK_CHECK_S = 1.0
FILE_CLOCK_S = 0.01  # by which the times of files lag


class Channel:
    """The worker's end of what `protocol` describes."""

    def __init__(self, stream: int, doorbell: int, shared: int) -> None:
        self.words = protocol.shared_words(shared)
        self.outgoing = bytearray()
        self._stream = socket.socket(fileno=stream)
        self._doorbell = doorbell
        self._frames_read = 0
        self._writable = select.poll()
        self._writable.register(stream, select.POLLOUT)
        self._is_fork = False
        os.register_at_fork(after_in_child=self._disown)

    def _disown(self) -> None:
        """A fork made by user code comes back here if it raises or calls sys.exit(), and must not speak for us."""
        self._is_fork = True
        self.words = memoryview(bytearray(protocol.SHARED_BYTES)).cast("q")

    def has_request(self) -> bool:
        return self.words[FRAMES_SENT] > self._frames_read

    def read(self) -> protocol.Request:
        (length,) = LENGTH.unpack(self._read_exactly(LENGTH.size))
        self._frames_read += 1
        return protocol.decode_request(self._read_exactly(length))

    def flush(self) -> None:
        if self._is_fork:
            os._exit(1)
        while self.outgoing:
            try:
                del self.outgoing[: self._stream.send(self.outgoing, socket.MSG_DONTWAIT)]
            except BlockingIOError:
                self.ring()
                self._writable.poll()

    def ring(self) -> None:
        os.write(self._doorbell, b"!")

    def _read_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (more := self._stream.recv(size - len(data), socket.MSG_WAITALL)):
                raise ConnectionResetError
            data += more
        return data


class LeakWatch:
    """A worker leaks if it has grown to twice what it took after its first evaluation, and by a fair margin."""

    def __init__(self) -> None:
        self._statm = os.open("/proc/self/statm", os.O_RDONLY)
        self._limit_bytes = 0
        self._share_of_interval = 1.0

    def leaks(self, evaluation_s: float) -> bool:
        self._share_of_interval += 1 / LEAK_CHECK_EVALUATIONS + evaluation_s / LEAK_CHECK_S
        if self._share_of_interval < 1:
            return False
        self._share_of_interval = 0.0
        _, resident, mapped_files, *_ = os.pread(self._statm, 128, 0).split()  # mapped data sets are no leak
        resident_bytes = (int(resident) - int(mapped_files)) * os.sysconf("SC_PAGE_SIZE")
        self._limit_bytes = self._limit_bytes or 2 * resident_bytes + LEAK_SLACK_BYTES
        return resident_bytes > self._limit_bytes


class Worker:
    def __init__(self, channel: Channel, loaded: Problem, inputs: Inputs, tolerance: float) -> None:
        self._inputs = inputs
        self._tolerance = tolerance
        self._channel = channel
        self._problem = loaded
        self._spool: SpoolWriter | None = None
        self._cache: dict[bytes, Parent] = {}
        self._urgent: deque[tuple[EvaluateOrder, list[Parent]]] = deque()
        self._breeds: deque[tuple[BreedOrder, list[Parent]]] = deque()
        self._evaluations: deque[tuple[EvaluateOrder, list[Parent]]] = deque()
        self._evaluation_s = 0.0
        self._breeding_s = 0.0  # since the last flush

    def work(self) -> None:
        """Returns when this process had better be replaced."""
        channel = self._channel
        leak_watch = LeakWatch()
        while True:
            while channel.has_request() or not (self._urgent or self._breeds or self._evaluations):
                self._take(channel.read())
            if self._breeds and not self._urgent:
                self._breed(*self._breeds.popleft())
            else:
                self._evaluate(*(self._urgent or self._evaluations).popleft())
                if leak_watch.leaks(self._evaluation_s):
                    return

    def _take(self, request: protocol.Request) -> None:
        if isinstance(request, protocol.Orders):
            for record in request.cache:
                self._cache[record.ref] = Parent(record)
            for order in request.orders:
                parents = [self._cache[ref] for ref in order.parents]
                if isinstance(order, BreedOrder):
                    self._breeds.append((order, parents))
                else:
                    (self._urgent if order.urgent else self._evaluations).append((order, parents))
            for ref in request.evict:
                del self._cache[ref]
        elif isinstance(request, protocol.Withdraw):
            for queue in (self._urgent, self._breeds, self._evaluations):
                self._give_back(queue, request.jobs)
            self._flush(urgent=True)
        elif isinstance(request, protocol.SpoolTo):
            self._spool = SpoolWriter(request.stem)

    def _give_back(self, queue: deque[Any], jobs: set[int]) -> None:
        for _ in range(len(queue)):
            if (job := queue[0][0].job) in jobs:
                protocol.append_frame(self._channel.outgoing, protocol.Withdrawn(job))
                queue.popleft()
            else:
                queue.rotate(-1)

    def _breed(self, order: BreedOrder, parents: list[Parent]) -> None:
        """Children that come quickly share one write. A crash may lose them, but their seeds give them again."""
        reply: protocol.Reply
        began = time.monotonic()
        self._channel.words[RUNNING_JOB] = order.job
        try:
            reply = protocol.Child(order.job, *problem.breed(self._problem, int(order.seed, 16), parents))
        except BaseException as error:  # sys.exit() in user code is just another failure
            reply = _raised(order.job, error, began)
        self._channel.words[RUNNING_JOB] = NO_JOB
        protocol.append_frame(self._channel.outgoing, reply)
        self._breeding_s += time.monotonic() - began
        if not self._breeds or self._breeding_s > protocol.BATCH_S / 50:
            self._flush(urgent=False)

    def _evaluate(self, order: EvaluateOrder, parents: list[Parent]) -> None:
        reply: protocol.Reply
        outgoing = self._channel.outgoing
        self._channel.flush()
        os.environ["EVORING_PEER"] = str(order.peer)  # the id may come late, or change
        began = time.monotonic()
        self._channel.words[RUNNING_JOB] = order.job
        try:
            origin = Origin(order.peer, time.time(), self._inputs.code)
            record = problem.evaluate(self._problem, order.id, order.structure, parents, origin)
            inputs = self._inputs.fingerprints(since_ns=int((origin.time - FILE_CLOCK_S) * 1e9))
            agrees = problem.reproduces(self._problem, order.claimed, record, self._tolerance)
            reply = protocol.Scored(order.job, record, time.monotonic() - began, inputs, agrees)
        except BaseException as error:
            reply = _raised(order.job, error, began)
        self._channel.words[RUNNING_JOB] = NO_JOB
        self._evaluation_s = reply.seconds
        start = protocol.append_frame(outgoing, reply)
        if self._spool is not None and isinstance(reply, protocol.Scored):
            self._spool.append(memoryview(outgoing)[start:])
        self._flush(order.urgent)

    def _flush(self, urgent: bool) -> None:
        self._channel.flush()
        self._breeding_s = 0.0
        left = len(self._evaluations) + len(self._urgent)
        # One slow evaluation outlasts the peer's next look; behind one quick one, more work must be on its way.
        starving = left == 0 or (left == 1 and self._evaluation_s < protocol.BATCH_S)
        if urgent or (starving and not self._breeds and not self._channel.has_request()):
            self._channel.ring()


def _raised(job: int, error: BaseException, began: float) -> protocol.Raised:
    return protocol.Raised(job, *problem.describe(error), time.monotonic() - began, isinstance(error, Infeasible))


def _leave_signals_to_the_peer() -> None:
    """Slurm and systemd signal every process of a job, which must not count as a failed evaluation.

    Unlike SIG_IGN, a handler does not pass to programs that user code starts, and forks get the default back.
    """
    for number in (signal.SIGTERM, signal.SIGINT):
        default = signal.signal(number, lambda *_: None)
        os.register_at_fork(after_in_child=partial(signal.signal, number, default))


def _load_and_work(channel: Channel) -> None:
    request = channel.read()
    assert isinstance(request, protocol.Load)
    inputs = Inputs()
    try:
        loaded = problem.load(request.settings)
        identity = problem.identity_of(loaded)
        setup = inputs.loaded(request.settings)
    except BaseException as error:
        protocol.append_frame(channel.outgoing, protocol.Raised(NO_JOB, *problem.describe(error), 0.0))
        channel.flush()
        return
    # Only now, so that loading is quick on a busy core. The group takes in any threads and children made so far.
    os.setpriority(os.PRIO_PGRP, 0, os.getpriority(os.PRIO_PROCESS, 0) + NICENESS)
    protocol.append_frame(channel.outgoing, protocol.Loaded(identity, setup))
    channel.flush()
    channel.ring()
    gc.freeze()
    Worker(channel, loaded, inputs, request.settings.tolerance).work()


def main() -> NoReturn:
    descriptors = stream, doorbell, shared, _lifeline = [int(argument) for argument in sys.argv[1:]]
    del sys.argv[1:]  # user modules may parse arguments on import
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    _leave_signals_to_the_peer()
    try:
        _load_and_work(Channel(stream, doorbell, shared))
    except ConnectionError:
        os._exit(1)  # the peer has gone
    os._exit(0)  # without waiting for threads that user code left running


if __name__ == "__main__":
    main()
