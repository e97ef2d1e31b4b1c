"""Judges an outcome that a worker has held back for its new inputs, or for a file that it shared."""

from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.requests import Requests
from evoring.evaluate.protocol import Doubted, Raised, Resume, Scored, settled
from evoring.model.record import Record
from evoring.peer.orders import Evaluate, Job, Parents


class Doubts:
    """Those of one slot, which has one at a time."""

    def __init__(self, check: Check | None, worker: Requests) -> None:
        self.unrepeated: Scored | None = None  # a result that waits only for the test for a clash
        self._check, self._worker = check, worker

    async def settle(self, doubted: Doubted, job: Job | None) -> tuple[Resume, Scored | Raised | None]:
        """The answer for the worker, and the outcome in case that has had to leave. None: the job is done again."""
        if isinstance(outcome := doubted.outcome, Raised):
            stands = not self._check or await self._check.vouches_for(self._worker, doubted.inputs)
            return Resume(None, stands), outcome if stands else None
        assert outcome.record
        if not (self._check and isinstance(job, Evaluate)):
            return Resume(outcome.record), settled(outcome, outcome.record)
        drafts, record = self._worker.drafts, None
        drafts.hold()
        try:
            record = await self._confirm(self._check, doubted, outcome, job.parents[0])
            drafts.add(outcome.record)  # only now, as the next process would take it from the spool
        finally:
            drafts.release(chosen=record)
        return Resume(record), settled(outcome, record) if record else None

    async def _confirm(self, check: Check, doubted: Doubted, outcome: Scored, parents: Parents) -> Record | None:
        assert outcome.record
        record = await check.confirm(self._worker, (outcome.record, *parents), outcome.inputs)
        if record and await check.shifts.precede(self._worker, record, bool(parents), outcome.seconds):
            return None
        if record and doubted.shared:
            self.unrepeated = settled(outcome, record)
            try:
                if await check.has_clashed(self._worker, (record, *parents), doubted.shared, outcome.seconds):
                    record = None
            finally:
                self.unrepeated = None
        return record
