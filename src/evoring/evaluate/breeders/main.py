"""The breeders' process. An `async` breed runs on its one event loop, and any other on a thread for each call.

When its stream ends it finishes the calls that it has begun, since they are paid for, and exits. That is how it is
replaced, and also how it outlives a peer that is killed. An alarm ends it if user code keeps the loop from running.
"""

import asyncio
import contextvars
import inspect
import math
import os
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import TypeVar

import msgspec

from evoring.evaluate import children, problem, weights
from evoring.evaluate.breeders import island, spool
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.inputs import Inputs
from evoring.evaluate.watch.working_folder import Kind
from evoring.evaluate.workers.channel import read_settings
from evoring.evaluate.workers.child import LOAD_TIMEOUT_S, cannot_load
from evoring.evaluate.workers.worker_main import NICENESS
from evoring.evaluate.workers.writers import appending_to_logs
from evoring.model.candidate import Candidate, Infeasible, Problem
from evoring.model.costs import Receipt
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.model.search import ProblemSettings
from evoring.peer.orders import WITHDRAWN, Answer, Bred, Call, Failed
from evoring.system.framing import LENGTH

T = TypeVar("T")

STALLED_S = 2.0  # after which a call goes on without its file
ALARM_S = 10.0  # after the last call should have timed out

_decode_call = msgspec.msgpack.Decoder(Call).decode


class Breeders:
    def __init__(self, loaded: Problem | InvalidInput, folder: Path, writer: asyncio.StreamWriter) -> None:
        self.running: set[asyncio.Task[None]] = set()
        self._problem, self._folder, self._writer = loaded, folder, writer
        self._alarm_at = 0.0

    def begin(self, call: Call) -> None:
        self._alarm_at = max(self._alarm_at, time.monotonic() + call.timeout_s + ALARM_S)
        signal.alarm(min(math.ceil(self._alarm_at - time.monotonic()), 2**31 - 1))
        self.running.add(task := asyncio.create_task(self._answer(call)))
        task.add_done_callback(self._end)

    def _end(self, task: asyncio.Task[None]) -> None:
        self.running.remove(task)
        if not self.running:
            signal.alarm(0)

    async def _answer(self, call: Call) -> None:
        opening = _on_a_thread(lambda: spool.begin(self._folder, call.job))
        await asyncio.wait([opening], timeout=STALLED_S)
        weights.current.set(job := weights.Job())
        breeding, began = asyncio.create_task(self._breed(call)), time.monotonic()
        await asyncio.wait([breeding], timeout=call.timeout_s)
        seconds, bred, failed, is_spent = time.monotonic() - began, None, None, not breeding.done()
        if is_spent:  # nothing can end a thread
            breeding.cancel()
            failed = Failed(call.job, f"breeding timed out after {call.timeout_s:g} s", "", seconds, cost=call.price)
        elif isinstance(made := breeding.result(), BaseException):
            is_spent, (error, traceback) = made is self._problem, problem.describe(made)
            failed = Failed(
                call.job, WITHDRAWN if job.fault else error, traceback, seconds, isinstance(made, Infeasible)
            )
            failed = msgspec.structs.replace(failed, cost=children.cost_of(made), rest_s=children.rest_s(made))
        else:
            bred = Bred(call.job, [made[0]], [made[1]], seconds, {call.job: made[2] or Receipt()})
        answer = msgspec.msgpack.encode(Answer(call.job, call.island, call.parents[:2], bred, failed, is_spent))

        def save() -> None:
            spool.end(self._folder, opening.result() if opening.done() else None, answer)
            job.end()

        await asyncio.wait([_on_a_thread(save)], timeout=STALLED_S)
        with suppress(ConnectionError):
            self._writer.write(LENGTH.pack(len(answer)) + answer)
            await self._writer.drain()

    async def _breed(self, call: Call) -> tuple[bytes, bytes, Receipt | None] | BaseException:
        if isinstance(self._problem, InvalidInput):
            return self._problem
        try:
            breed, rng = self._problem.breed, Random(call.seed)
            parents = list(map(_candidate, call.parents))
            island.current.set(island.island_of(call, _candidate))
            made = await _on_a_thread(lambda: breed(parents, rng))
            made = await made if inspect.isawaitable(made) else made
            return children.named(made, weights.current.get().fault)
        except BaseException as error:  # sys.exit() in user code is just another failure
            return error


def _candidate(record: Record) -> Candidate:
    return problem.Parent(record).candidate()


def _on_a_thread(work: Callable[[], T]) -> asyncio.Future[T]:
    """Unlike an executor's, the thread is never waited for."""
    future: Future[T] = Future()

    def run() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(work())
            except StopIteration as error:  # which a future cannot carry
                future.set_exception(RuntimeError(f"breed raised {error!r}"))
            except BaseException as error:
                future.set_exception(error)

    threading.Thread(target=contextvars.copy_context().run, args=(run,), daemon=True).start()
    return asyncio.wrap_future(future)


def _load(settings: ProblemSettings) -> Problem | InvalidInput:
    """As a worker does, so that its code is the snapshot's."""
    signal.alarm(math.ceil(LOAD_TIMEOUT_S))
    try:
        (inputs := Inputs(settings)).enter(Kind.LOAD)
        try:
            with appending_to_logs():
                return problem.load(settings, os.curdir)
        finally:
            inputs.leave(has_failed=False)
            if inputs.project:
                inputs.project.pause()
    except BaseException as error:
        return cannot_load(settings, problem.describe(error)[0])
    finally:
        signal.alarm(0)


async def _serve(loaded: Problem | InvalidInput, folder: Path, stream: socket.socket, peer: int) -> None:
    reader, writer = await asyncio.open_connection(sock=stream)
    writer.transport.set_write_buffer_limits(0)
    breeders = Breeders(loaded, folder, writer)
    with suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            (length,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
            call = _decode_call(await reader.readexactly(length))
            if os.getppid() == peer:
                breeders.begin(call)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    for number in (1, 2):  # a print into a broken pipe would fail its call
        os.dup2(os.open(os.devnull, os.O_WRONLY), number)
    while breeders.running:
        await asyncio.wait(breeders.running)


def main() -> None:
    (folder, descriptor, peer), sys.argv[1:] = sys.argv[1:], []
    os.set_inheritable(int(descriptor), False)
    signal.signal(signal.SIGTERM, lambda *_: None)  # Slurm and systemd signal every process of a job
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    os.nice(NICENESS)
    asyncio.set_event_loop(loop := asyncio.new_event_loop())
    loaded = _load(read_settings(int(descriptor)))
    with audit.paused():  # no score depends on what breeding reads
        loop.run_until_complete(_serve(loaded, Path(folder), socket.socket(fileno=int(descriptor)), int(peer)))
    os.killpg(0, signal.SIGKILL)  # with any programs that user code has left


if __name__ == "__main__":
    main()
