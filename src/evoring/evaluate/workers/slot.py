"""Keeps one worker alive, and replaces it when it crashes, overruns or leaves.

Only the job that was running when a worker died is failed, or put off if the machine has notice.
The rest of its order goes back into the queue, as does the rest of one that has lasted from one look to the next.
A worker that leaves in good order fails nothing: its requests, its checks and its spool pass to the next.
"""

import asyncio
import math
import os
import signal
import time
from collections.abc import Mapping

from msgspec.structs import replace

from evoring.evaluate import protocol
from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.doubts import Doubts
from evoring.evaluate.checks.drafts import Drafts
from evoring.evaluate.checks.requests import Requests
from evoring.evaluate.trial import SIGNAL_S
from evoring.evaluate.workers.child import WorkerProcess, cannot_load
from evoring.evaluate.workers.common import Common
from evoring.evaluate.workers.outcomes import Outcomes
from evoring.evaluate.workers.probe import check_identity
from evoring.evaluate.workers.rows import BLOCK_BYTES
from evoring.evaluate.workers.spool import KEEP_S, STALLED_S
from evoring.evaluate.workers.verdicts import FIRST_PAUSE_S
from evoring.model.errors import InvalidInput
from evoring.model.views import InFlight
from evoring.peer.orders import WITHDRAWN, Breed, Evaluate, Failed
from evoring.peer.ports import Bundles
from evoring.peer.timesheet import Use
from evoring.peer.waiting import resolve, within
from evoring.system.background import spawn

BARREN_STARTS = 3  # workers in a row that may end with nothing to show before the peer is told
RESTART_PAUSE_S = 0.5
BY_NOTICE = f"was killed by signal {signal.SIGTERM:d} "  # a library may have taken the worker's handler away
FROM_OUTSIDE = (BY_NOTICE, f"was killed by signal {signal.SIGKILL:d} ")
RELOAD_AFTER_S = 10.0  # of an outage, in case the server holds something that has expired
REAP_S = 10.0
HUNG_S = 1.5 * STALLED_S  # a worker that waits this long for its spool has made the write itself
HUNG_REAP_S = 0.5  # for such a worker, which may not end until the disk works again
STOPPED_S = 10.0  # for a worker that is stopped outside user code, where no timeout runs
STUCK = "is stuck in the kernel, as on a disk that hangs"
CLOSED = Failed(protocol.CHECK_JOB, "the evaluator was closed", "", 0.0)


class Slot:
    def __init__(self, loaded: WorkerProcess, pool: Common) -> None:
        self._loop = asyncio.get_running_loop()
        self._settings, self._environment, self._output = loaded.settings, loaded.environment, loaded.output
        self._server = loaded.server
        self._pool, self._queue, self._check = pool, pool.queue, pool.check
        self._has_notice = self._has_folders = self._is_closed = False
        self.requests = Requests(self._ask, pool.repeats, Drafts(pool.check.bundles if pool.check else Bundles()))
        self.outcomes = Outcomes(pool, self._has_made_folders, self._amend, self._run_control)
        self._verdicts, self._doubts = self.outcomes.verdicts, Doubts(pool.check, self.requests)
        self._rows = pool.queue.arena.put(bytes(BLOCK_BYTES))
        self._replacing: asyncio.Task[None] | None = None
        self._stem, self._after = pool.spool.new_stem(), protocol.Leaving()
        self._is_loaded = asyncio.Event()
        self._admitting: asyncio.Task[None] | None = None
        self._settling: asyncio.Task[None] | None = None
        self._doubted_order = 0
        self._amendments: list[protocol.Amend] = []  # until a worker has started
        self._judging: asyncio.Task[None] | None = None
        self._reload_at = math.inf
        self._repeats_s = self._overhead_s = 0.0
        self._adopt(loaded)
        self._on_loaded(loaded.loaded)

    def _adopt(self, process: WorkerProcess) -> None:
        self._process = process
        self._has_passed = False
        self._leaving: protocol.Leaving | None = None
        self._load_error = ""
        self._awaits_room = False
        self._last_seen_job = self._last_handed_job = protocol.NO_JOB
        self._last_seen_order = self._overhead_ns = 0
        self._running_s = self.silent_s = self._order_s = self._handing_s = self._stopped_s = 0.0
        self._reports, self._reported_until = 0, time.time()
        self._loop.add_reader(process.doorbell.fileno(), self._on_doorbell)
        self._send(*(request for request, _ in self.requests.asked))

    def look(self, elapsed_s: float, timeout_s: float) -> None:
        """Collect outputs and enforce the timeout. `elapsed_s` is how long the worker had since the last look."""
        if self._replacing is not None:
            return
        if (self._collect() == 0 and (self._load_error or self._process.has_ended())) or self._leaving:
            self._replace()
            return
        self._watch_order(elapsed_s)
        running = self._process.running_job
        self._running_s = self._running_s + elapsed_s if running == self._last_seen_job else 0.0
        reports = self._process.trial.reports
        self.silent_s = min(self.silent_s + elapsed_s, self._running_s) if reports == self._reports else 0.0
        self._last_seen_job, self._reports = running, reports
        if running == protocol.CHECK_JOB and self._check:
            timeout_s = self._check.timeout_s(timeout_s)
        if not self._is_loaded.is_set() and self.silent_s > max(self._process.load_timeout_s, timeout_s):
            self._load_error = str(cannot_load(self._settings, f"it took more than {self._running_s:.0f} s"))
            self._replace()
        elif running != protocol.NO_JOB and self.silent_s > timeout_s:
            self._replace(Failed(running, f"timed out after {timeout_s:g} s", "", self._running_s))
        elif self._stopped_s > STOPPED_S or (self._handing_s > HUNG_S and self._process.waits_in_the_kernel):
            self._leaving = protocol.Leaving()
            self._replace()
        elif self._verdicts and (running == protocol.NO_JOB or isinstance(self._queue.order_of(running), Breed)):
            if self._verdicts.waited_s > protocol.BATCH_S and (self.is_ready or self.outcomes.barren_starts > 1):
                self._run_control()
        elif self._verdicts and self._running_s > self._verdicts.proof_s:
            self._verdicts.convict()
            if self._judging and running == protocol.CHECK_JOB and len(self.requests.asked) == 1:
                self._cut_control_short()

    def _watch_order(self, elapsed_s: float) -> None:
        order, handed = self._process.words[protocol.ORDER], self._process.progress[protocol.HANDING_OVER]
        self._order_s = self._order_s + elapsed_s if order == self._last_seen_order else 0.0
        self._handing_s = self._handing_s + elapsed_s if handed == self._last_handed_job != protocol.NO_JOB else 0.0
        self._last_seen_order, self._last_handed_job = order, handed
        is_awaited = self._process.running_job == protocol.NO_JOB and (
            self._queue.is_open(order) or self.requests.asked
        )
        self._stopped_s = self._stopped_s + elapsed_s if is_awaited and self._process.is_stopped else 0.0
        if self._order_s > protocol.LONGEST_ORDER_S / 2:  # and it had begun before the first look
            self._queue.post_singly(self._queue.take_back(*self._process.cut_order()))

    def take_back_the_rest(self) -> None:
        """The jobs of the worker's order that it has not begun go back into the queue."""
        if self._replacing is None:
            self._queue.post(self._queue.take_back(*self._process.cut_order()))

    @property
    def running_s(self) -> float:
        """How long its job has run, or infinity if it has none."""
        return math.inf if self._process.running_job == protocol.NO_JOB else self._running_s

    @property
    def unreported_s(self) -> float:
        """For how long it has worked since its last output. If it had none for a while, the looks bound that."""
        if self._replacing is not None or self._process.running_job == protocol.NO_JOB:
            return 0.0
        return max(0.0, min(time.time() - self._reported_until, self._running_s + 2 * protocol.LONGEST_BATCH_S))

    def book_time(self, spent_s: dict[Use, float]) -> None:
        """What the outputs do not show. Time that is taken off counts as that between two evaluations."""
        spent_s["repeats"] += self._repeats_s
        spent_s["kept"] -= self._overhead_s
        self._repeats_s = self._overhead_s = 0.0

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
        if self._doubts.unrepeated and self._check and not self._check.suspects_a_clash:
            # The next process would take it from the spool, also without a repeat.
            self.outcomes.take_results([self._doubts.unrepeated], self._process.loaded)
        self._process.trial.is_hurried, self._process.trial.deadline = is_hurried, deadline

    @property
    def has_checkpoints(self) -> bool:
        """The job that is running."""
        return bool(self._process.trial.saves) and self._replacing is None

    def in_flight(self) -> InFlight | None:
        trial = self._process.trial
        if trial.has_advanced and isinstance(job := self._queue.job(self._process.running_job), Evaluate):
            return InFlight(job.ids[0].hex(), trial.step, trial.value if math.isfinite(trial.value) else None, job.peer)
        return None

    def withheld(self, since: float) -> float:
        """The score of a result that the worker has had since then, by the monotonic clock."""
        made, score = protocol.MADE_FIELDS.unpack_from(self._process.progress, 8 * protocol.MADE)
        return score if 0 < made < since and self._replacing is None else -math.inf

    def collect_if_any(self, word: int) -> None:
        """The rows up to that word of the worker's progress, or everything if it has sent frames."""
        if self._replacing is None:
            position = (process := self._process).progress[word]
            if process.has_frames:
                self._collect()
            elif rows := process.rows(position):
                self._on_results(rows)

    def close(self) -> None:
        self._cancel_checks()
        if self._judging:
            self._judging.cancel()
        if self._replacing is None:
            self._stop_watching()
        else:
            self._replacing.cancel()
            self._stop_awaiting_end()
        self._is_closed = True
        self.requests.fail_all(CLOSED)
        self._process.share(None)
        self._process.close()
        self._server.close()

    async def works(self, with_new: bool) -> bool:
        if self._check is None or not self.is_ready:
            return self.is_ready
        requests, check = self.requests, self._check
        return await requests.passes(requests.new_one_works(check.works) if with_new else check.works(requests))

    def _run_control(self) -> None:
        if self._verdicts and self._check and not self._judging:
            self._judging = spawn(self._judge(self._check))

    async def _judge(self, check: Check) -> None:
        await self._verdicts.judge(self.requests.passes(check.works(self.requests)) if check.has_control else None)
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
        self.requests.asked.clear()
        self._cancel_checks()
        self._replace()

    def _ask(self, request: protocol.Request) -> None:
        if self._is_closed:
            self.requests.fail_all(CLOSED)
            return
        if self._replacing is None:
            self._send(request)
        self._pool.keep_looking()

    def _has_made_folders(self) -> bool:
        return self._has_folders or self._process.trial.has_folders

    @property
    def is_busy(self) -> bool:
        return self.requests.are_open or bool(self._verdicts) or not self.is_ready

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
        self.collect_if_any(protocol.ROWS_WRITTEN)
        self._pool.collect_all()
        if self._process.hung_up or self._load_error or self._leaving:
            self._replace()

    def _collect(self) -> int:
        replies = self._process.replies()
        for reply in replies:
            if isinstance(reply, list):
                self._on_results(reply)
            elif isinstance(reply, protocol.Children) and reply.job != protocol.CHECK_JOB:
                self._reported_until += reply.seconds
                self.outcomes.take_children(reply)
            elif isinstance(reply, protocol.Scored) and reply.job != protocol.CHECK_JOB:
                self._on_results([reply])
            elif isinstance(reply, protocol.GivenBack):
                self._queue.post_singly(self._queue.take_back(reply.order))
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
                    self.take_back_the_rest()
                    self._settling = self.requests.spawn(self._settle(reply))
            elif not isinstance(reply, protocol.Raised) or reply.job == protocol.CHECK_JOB:
                self._last_seen_job = protocol.NO_JOB
                self._repeats_s += getattr(reply, "seconds", 0.0)
                self._reported_until = time.time()
                self.requests.answer(reply)
            elif reply.job == protocol.NO_JOB:
                self._load_error = str(cannot_load(self._settings, reply.error))
            else:
                self._reported_until = time.time()
                self.outcomes.take_raised(self._with_output(reply))
        return len(replies)

    def _with_output(self, raised: protocol.Raised) -> protocol.Raised:
        if raised.infeasible:
            return raised
        return replace(
            raised, traceback=self._process.with_last_output(raised.error, raised.traceback, raised.id or None)
        )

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
                self._admitting = self.requests.spawn(self._admit())

    async def _admit(self) -> None:
        """A worker leaves if an evaluation of its check fails. That check goes on, and the next worker's follows."""
        checked = None
        while checked is not self._process or self._leaving:
            await self._is_loaded.wait()
            checked = self._process
            while pending := self._settling or self._judging:
                await asyncio.wait([pending])
            if self._check:
                await self._check.admit(self.requests, checked.loaded.inputs)
            if self.outcomes.accused:
                self.outcomes.sentence(is_guilty=not self._check or await self._check.works(self.requests))
        self._has_passed, self._admitting = True, None
        self._verdicts.note_worker()
        self._process.lend(self._queue.readers)
        self._process.share(self._queue.arena.segments.view(self._rows))
        start = protocol.Start(os.fsencode(self._stem), self._queue.board, self._rows, self._pool.workers, self._after)
        self._send(start, *self._amendments)
        self._amendments.clear()

    def _amend(self, *entries: protocol.Scored | protocol.Raised) -> None:
        self._amendments += map(protocol.Amend, entries)
        if self.is_ready:
            self._send(*self._amendments)
            self._amendments.clear()

    async def _settle(self, doubted: protocol.Doubted) -> None:
        """The worker hands the outcome over or does the job again, unless it has had to leave meanwhile."""
        process = self._process
        answer, outcome = await self._doubts.settle(doubted, self._queue.job(doubted.outcome.job))
        order, self._doubted_order, self._settling = self._doubted_order, 0, None
        if process is self._process:
            self._send(answer)
            return
        if isinstance(outcome, protocol.Raised):
            self.outcomes.take_raised(outcome)
        elif outcome and outcome.job in self._queue.pending:
            self._amend(outcome)
            self._on_results([outcome])
        self._queue.post_again(order)

    def _on_results(self, rows: list[protocol.Scored]) -> None:
        self._reported_until = rows[-1].began + rows[-1].seconds if rows else self._reported_until
        before_ns, self._overhead_ns = self._overhead_ns, self._process.words[protocol.OVERHEAD_NS]
        self._overhead_s += (self._overhead_ns - before_ns) / 1e9
        if self.outcomes.take_results(rows, self._process.loaded) and self._check and self.is_ready:
            self.requests.spawn(self._check.recheck(self.requests))

    def _cancel_checks(self) -> None:
        self._admitting = self._settling = None
        self.requests.cancel_checks()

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
        await within(HUNG_REAP_S if self._handing_s > HUNG_S else REAP_S, ended)
        self._stop_awaiting_end()
        ending = self._process.reap()
        self._collect()
        if ending:
            await self._take_last_result()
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

    async def _take_last_result(self) -> None:
        """The worker may have died after it had spooled a result, and before it had handed that over."""
        if isinstance(job := self._queue.job(self._process.progress[protocol.HANDING_OVER]), Evaluate):
            last = await asyncio.to_thread(self._pool.spool.last_result, self._stem)
            if last and (last.job, last.id) == (job.job, job.ids[0]) and not last.inputs:
                self._on_results([last])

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
        failure = replace(failure, traceback=self._process.with_last_output(failure.error, ""))
        if ending is None:  # the machine's fault, and no outcome of the job
            failure = Failed(failure.job, error, "", failure.seconds, began=False)
        if self._has_notice:
            failure = Failed(failure.job, WITHDRAWN, "", failure.seconds)
        elif failure.job == protocol.CHECK_JOB and self._check:
            self._check.overruns += overdue is not None
            self._check.complain(failure)
        self.outcomes.sentence(is_guilty=False)
        is_from_outside = (ending or "").startswith(FROM_OUTSIDE) and not (overdue or self._has_notice)
        if self._queue.is_in_a_batch(failure.job) and not self._has_notice:  # nothing shows which is to blame
            self.outcomes.barren_starts = 0
            self._queue.post_singly(self._queue.take_back(self._process.words[protocol.ORDER]))
        elif is_from_outside and failure.job in self._queue.pending:
            self.outcomes.note_kill(failure, self._process.words[protocol.ORDER], self._process.trial.has_advanced)
        else:
            self.outcomes.fail(failure)
            self._queue.post_again(self._process.words[protocol.ORDER])
        return failure

    async def _restart(self, failure: Failed | None) -> None:
        while True:
            if failure:
                self._queue.post_again(self._doubted_order)
                self.requests.fail_all(failure)
                await self._back_off(failure.error)
            try:
                process = WorkerProcess(self._settings, self._environment, self._output, self._server)
            except OSError as refusal:
                failure = Failed(protocol.CHECK_JOB, f"cannot start an evaluator process: {refusal}", "", 0.0)
                self._cancel_checks()
                self.outcomes.sentence(is_guilty=False)
                continue
            self._adopt(process)
            self._replacing = None
            return

    async def _back_off(self, error: str) -> None:
        barren_starts = self.outcomes.barren_starts
        if barren_starts >= BARREN_STARTS:
            self._pool.cannot_start(error)
        self.outcomes.barren_starts = barren_starts + 1
        await asyncio.sleep(min(barren_starts, BARREN_STARTS) * RESTART_PAUSE_S)
