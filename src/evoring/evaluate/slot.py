"""Keeps one worker alive, and replaces it when it crashes, overruns or leaks.

Only the job that was running when a worker died is failed, or put off if the machine has notice.
A kill from outside may be the machine's doing or that of the job's hunger for memory. So the job is run again, and
fails only at its third kill, if the next worker can then evaluate something else.
The rest of its order goes back into the queue. Requests that it has not answered fail, and later ones go to the next.
"""

import asyncio
import math
import os
import random
import signal
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from evoring.evaluate import protocol
from evoring.evaluate.check import Check, Repeat
from evoring.evaluate.child import WorkerProcess, cannot_load
from evoring.evaluate.jobs import JobQueue
from evoring.evaluate.probe import check_identity
from evoring.evaluate.repeats import Repeats
from evoring.evaluate.samples import Sample
from evoring.evaluate.spool import KEEP_S, Spool
from evoring.evaluate.trial import SIGNAL_S
from evoring.model.candidate import Result
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.record import Record, seal
from evoring.model.views import InFlight
from evoring.peer.ports import WITHDRAWN, Bred, Evaluate, Evaluated, Failed, Job, Output
from evoring.peer.waiting import resolve
from evoring.system.background import spawn

T = TypeVar("T")

BARREN_STARTS = 3  # workers in a row that may end with nothing to show before the peer is told
RESTART_PAUSE_S = 0.5
REAP_POLL_S = 0.005
BY_NOTICE = f"was killed by signal {signal.SIGTERM:d} "  # a library may have taken the worker's handler away
FROM_OUTSIDE = (BY_NOTICE, f"was killed by signal {signal.SIGKILL:d} ")
KILLS = 3
REAP_S = 10.0
STUCK = "is stuck in the kernel, as on a disk that hangs"


@dataclass(frozen=True)
class Shared:
    """What the slots of a pool have in common."""

    identity: Mapping[str, str]
    workers: int
    queue: JobQueue
    spool: Spool
    check: Check | None
    repeats: Repeats
    emit: Callable[[Output], None]
    collect_all: Callable[[], None]
    keep_looking: Callable[[], None]
    cannot_start: Callable[[str], None]
    ended_trials: list[bytes]
    kills: Counter[int] = field(default_factory=Counter)  # by job, since it last advanced


class Slot:
    def __init__(self, loaded: WorkerProcess, pool: Shared) -> None:
        self._loop = asyncio.get_running_loop()
        self._settings, self._environment, self._output = loaded.settings, loaded.environment, loaded.output
        self._pool, self._queue, self._check = pool, pool.queue, pool.check
        self._barren_starts = 0
        self._has_notice = False
        self._accused: tuple[Failed, int] | None = None  # a job that has been killed too often, and its order
        self._replacing: asyncio.Task[None] | None = None
        self._checks: set[asyncio.Task[Any]] = set()
        self._asked: deque[tuple[protocol.Request, asyncio.Future[Any]]] = deque()  # a worker answers in this order
        self._adopt(loaded)
        self._on_loaded(loaded.loaded)

    def _adopt(self, process: WorkerProcess) -> None:
        self._process = process
        self._stem: Path = self._pool.spool.new_stem()
        self._is_loaded = self._has_passed = False
        self._load_error = ""
        self._flushes = 0
        self._awaits_room = False
        self._last_seen_job = protocol.NO_JOB
        self._running_s = self._silent_s = 0.0
        self._reports = 0
        self._loop.add_reader(process.doorbell.fileno(), self._on_doorbell)
        for request, _ in self._asked:
            self._send(request)

    def look(self, elapsed_s: float, timeout_s: float) -> None:
        """Collect outputs and enforce the timeout. `elapsed_s` is how long the worker had since the last look."""
        if self._replacing is not None:
            return
        if self._collect() == 0 and (self._load_error or self._process.has_ended()):
            self._replace()
            return
        running = self._process.running_job
        self._running_s = self._running_s + elapsed_s if running == self._last_seen_job else 0.0
        reports = self._process.trial.reports
        self._silent_s = min(self._silent_s + elapsed_s, self._running_s) if reports == self._reports else 0.0
        self._last_seen_job, self._reports = running, reports
        if running == protocol.CHECK_JOB and self._check:
            timeout_s = self._check.timeout_s(timeout_s)
        if not self._is_loaded and self._running_s > max(self._process.load_timeout_s, timeout_s):
            self._load_error = str(cannot_load(self._settings, f"it took more than {self._running_s:.0f} s"))
            self._replace()
        elif running != protocol.NO_JOB and self._silent_s > timeout_s:
            self._replace(Failed(running, f"timed out after {timeout_s:g} s", "", self._running_s))

    def give_notice(self, deadline: float, is_hurried: bool) -> None:
        self._has_notice = True
        self._process.trial.is_hurried, self._process.trial.deadline = is_hurried, deadline

    @property
    def has_checkpoints(self) -> bool:
        """The job that is running."""
        return bool(self._process.trial.saves) and self._replacing is None

    def in_flight(self) -> InFlight | None:
        trial = self._process.trial
        if trial.has_advanced and isinstance(job := self._queue.job(self._process.running_job), Evaluate):
            return InFlight(job.id.hex(), trial.step, trial.value if math.isfinite(trial.value) else None, job.peer)
        return None

    def collect_if_any(self) -> None:
        if self._process.words[protocol.FLUSHES] != self._flushes and self._replacing is None:
            self._collect()

    def close(self) -> None:
        if self._replacing is None:
            self._stop_watching()
        else:
            self._replacing.cancel()
        self._fail_requests(Failed(protocol.CHECK_JOB, "the evaluator was closed", "", 0.0))
        self._process.close()

    async def hash(self, request: protocol.Hash) -> protocol.Hashed:
        answer: protocol.Hashed | Failed = await self._ask(request)
        if isinstance(answer, Failed):
            raise Unsure(f"cannot read the problem's code and data: {answer.error}")
        return answer

    async def repeat(self, sample: Sample, scale: float) -> Repeat | Failed:
        answer = await self._ask(protocol.Reproduce(sample, scale))
        if isinstance(answer, protocol.Scored):
            self._pool.repeats.add(sample, Evaluated(answer.job, answer.record, answer.seconds))
            return Repeat(answer.record, answer.inputs, bool(answer.agrees))
        self._pool.repeats.add(sample, failure := answer if isinstance(answer, Failed) else failure_of(answer))
        return failure

    async def works(self, with_new: bool) -> bool:
        if self._check is None or not self.is_ready:
            return self.is_ready
        task = self._spawn(self._new_one_works(self._check) if with_new else self._check.works(self))
        await asyncio.wait([task])
        return not task.cancelled() and task.result()

    async def _new_one_works(self, check: Check) -> bool:
        new = await self._ask(protocol.Invent(random.getrandbits(63)))
        if not isinstance(new, protocol.Child):
            return False
        return await check.works(self, (seal(new.id, new.structure, (), Result(0.0)),))

    def _ask(self, request: protocol.Request) -> asyncio.Future[Any]:
        self._asked.append((request, answer := self._loop.create_future()))
        if self._replacing is None:
            self._send(request)
        self._pool.keep_looking()
        return answer

    def _fail_requests(self, failure: Failed) -> None:
        while self._asked:
            resolve(self._asked.popleft()[1], failure)

    def _spawn(self, check: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """It ends with this worker."""
        self._checks.add(task := spawn(check))
        task.add_done_callback(self._checks.discard)
        return task

    @property
    def is_busy(self) -> bool:
        return bool(self._checks or self._asked) or not self.is_ready

    @property
    def is_ready(self) -> bool:
        return self._has_passed and self._replacing is None

    def _send(self, request: protocol.Request) -> None:
        if not self._process.send(request) and not self._awaits_room:
            self._awaits_room = True
            self._loop.add_writer(self._process.stream.fileno(), self._on_room)

    def _on_room(self) -> None:
        if self._process.flush():
            self._awaits_room = False
            self._loop.remove_writer(self._process.stream.fileno())

    def _on_doorbell(self) -> None:
        self._process.answer_doorbell()
        self._collect()
        self._pool.collect_all()
        if self._process.hung_up or self._load_error:
            self._replace()

    def _collect(self) -> int:
        self._flushes = self._process.words[protocol.FLUSHES]
        replies = self._process.replies()
        for reply in replies:
            if isinstance(reply, protocol.Child) and reply.job != protocol.CHECK_JOB:
                self._finish(Bred(reply.job, reply.id, reply.structure))
            elif isinstance(reply, protocol.Scored) and reply.job != protocol.CHECK_JOB:
                self._on_result(Evaluated(reply.job, reply.record, reply.seconds, reply.is_loser))
            elif isinstance(reply, protocol.Loaded):
                self._on_loaded(reply)
            elif isinstance(reply, protocol.Wrote):
                if self._check:
                    self._check.note_files({reply.name: protocol.OUTPUT})
            elif isinstance(reply, protocol.Doubted):
                if self._replacing is None:
                    result = reply.result
                    self._spawn(self._confirm(result, reply.shared) if result else self._judge(reply.inputs))
            elif isinstance(reply, protocol.Hashed) or reply.job == protocol.CHECK_JOB:
                self._last_seen_job = protocol.NO_JOB
                if self._asked:
                    resolve(self._asked.popleft()[1], reply)
            elif isinstance(reply, protocol.Raised) and reply.job == protocol.NO_JOB:
                self._load_error = str(cannot_load(self._settings, reply.error))
            elif isinstance(reply, protocol.Raised):
                self._finish(failure_of(reply))
        if replies:
            self._queue.breed_s = self._process.words[protocol.BREED_NS] / 1e9 or self._queue.breed_s
            self._queue.flush()
            if self._check:
                self._queue.set_limit(self._check.limit)
        return len(replies)

    def _on_loaded(self, loaded: protocol.Loaded) -> None:
        """The user's files may have changed since the last worker read them."""
        try:
            check_identity(loaded.identity, self._pool.identity)
        except InvalidInput as error:
            self._load_error = str(error)
            return
        self._is_loaded = True
        if self._replacing is None:
            self._spawn(self._admit(loaded.inputs))

    async def _admit(self, inputs: tuple[bytes, ...]) -> None:
        if self._check:
            await self._check.admit(self, inputs)
        if self._accused:
            self._sentence(is_guilty=not self._check or await self._check.works(self))
        self._has_passed = True
        self._process.lend(self._queue.readers)
        self._send(protocol.Start(os.fsencode(self._stem), self._queue.board, self._pool.workers))

    async def _confirm(self, result: protocol.Scored, shared: tuple[str, ...]) -> None:
        record: Record | None = result.record
        if self._check and (job := self._queue.job(result.job)):
            record = await self._check.confirm(self, (result.record, *job.parents), result.inputs)
            if record and shared:
                has_clashed = await self._check.has_clashed(self, (record, *job.parents), shared, result.seconds)
                record = None if has_clashed else record
        self._send(protocol.Resume(record))

    async def _judge(self, inputs: tuple[bytes, ...]) -> None:
        self._send(protocol.Resume(None, not self._check or await self._check.vouches_for(self, inputs)))

    def _on_result(self, result: Evaluated) -> None:
        job = self._finish(result)
        if (
            job
            and self._check
            and self._check.note(result, job.parents, self._process.trial.has_folders)
            and self.is_ready
        ):
            self._spawn(self._check.recheck(self))

    def _finish(self, output: Output) -> Job | None:
        if job := self._queue.finish(output.job):
            self._barren_starts = 0
            self._pool.kills.pop(output.job, None)
            self._pool.emit(output)
            is_put_off = isinstance(output, Failed) and (output.error == WITHDRAWN or not output.began)
            if self._process.trial.has_folders and isinstance(job, Evaluate) and not is_put_off:
                self._pool.ended_trials.append(job.id)
        return job

    def _stop_watching(self) -> None:
        for check in self._checks:
            check.cancel()
        self._loop.remove_reader(self._process.doorbell.fileno())
        self._loop.remove_writer(self._process.stream.fileno())

    def _replace(self, overdue: Failed | None = None) -> None:
        self._stop_watching()
        self._process.kill()
        self._replacing = spawn(self._bury_and_restart(overdue))

    async def _bury_and_restart(self, overdue: Failed | None) -> None:
        deadline = self._loop.time() + REAP_S
        while (ending := self._process.reap()) is None and self._loop.time() < deadline:
            await asyncio.sleep(REAP_POLL_S)
        self._collect()
        if ending and ending.startswith(BY_NOTICE) and not self._has_notice:
            await asyncio.sleep(SIGNAL_S)
        self._process.close(wait_s=0.0)
        self._loop.call_later(2 * KEEP_S, self._pool.spool.forget, self._stem)
        error = self._load_error or f"the evaluator process {ending or STUCK}"
        failure = overdue or Failed(self._process.running_job, error, "", self._running_s)
        if ending is None:  # the machine's fault, and no outcome of the job
            failure = Failed(failure.job, error, "", failure.seconds, began=False)
        if self._has_notice:
            failure = Failed(failure.job, WITHDRAWN, "", failure.seconds)
        elif failure.job == protocol.CHECK_JOB and self._check:
            self._check.overruns += overdue is not None
            self._check.complain(failure)
        self._sentence(is_guilty=False)
        is_from_outside = (ending or "").startswith(FROM_OUTSIDE) and not (overdue or self._has_notice)
        if is_from_outside and self._queue.job(failure.job):
            self._note_kill(failure)
        else:
            self._finish(failure)
            self._queue.post_again(self._process.words[protocol.ORDER])
        while True:
            self._fail_requests(failure)
            await self._back_off(error)
            try:
                process = WorkerProcess(self._settings, self._environment, self._output)
            except OSError as refusal:
                error = f"cannot start an evaluator process: {refusal}"
                self._sentence(is_guilty=False)
                continue
            self._adopt(process)
            self._replacing = None
            return

    def _note_kill(self, failure: Failed) -> None:
        kills, order, self._barren_starts = self._pool.kills, self._process.words[protocol.ORDER], 0
        kills[failure.job] = 1 if self._process.trial.has_advanced else kills[failure.job] + 1
        if kills[failure.job] >= KILLS:
            self._accused = failure, order
            return
        self._queue.post_again(order)
        if self._check:
            self._check.complain(failure)

    def _sentence(self, is_guilty: bool) -> None:
        if self._accused:
            (failure, order), self._accused = self._accused, None
            del self._pool.kills[failure.job]
            if is_guilty:
                self._finish(failure)
            self._queue.post_again(order)

    async def _back_off(self, error: str) -> None:
        barren_starts = self._barren_starts
        if barren_starts >= BARREN_STARTS:
            self._pool.cannot_start(error)
        self._barren_starts = barren_starts + 1
        await asyncio.sleep(min(barren_starts, BARREN_STARTS) * RESTART_PAUSE_S)


def failure_of(raised: protocol.Raised) -> Failed:
    if raised.is_interrupted:
        return Failed(raised.job, WITHDRAWN, "", raised.seconds)
    if raised.blames_machine:
        return Failed(raised.job, raised.error, raised.traceback, raised.seconds, began=False)
    return Failed(raised.job, raised.error, raised.traceback, raised.seconds, raised.infeasible, pruned=raised.pruned)
