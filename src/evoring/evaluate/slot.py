"""Keeps one worker alive, and replaces it when it crashes, overruns or leaves.

Only the job that was running when a worker died is failed, or put off if the machine has notice.
A kill from outside may be the machine's doing or that of the job's hunger for memory. So the job is run again, and
fails only at its third kill, if the next worker can then evaluate something else.
The rest of its order goes back into the queue. Requests that it has not answered fail, and later ones go to the next.
A worker that leaves in good order fails nothing: its requests, its checks and its spool pass to the next.
"""

import asyncio
import math
import os
import random
import signal
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

from msgspec.structs import replace

from evoring.evaluate import protocol
from evoring.evaluate.check import Check, Repeat
from evoring.evaluate.child import WorkerProcess, cannot_load
from evoring.evaluate.jobs import JobQueue
from evoring.evaluate.probe import check_identity
from evoring.evaluate.repeats import Repeats
from evoring.evaluate.samples import Sample
from evoring.evaluate.spool import KEEP_S, Spool
from evoring.evaluate.trial import SIGNAL_S
from evoring.evaluate.verdicts import FIRST_PAUSE_S, Verdicts
from evoring.model.candidate import Result
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.record import Record, seal
from evoring.model.views import InFlight
from evoring.peer.orders import WITHDRAWN, Bred, Breed, Evaluate, Evaluated, Failed, Job, Output
from evoring.peer.waiting import resolve, within
from evoring.system.background import spawn

T = TypeVar("T")

BARREN_STARTS = 3  # workers in a row that may end with nothing to show before the peer is told
RESTART_PAUSE_S = 0.5
BY_NOTICE = f"was killed by signal {signal.SIGTERM:d} "  # a library may have taken the worker's handler away
FROM_OUTSIDE = (BY_NOTICE, f"was killed by signal {signal.SIGKILL:d} ")
KILLS = 3
CHECKPOINTS_PATIENCE_S = 300.0
RELOAD_AFTER_S = 10.0  # of an outage, in case the server holds something that has expired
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
    ask_for_work: Callable[[], None]
    ended_trials: list[bytes]
    kills: Counter[int] = field(default_factory=Counter)  # by job, since it last advanced
    first_disk_faults: dict[bytes, float] = field(default_factory=dict)  # by id, until the structure has an outcome


class Slot:
    def __init__(self, loaded: WorkerProcess, pool: Shared) -> None:
        self._loop = asyncio.get_running_loop()
        self._settings, self._environment, self._output = loaded.settings, loaded.environment, loaded.output
        self._server = loaded.server
        self._pool, self._queue, self._check = pool, pool.queue, pool.check
        self._barren_starts = 0
        self._has_notice = self._has_folders = False
        self._accused: tuple[Failed, int] | None = None  # a job that has been killed too often, and its order
        self._replacing: asyncio.Task[None] | None = None
        self._checks: set[asyncio.Task[Any]] = set()
        self._asked: deque[tuple[protocol.Request, asyncio.Future[Any]]] = deque()  # a worker answers in this order
        self._stem, self._after = pool.spool.new_stem(), protocol.Leaving()
        self._is_loaded = asyncio.Event()
        self._admitting: asyncio.Task[None] | None = None
        self._settling: asyncio.Task[None] | None = None
        self._doubted_order = 0
        self._unrepeated: Evaluated | None = None  # a result that waits only for the test for a clash
        self._amendments: list[protocol.Amend] = []  # until a worker has started
        self.taken_back: deque[protocol.Raised] = deque(maxlen=8)  # the latest failures, which may not be amended yet
        self._verdicts = Verdicts(self._deliver)
        self._judging: asyncio.Task[None] | None = None
        self._reload_at = math.inf
        self._adopt(loaded)
        self._on_loaded(loaded.loaded)

    def _adopt(self, process: WorkerProcess) -> None:
        self._process = process
        self._has_passed = False
        self._leaving: protocol.Leaving | None = None
        self._load_error = ""
        self._flushes = 0
        self._awaits_room = False
        self._last_seen_job = protocol.NO_JOB
        self._running_s = self._silent_s = 0.0
        self._reports = 0
        self._loop.add_reader(process.doorbell.fileno(), self._on_doorbell)
        self._send(*(request for request, _ in self._asked))

    def look(self, elapsed_s: float, timeout_s: float) -> None:
        """Collect outputs and enforce the timeout. `elapsed_s` is how long the worker had since the last look."""
        if self._replacing is not None:
            return
        if (self._collect() == 0 and (self._load_error or self._process.has_ended())) or self._leaving:
            self._replace()
            return
        running = self._process.running_job
        self._running_s = self._running_s + elapsed_s if running == self._last_seen_job else 0.0
        reports = self._process.trial.reports
        self._silent_s = min(self._silent_s + elapsed_s, self._running_s) if reports == self._reports else 0.0
        self._last_seen_job, self._reports = running, reports
        if running == protocol.CHECK_JOB and self._check:
            timeout_s = self._check.timeout_s(timeout_s)
        if not self._is_loaded.is_set() and self._running_s > max(self._process.load_timeout_s, timeout_s):
            self._load_error = str(cannot_load(self._settings, f"it took more than {self._running_s:.0f} s"))
            self._replace()
        elif running != protocol.NO_JOB and self._silent_s > timeout_s:
            self._replace(Failed(running, f"timed out after {timeout_s:g} s", "", self._running_s))
        elif self._verdicts and (running == protocol.NO_JOB or isinstance(self._queue.job(running), Breed)):
            if self._verdicts.held_s > protocol.BATCH_S and (self.is_ready or self._barren_starts > 1):
                self._run_control()
        elif self._verdicts and self._running_s > self._verdicts.proof_s:
            self._verdicts.convict()
            if self._judging and running == protocol.CHECK_JOB and len(self._asked) == 1:
                self._cut_control_short()

    @property
    def held_failures(self) -> int:
        return len(self._verdicts)

    @property
    def pid(self) -> int:
        return self._process.pid

    def reload(self, changes: Mapping[str, str]) -> None:
        """After its running job, the worker gives way to one that has loaded the problem with these variables."""
        self._environment = {**self._environment, **changes}
        self._server.close()
        if self._replacing is None:
            self._send(protocol.Leave())

    def give_notice(self, deadline: float, is_hurried: bool) -> None:
        self._has_notice = True
        self._verdicts.judge_at_once(has_control=bool(self._check and self._check.has_control))
        if self._unrepeated and self._check and not self._check.suspects_a_clash:
            self._finish(self._unrepeated)  # the next process would take it from the spool, also without a repeat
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
        self._cancel_checks()
        if self._judging:
            self._judging.cancel()
        if self._replacing is None:
            self._stop_watching()
        else:
            self._replacing.cancel()
            self._stop_awaiting_end()
        self._fail_requests(Failed(protocol.CHECK_JOB, "the evaluator was closed", "", 0.0))
        self._process.close()
        self._server.close()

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
        return await self._passes(self._new_one_works(self._check) if with_new else self._check.works(self))

    async def _passes(self, test: Coroutine[Any, Any, bool]) -> bool:
        """Not if the worker dies of it."""
        await asyncio.wait([task := self._spawn(test)])
        return not task.cancelled() and task.result()

    def _run_control(self) -> None:
        if self._verdicts and self._check and not self._judging:
            self._judging = spawn(self._judge(self._check))

    async def _judge(self, check: Check) -> None:
        await self._verdicts.judge(self._passes(check.works(self)) if check.has_control else None)
        self._judging = None
        if self._verdicts.pause_s == FIRST_PAUSE_S:
            self._reload_at = self._loop.time() + RELOAD_AFTER_S
        elif self._verdicts.pause_s and self._loop.time() > self._reload_at:
            self._reload_at = self._loop.time() + 6 * RELOAD_AFTER_S
            self._process.distrust_server()

    def _cut_control_short(self) -> None:
        assert self._judging
        self._judging.cancel()
        self._judging, self._leaving = None, protocol.Leaving()
        self._asked.clear()
        self._cancel_checks()
        self._replace()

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
        """It is cancelled if a worker dies."""
        self._checks.add(task := spawn(check))
        task.add_done_callback(self._checks.discard)
        return task

    @property
    def is_busy(self) -> bool:
        return bool(self._checks or self._asked or self._verdicts) or not self.is_ready

    @property
    def is_ready(self) -> bool:
        return self._has_passed and self._replacing is None and not self._leaving

    def _send(self, *requests: protocol.Request) -> None:
        if not self._process.send(*requests) and not self._awaits_room:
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
        if self._process.hung_up or self._load_error or self._leaving:
            self._replace()

    def _collect(self) -> int:
        self._flushes = self._process.words[protocol.FLUSHES]
        replies = self._process.replies()
        for reply in replies:
            if isinstance(reply, protocol.Child) and reply.job != protocol.CHECK_JOB:
                if isinstance(job := self._finish(Bred(reply.job, reply.id, reply.structure)), Breed):
                    self._queue.note_breeding(job, reply.seconds)
            elif isinstance(reply, protocol.GivenBack):
                self._queue.post_again(reply.order)
            elif isinstance(reply, protocol.Scored) and reply.job != protocol.CHECK_JOB:
                self._on_result(Evaluated(reply.job, reply.record, reply.seconds, reply.is_loser))
            elif isinstance(reply, protocol.Loaded):
                self._on_loaded(reply)
            elif isinstance(reply, protocol.Leaving):
                self._leaving = reply
                self._is_loaded.clear()
            elif isinstance(reply, protocol.Wrote):
                if self._check:
                    self._check.note_files({reply.name: protocol.OUTPUT})
            elif isinstance(reply, protocol.Doubted):
                if self._replacing is None:
                    self._doubted_order = self._process.words[protocol.ORDER]
                    self._settling = self._spawn(self._settle(reply))
            elif isinstance(reply, protocol.Hashed) or reply.job == protocol.CHECK_JOB:
                self._last_seen_job = protocol.NO_JOB
                if self._asked:
                    resolve(self._asked.popleft()[1], reply)
            elif isinstance(reply, protocol.Raised) and reply.job == protocol.NO_JOB:
                self._load_error = str(cannot_load(self._settings, reply.error))
            elif isinstance(reply, protocol.Raised):
                self._finish(failure_of(self._after_disk_fault(reply) if reply.blames_machine else reply))
        if replies:
            self._queue.flush()
            if self._check:
                self._queue.set_limit(self._check.limit)
        return len(replies)

    def _after_disk_fault(self, raised: protocol.Raised) -> protocol.Raised:
        """After a long wait for the disk the evaluation's checkpoints go, since they may be what fills it."""
        if isinstance(job := self._queue.job(raised.job), Evaluate) and self._process.trial.has_folders:
            now = self._loop.time()
            if now - self._pool.first_disk_faults.setdefault(job.id, now) > CHECKPOINTS_PATIENCE_S:
                self._pool.ended_trials.append(job.id)
                return replace(raised, may_be_at_fault=True)
        return raised

    def _on_loaded(self, loaded: protocol.Loaded) -> None:
        """The user's files may have changed since the last worker read them."""
        try:
            check_identity(loaded.identity, self._pool.identity)
        except InvalidInput as error:
            self._load_error = str(error)
            return
        self._process.loaded = loaded
        if self._replacing is None:
            self._is_loaded.set()
            if self._admitting is None:
                self._admitting = self._spawn(self._admit())

    async def _admit(self) -> None:
        """A worker leaves if an evaluation of its check fails. That check goes on, and the next worker's follows."""
        checked = None
        while checked is not self._process or self._leaving:
            await self._is_loaded.wait()
            checked = self._process
            while pending := self._settling or self._judging:
                await asyncio.wait([pending])
            if self._check:
                await self._check.admit(self, checked.loaded.inputs)
            if self._accused:
                self._sentence(is_guilty=not self._check or await self._check.works(self))
        self._has_passed, self._admitting = True, None
        self._process.lend(self._queue.readers)
        start = protocol.Start(os.fsencode(self._stem), self._queue.board, self._pool.workers, self._after)
        self._send(start, *self._amendments)
        self._amendments.clear()

    def _amend(self, *entries: protocol.Scored | protocol.Raised) -> None:
        self._amendments += map(protocol.Amend, entries)
        if self.is_ready:
            self._send(*self._amendments)
            self._amendments.clear()

    async def _settle(self, doubted: protocol.Doubted) -> None:
        """The worker hands the outcome over or does the job again, unless it has had to leave meanwhile."""
        process, outcome, record, stands = self._process, doubted.outcome, None, False
        if isinstance(outcome, protocol.Scored):
            record = await self._confirm(outcome, doubted.shared)
        else:
            stands = not self._check or await self._check.vouches_for(self, doubted.inputs)
        order, self._doubted_order, self._settling = self._doubted_order, 0, None
        if process is self._process:
            self._send(protocol.Resume(record, stands))
        elif isinstance(outcome, protocol.Raised) and stands:
            self._finish(failure_of(outcome))
        elif (
            isinstance(outcome, protocol.Scored)
            and record
            and isinstance(job := self._queue.job(outcome.job), Evaluate)
        ):
            is_loser = record is outcome.record and record.fitness * self._settings.sign < job.bar
            self._amend(replace(outcome, record=record, inputs=(), is_loser=is_loser))
            self._on_result(Evaluated(job.job, record, outcome.seconds, is_loser))
        else:
            self._queue.post_again(order)

    async def _confirm(self, result: protocol.Scored, shared: tuple[str, ...]) -> Record | None:
        if not (self._check and (job := self._queue.job(result.job))):
            return result.record
        record = await self._check.confirm(self, (result.record, *job.parents), result.inputs)
        if not (record and shared and isinstance(job, Evaluate)):
            return record
        is_loser = record is result.record and record.fitness * self._settings.sign < job.bar
        self._unrepeated = Evaluated(job.job, record, result.seconds, is_loser)
        try:
            has_clashed = await self._check.has_clashed(self, (record, *job.parents), shared, result.seconds)
        finally:
            self._unrepeated = None
        return None if has_clashed else record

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
            failure = output if isinstance(output, Failed) else None
            if isinstance(output, Evaluated) or (failure and failure.pruned is not None):
                self._verdicts.convict()
            if (
                failure
                and self._check
                and isinstance(job, Evaluate)
                and _is_outcome(failure)
                and not failure.infeasible
            ):
                self._verdicts.hold(job, failure)
                if self._verdicts.needs_control:
                    self._run_control()
                else:
                    self._pool.ask_for_work()
            else:
                self._deliver(job, output)
        return job

    def _deliver(self, job: Job, output: Output) -> None:
        self._pool.emit(output)
        if isinstance(output, Failed) and not output.began:  # or the next process would count the spooled failure
            self.taken_back.append(protocol.Raised(output.job, output.error, "", output.seconds, blames_machine=True))
            self._amend(self.taken_back[-1])
        self._has_folders |= self._process.trial.has_folders
        if self._has_folders and isinstance(job, Evaluate) and _is_outcome(output):
            self._pool.ended_trials.append(job.id)
            self._pool.first_disk_faults.pop(job.id, None)

    def _cancel_checks(self) -> None:
        self._admitting = self._settling = None
        for check in self._checks:
            check.cancel()

    def _stop_watching(self) -> None:
        self._loop.remove_reader(self._process.doorbell.fileno())
        self._loop.remove_writer(self._process.stream.fileno())

    def _replace(self, overdue: Failed | None = None) -> None:
        self._stop_watching()
        self._is_loaded.clear()
        if not self._leaving:
            self._cancel_checks()
        self._process.kill()
        self._replacing = spawn(self._bury_and_restart(overdue))

    async def _bury_and_restart(self, overdue: Failed | None) -> None:
        """The next worker starts only after the end of this one's processes, which may hold a GPU or a port."""
        ended: asyncio.Future[None] = self._loop.create_future()
        self._loop.add_reader(self._process.lifeline.fileno(), resolve, ended, None)
        await within(REAP_S, ended)
        self._stop_awaiting_end()
        ending = self._process.reap()
        self._collect()
        if ending and ending.startswith(BY_NOTICE) and not self._has_notice:
            await asyncio.sleep(SIGNAL_S)
        self._process.release()
        self._has_folders |= self._process.trial.has_folders
        self._pass_spool_on()
        if self._load_error:
            self._process.distrust_server()
        failure = None
        if self._leaving:
            if not self._settling:
                self._queue.post_again(self._process.words[protocol.ORDER])
        else:
            failure = self._account_for_death(ending, overdue)
        await self._restart(failure)

    def _stop_awaiting_end(self) -> None:
        if self._process.lifeline.fileno() >= 0:
            self._loop.remove_reader(self._process.lifeline.fileno())

    def _pass_spool_on(self) -> None:
        if self._leaving and self._leaving.spool:
            self._after = self._leaving
        elif self._has_passed:
            self._loop.call_later(2 * KEEP_S, self._pool.spool.forget, self._stem)
            self._stem, self._after = self._pool.spool.new_stem(), protocol.Leaving()

    def _account_for_death(self, ending: str | None, overdue: Failed | None) -> Failed:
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
        return failure

    async def _restart(self, failure: Failed | None) -> None:
        while True:
            if failure:
                self._queue.post_again(self._doubted_order)
                self._fail_requests(failure)
                await self._back_off(failure.error)
            try:
                process = WorkerProcess(self._settings, self._environment, self._output, self._server)
            except OSError as refusal:
                failure = Failed(protocol.CHECK_JOB, f"cannot start an evaluator process: {refusal}", "", 0.0)
                self._cancel_checks()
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
                self._verdicts.convict()
            self._queue.post_again(order)

    async def _back_off(self, error: str) -> None:
        barren_starts = self._barren_starts
        if barren_starts >= BARREN_STARTS:
            self._pool.cannot_start(error)
        self._barren_starts = barren_starts + 1
        await asyncio.sleep(min(barren_starts, BARREN_STARTS) * RESTART_PAUSE_S)


def _is_outcome(output: Output) -> bool:
    return not isinstance(output, Failed) or (output.began and output.error != WITHDRAWN)


def failure_of(raised: protocol.Raised) -> Failed:
    if raised.is_interrupted:
        return Failed(raised.job, WITHDRAWN, "", raised.seconds)
    if raised.blames_machine:
        return Failed(
            raised.job,
            raised.error,
            raised.traceback,
            raised.seconds,
            began=False,
            may_be_at_fault=raised.may_be_at_fault,
        )
    return Failed(raised.job, raised.error, raised.traceback, raised.seconds, raised.infeasible, pruned=raised.pruned)
