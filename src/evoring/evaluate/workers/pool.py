"""The Evaluator port over worker processes.

Waking the ring process costs more than anything that it then does with one result, since an evaluation leaves the
caches cold. So it looks for outputs only every `batch_s`, unless a worker rings.
"""

import asyncio
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from pathlib import Path

from evoring.evaluate.checks import records
from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.drafts import Drafts
from evoring.evaluate.checks.draws import Draws
from evoring.evaluate.checks.repeats import Repeats
from evoring.evaluate.protocol import LEADER_S, ROWS_OF_ORDERS, ROWS_WRITTEN, Doubted, Scored
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.common import Common
from evoring.evaluate.workers.culprits import Culprits
from evoring.evaluate.workers.jobs import JobQueue, part
from evoring.evaluate.workers.replies import spooled
from evoring.evaluate.workers.slot import Slot
from evoring.evaluate.workers.spool import Spool
from evoring.model.record import Record
from evoring.model.views import InFlight
from evoring.peer.orders import (
    COMPLAINT,
    WITHDRAWN,
    Bred,
    Breed,
    Evaluate,
    Evaluated,
    Failed,
    Job,
    Output,
    Spooled,
)
from evoring.peer.ports import DiskError, Repeating, batch_s
from evoring.peer.timesheet import Reading, Timesheet
from evoring.system.launch_time import launched

EARLY_S = 0.002  # by which a timer may fire before its tick
LONGEST_LOOK_S = 2.0  # a longer gap means that the machine was paused, which is no fault of the job
REPLACEMENT_S = 5.0
TIMER_S = 0.001  # the shortest wait that the loop can time
PASS_EVERY_S = 25e-6  # for each slot, so that passes take a few percent of the loop at most


class WorkerPool:
    def __init__(
        self,
        loaded: Sequence[WorkerProcess],
        identity: Mapping[str, str],
        spool_folder: Path,
        check: Check | None = None,
        culprits: Culprits | None = None,
    ) -> None:
        """Takes over workers whose `wait_until_loaded` has returned."""
        self.slots = len(loaded)
        self.timeout_s, self._sign = loaded[0].settings.timeout_s, loaded[0].settings.sign
        self._has_evaluated = False
        self._loop = asyncio.get_running_loop()
        self._spool = Spool(spool_folder)
        self._clashed: dict[int, bool] = {}  # by the job of a result in the last process's spool
        self._evaluation_s = 0.0
        self._timesheet = Timesheet(self.slots, launched())
        self._outputs: list[Output] = []
        self._has_outputs = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._soon: asyncio.TimerHandle | None = None
        self._pass: asyncio.TimerHandle | None = None
        self._next_pass = 0.0
        self._next_look = 0.0  # when `_timer` is due, by the monotonic clock; 0 if it is not set
        self._woke_at = self._paused_s = 0.0  # of the machine's last pause
        self._queue = JobQueue(self.slots)
        self.ended_trials: list[bytes] = []  # the ids of evaluations that may have left checkpoints
        self.repeats = Repeats()
        self.first_random: Record | None = None  # whose structure is given in place of the next random one
        self._is_hurried = False
        self._culprits = culprits
        if culprits:
            culprits.post, culprits.fail = self._post, self._emit
        common = Common(
            identity,
            self.slots,
            self._queue,
            self._spool,
            check,
            self.repeats,
            self._emit,
            self._on_doorbell,
            self._keep_looking,
            self._cannot_start,
            self._has_outputs.set,
            self.ended_trials,
        )
        self._slots = [Slot(process, common) for process in loaded]
        self.first_worker = self._slots[0].requests
        self.rescores, self.has_distribution = loaded[0].loaded.rescores, loaded[0].loaded.has_distribution
        self.batch = self._queue.batch = loaded[0].loaded.batch
        self.draw = Draws(check, [(slot.requests, partial(getattr, slot, "is_ready")) for slot in self._slots]).make
        self.has_passed = check.has_passed if check else asyncio.Event()
        self._check = check
        if check:
            check.state.pass_on = self._emit
            check.shifts.workers = lambda: [slot.requests for slot in self._slots if slot.is_ready]
            check.shifts.slots, check.shifts.hold_results = self.slots, self._queue.hold_results
            check.shifts.batch = self.batch or 1
            check.network.is_evaluating = lambda: bool(self._queue.pending)
        self._keep_looking()

    @property
    def first_pid(self) -> int:
        """That of the first slot's present worker."""
        return self._slots[0].pid

    def pids(self) -> set[int]:
        return {slot.pid for slot in self._slots if slot.is_ready}

    def submit(self, jobs: Sequence[Job]) -> None:
        if self.first_random:
            jobs = self._without_first_random(jobs, self.first_random)
        self._post([job for job in jobs if not (self._culprits and self._culprits.hold(job))])

    def _without_first_random(self, orders: Sequence[Job], given: Record) -> Sequence[Job]:
        for at, order in enumerate(orders):
            if isinstance(order, Breed) and () in order.parents:
                offset, self.first_random = order.parents.index(()), None
                self._emit(Bred(order.job + offset, [given.id], [given.open().structure], 0.0))
                others = [part(order, jobs) for jobs in (order.jobs[:offset], order.jobs[offset + 1 :]) if jobs]
                return [*orders[:at], *others, *orders[at + 1 :]]
        return orders

    def _post(self, jobs: Sequence[Job]) -> None:
        self._queue.post(jobs)
        self._keep_looking()

    def held_failures(self) -> int:
        return sum(len(slot.outcomes.verdicts) for slot in self._slots)

    def parents(self) -> list[Record]:
        pending = self._queue.pending.items()
        return [each for job, posted in pending for each in posted.order.parents[job - posted.order.job]]

    async def outputs(self) -> list[Output]:
        await self._has_outputs.wait()
        self._has_outputs.clear()
        outputs, self._outputs = self._outputs, []
        return outputs

    def withdraw(self, jobs: Collection[int] | None = None) -> None:
        def is_routine(job: Job) -> bool:
            return not (isinstance(job, Evaluate) and job.urgent)

        is_unwanted: Callable[[Job], bool] = is_routine if jobs is None else lambda job: job.job in jobs
        held = self._culprits.withdraw(is_unwanted) if self._culprits else []
        for slot in self._slots if jobs is None else ():
            slot.take_back_the_rest()
        for order in held + self._queue.withdraw(is_unwanted):
            for job in order.jobs:
                self._emit(Failed(job, WITHDRAWN, "", 0.0))

    def in_flight(self) -> list[InFlight]:
        """The furthest first."""
        return sorted(filter(None, map(Slot.in_flight, self._slots)), key=lambda each: -each.step)

    def timesheet(self) -> Reading:
        """It is read on the tick of a look, so collecting costs no further turn of the peer."""
        self._collect_all(ROWS_WRITTEN)
        for slot in self._slots:
            slot.book_time(self._timesheet.spent_s)
        busy = [(running_s, slot.silent_s) for slot in self._slots if (running_s := slot.unreported_s)]
        reading = self._timesheet.read(time.monotonic(), (each[0] for each in busy), (min(each) for each in busy))
        self._note_a_pause()
        longest_s, longest_kept_s = map(self._awake, (reading.longest_s, reading.longest_kept_s))
        return reading._replace(longest_s=longest_s, longest_kept_s=longest_kept_s)

    def _note_a_pause(self) -> None:
        if self._next_look and (late_s := time.monotonic() - self._next_look) > LONGEST_LOOK_S:
            self._woke_at, self._paused_s = time.monotonic(), late_s

    def _awake(self, job_s: float) -> float:
        """Of a job that has just ended. One that looks long puts off, for hours, the verdict that another is stuck."""
        was_paused = time.monotonic() - job_s - 2 * LONGEST_LOOK_S < self._woke_at
        return max(job_s - self._paused_s * was_paused, min(job_s, TIMER_S))

    def best_withheld(self, for_s: float) -> float:
        """Of the results that are older than that, and that `outputs` has not given.

        A worker withdraws its note of a result only after the hand-over, so the notes are read first.
        """
        since, sign = time.monotonic() - for_s, self._sign
        scores = [slot.withheld(since) for slot in self._slots]
        self._collect_all(ROWS_WRITTEN)
        ended = time.time() - for_s
        for each in (each for each in self._outputs if isinstance(each, Evaluated)):
            scores += (each.fitness[at] * sign for at in each.kept if each.began[at] + each.seconds[at] < ended)
        return max(scores)

    def reload(self, changes: Mapping[str, str]) -> None:
        """Has the problem loaded anew, with these changes to the environment. Running evaluations end first."""
        for slot in self._slots:
            slot.reload(changes)

    def give_notice(self, deadline: float, is_hurried: bool) -> None:
        self._is_hurried = is_hurried
        if self._culprits:
            self._culprits.excuse()
        for slot in self._slots:
            slot.give_notice(deadline, is_hurried)

    @property
    def is_worth_waiting_for(self) -> bool:
        """In a hurry, only evaluations that can save are."""
        return any(slot.has_checkpoints for slot in self._slots) if self._is_hurried else bool(self._queue.pending)

    async def works(self, with_new: bool = False) -> bool:
        """It is asked just after a failure, when that worker is being replaced, which is no sign of an outage."""
        await self._until_one_is_ready()
        return await max(self._slots, key=lambda slot: slot.is_ready).works(with_new)

    async def _until_one_is_ready(self) -> None:
        self._loop.call_soon(self._keep_looking)
        deadline = self._loop.time() + REPLACEMENT_S
        while not any(slot.is_ready for slot in self._slots) and self._loop.time() < deadline:
            await asyncio.sleep(0.01)

    @property
    def repeating(self) -> Repeating:
        return records.repeating(self._check)

    async def repeat(self, bests: Sequence[records.Best]) -> list[Record]:
        """The worker whose job has run longest is likely to be free first."""
        assert self._check
        await self._until_one_is_ready()
        found = [best()[0] for best in bests]
        slots = sorted(self._slots, key=lambda slot: (slot.is_ready, slot.running_s), reverse=True)
        finders = [next((slot for slot in slots if each.id in slot.outcomes.recent), slots[0]) for each in found]
        finders, others = records.assign(finders, [slot for slot in slots if slot.is_ready])
        drafts = [Drafts(self._check.bundles) for _ in others]
        for each in drafts:
            each.hold()
        try:
            ids = {each.id for each in found}
            workers = [slot.requests.with_own_drafts(each, ids) for slot, each in zip(others, drafts, strict=True)]
            reproducers, is_alone = [slot.requests for slot in finders], len(others) == 1 and others == finders
            is_own = any(each.id in slot.outcomes.recent for each in found for slot in slots)
            if self._check.state.samples.are_resumable and not is_own:  # no process may live for two trainings
                reproducers, is_alone = [], False
            found = await records.repeat_records(self._check, reproducers, workers, bests, is_alone)
        finally:
            for each, record in zip(drafts, found, strict=False):
                each.release(chosen=record)
        return found

    async def salvage(self) -> list[Spooled]:
        """Available until this process has a result of its own."""
        if self._check and not await self._check.trusts_spool():
            self._spool.forget_earlier()
        try:
            entries = await asyncio.to_thread(self._spool.salvage)
        except OSError as error:
            raise DiskError(str(error)) from None
        for result, doubts in self._spool.doubted:
            if self._check and await self._check.trusts_spooled(result.inputs):
                entries += [] if await self._has_clashed(self._check, result, doubts) else [result]
        return list(map(spooled, entries))

    async def _has_clashed(self, check: Check, result: Scored, doubts: Doubted) -> bool:
        """The last process had no time to ask that of a result which shared a file."""
        if not (doubts.shared and result.record):
            return False
        if result.job not in self._clashed:  # a second miss would refuse the machine
            await check.has_passed.wait()
            sample = result.record, *doubts.parents
            self._clashed[result.job] = await check.has_clashed(
                self.first_worker, sample, doubts.shared, result.seconds
            )
        return self._clashed[result.job]

    def close(self) -> None:
        for timer in filter(None, (self._timer, self._soon, self._pass)):
            timer.cancel()
        for slot in self._slots:
            slot.close()
        self._spool.add_last([each for slot in self._slots for each in slot.outcomes.taken_back])
        self._queue.close()
        if self._culprits:
            self._culprits.close()

    def _cannot_start(self, error: str) -> None:
        """If no worker is left to take them, the jobs come back. Either way the peer learns why."""
        orders = [] if any(slot.is_ready for slot in self._slots) else self._queue.withdraw(lambda job: True)
        for number in [job for order in orders for job in order.jobs] or [COMPLAINT]:
            self._emit(Failed(number, error, "", 0.0, began=False))

    def _emit(self, output: Output) -> None:
        if self._culprits:
            self._culprits.end(output.job)
        if self._check and self._check.refusal and output.job != COMPLAINT:
            return
        self._timesheet.note(output)
        if not self._outputs:
            self._has_outputs.set()
        self._outputs.append(output)
        if isinstance(output, Evaluated):
            self._evaluation_s = output.seconds[-1]
            if not self._has_evaluated:
                self._has_evaluated = True
                self._spool.forget_earlier()

    def _on_doorbell(self) -> None:
        """Many workers call together, and share one pass over all slots."""
        self._queue.flush()
        if self._pass is None:
            if (wait_s := self._next_pass - time.monotonic()) > TIMER_S:
                self._pass = self._loop.call_later(wait_s, self._collect_ended_orders)
            else:
                self._collect_ended_orders()

    def _collect_ended_orders(self) -> None:
        """One more look follows soon, so that a rush of leaders rings only a few times a second."""
        self._pass, self._next_pass = None, (now := time.monotonic()) + self.slots * PASS_EVERY_S
        if self._soon is None and not 0 < self._next_look - now < LEADER_S:
            self._soon = self._loop.call_later(LEADER_S, self._look_soon)
            self._queue.set_next_look(now + LEADER_S)
        self._collect_all(ROWS_OF_ORDERS)

    def _look_soon(self) -> None:
        self._soon = None
        self._queue.set_next_look(self._next_look)
        self._collect_all(ROWS_WRITTEN)

    def _collect_all(self, word: int) -> None:
        """Not only from the one that rings, so that results are counted in nearly the order in which they were made."""
        self._queue.answer_calls()
        for slot in self._slots:
            slot.collect_if_any(word)
        self._queue.flush()

    def _keep_looking(self) -> None:
        if self._timer is None and (self._queue.pending or any(slot.is_busy for slot in self._slots)):
            wait_s = (tick_s := batch_s(self._evaluation_s)) - (time.time() + EARLY_S) % tick_s + EARLY_S
            self._timer = self._loop.call_later(wait_s, self._look, self._loop.time())
            self._announce_look(time.monotonic() + wait_s)

    def _announce_look(self, monotonic_s: float) -> None:
        """A worker does not ring for a leader that this look will collect in time."""
        self._next_look = monotonic_s
        if self._soon is None:
            self._queue.set_next_look(monotonic_s)

    def _look(self, last_look: float) -> None:
        self._timer = None
        self._note_a_pause()
        self._announce_look(0.0)  # first, since the timer may be early, and a later leader must not count on it
        elapsed_s = min(self._loop.time() - last_look, LONGEST_LOOK_S)
        self._queue.answer_calls()
        for slot in self._slots:
            slot.look(elapsed_s, self.timeout_s)
        self._queue.flush()
        if self._culprits:
            self._culprits.note_advance({each.id: each.step for each in self.in_flight()})
        self._keep_looking()
