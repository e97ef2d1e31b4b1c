"""Gives each job of one slot its one outcome, and hands that to the peer.

A kill from outside may be the machine's doing or that of the job's hunger for memory. So the job is run again, and
fails only at its third kill, if the next worker can then evaluate something else.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from evoring.evaluate.checks.records import RECENT
from evoring.evaluate.protocol import Children, Loaded, Raised, Scored
from evoring.evaluate.watch.working_folder import HELD
from evoring.evaluate.workers.common import Common
from evoring.evaluate.workers.replies import evaluated, failure_of
from evoring.evaluate.workers.verdicts import Verdicts
from evoring.peer.orders import WITHDRAWN, Bred, Evaluate, Failed

KILLS = 3
CHECKPOINTS_PATIENCE_S = 300.0


class Outcomes:
    def __init__(
        self,
        pool: Common,
        has_folders: Callable[[], bool],
        amend: Callable[[Scored | Raised], None],
        run_control: Callable[[], None],
    ) -> None:
        """`has_folders()` is whether an evaluation of this slot has made a folder for checkpoints."""
        self.barren_starts = 0  # workers in a row that have ended with nothing to show
        self.verdicts = Verdicts(self._deliver)
        self.taken_back: deque[Raised] = deque(maxlen=8)  # the latest failures, which may not be amended yet
        self.recent: deque[bytes] = deque(maxlen=RECENT)  # the ids of results that may be kept
        self.accused: tuple[Failed, int] | None = None  # a job that has been killed too often, and its order
        self._pool, self._queue, self._check = pool, pool.queue, pool.check
        self._has_folders, self._amend, self._run_control = has_folders, amend, run_control

    def take_children(self, children: Children) -> None:
        """The last may have been cut off their order."""
        if count := len(jobs := self._queue.unanswered(children.job, len(children.ids))):
            self._finish(jobs)
            ids, structures = children.ids[:count], children.structures[:count]
            self._pool.emit(Bred(children.job, ids, structures, children.seconds, children.receipts))

    def take_results(self, rows: Sequence[Scored], by: Loaded) -> bool:
        """They are of several orders, and each order's are in turn. Whether it is time for the check's `recheck`."""
        start, is_due = 0, False
        while start < len(rows):
            jobs = self._queue.unanswered(rows[start].job, len(rows) - start)
            if jobs and rows[start + len(jobs) - 1].job != jobs[-1]:
                jobs = jobs[:1]
            if jobs:
                order, result = self._finish(jobs), evaluated(rows[start : start + len(jobs)], by.snapshot, by.code)
                assert order
                self.verdicts.convict()
                self._pool.emit(result)
                self.recent.extend([each.id for each in result.kept.values()])
                if has_folders := self._has_folders():
                    self._end_trials(order.ids[jobs.start - order.job : jobs.stop - order.job])
                is_due |= bool(self._check and self._check.note(order, result, has_folders))
            start += len(jobs) or 1
        return is_due

    def take_raised(self, raised: Raised) -> None:
        """After a long wait for the disk the evaluation's checkpoints go, since they may be what fills it."""
        waits_for_disk = raised.blames_machine and not raised.error.startswith(HELD)
        if waits_for_disk and isinstance(job := self._queue.job(raised.job), Evaluate) and self._has_folders():
            now = asyncio.get_running_loop().time()
            if now - self._pool.first_disk_faults.setdefault(job.ids[0], now) > CHECKPOINTS_PATIENCE_S:
                self._pool.ended_trials.append(job.ids[0])
                raised = replace(raised, may_be_at_fault=raised.may_be_at_fault or raised.may_fill_the_disk)
        if raised.lacks and self._check:
            self._check.bundles.doubt(raised.lacks)
        self.fail(failure_of(raised))

    def fail(self, failure: Failed) -> None:
        if (job := self._queue.job(failure.job)) is None:
            return
        self._finish(job.jobs)
        if failure.pruned is not None:
            self.verdicts.convict()
        if not (self._check and isinstance(job, Evaluate) and _is_outcome(failure) and not failure.infeasible):
            self._deliver(job if isinstance(job, Evaluate) else None, failure)
            return
        self.verdicts.hold(job, failure)
        if self.verdicts.needs_control:
            self._run_control()
        else:
            self._pool.ask_for_work()

    def note_kill(self, failure: Failed, order: int, has_advanced: bool) -> None:
        kills, self.barren_starts = self._pool.kills, 0
        kills[failure.job] = 1 if has_advanced else kills[failure.job] + 1
        if kills[failure.job] >= KILLS:
            self.accused = failure, order
            self._queue.post(self._queue.take_back(order, behind=failure.job))
            return
        self._queue.post_again(order)
        if self._check:
            self._check.complain(failure)

    def sentence(self, is_guilty: bool) -> None:
        if self.accused:
            (failure, order), self.accused = self.accused, None
            del self._pool.kills[failure.job]
            if is_guilty:
                self.fail(failure)
                self.verdicts.convict()
            self._queue.post_again(order)

    def _finish(self, jobs: range) -> Evaluate | None:
        self.barren_starts = 0
        for job in [job for job in self._pool.kills if job in jobs]:
            del self._pool.kills[job]
        return order if isinstance(order := self._queue.finish(jobs), Evaluate) else None

    def _deliver(self, job: Evaluate | None, failure: Failed) -> None:
        self._pool.emit(failure)
        if not failure.began:  # or the next process would count the spooled failure
            self.taken_back.append(Raised(failure.job, failure.error, "", failure.seconds, blames_machine=True))
            self._amend(self.taken_back[-1])
        if job and _is_outcome(failure) and self._has_folders():
            self._end_trials(job.ids)

    def _end_trials(self, ids: Sequence[bytes]) -> None:
        self._pool.ended_trials.extend(ids)
        for id in ids:
            self._pool.first_disk_faults.pop(id, None)


def _is_outcome(failure: Failed) -> bool:
    return failure.began and failure.error != WITHDRAWN
