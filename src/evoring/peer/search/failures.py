"""What a peer does about evaluations that fail.

If many fail in a row and nothing has ever succeeded, the problem is broken, and the peer stops with the error.
Otherwise something that it needs is out for a while, perhaps on every machine at once. Stopping would end the whole
ring, so the peer tries one job at a time, ever less often, until one succeeds.

A structure that failed counts as known. That is a loss only if the search space runs out, so it is tried again then.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable

from evoring.peer.context import Context
from evoring.peer.ports import COMPLAINT, WITHDRAWN, Evaluate, Failed, PeerStopped
from evoring.peer.saved.manifest import Waiting
from evoring.peer.search.retries import Retries
from evoring.peer.waiting import AutoResetEvent

TOO_MANY_IN_A_ROW = 50
LONGEST_REST_S = 30.0
RETRY_AFTER_S = (0.5, 1.0, 3.0)


class Failures:
    def __init__(
        self,
        ctx: Context,
        to_retry: Retries,
        wake: AutoResetEvent,
        has_ever_worked: Callable[[], bool],
        publish: Callable[[str], None],
    ) -> None:
        self.in_a_row = 0
        self.to_retry = to_retry
        self.due: list[Waiting] = []
        self._ctx = ctx
        self._wake = wake
        self._has_ever_worked = has_ever_worked
        self._publish = publish
        self._last: Failed | None = None
        self._vain_tries: Counter[bytes] = Counter()  # by id: those in `in_a_row` that had no outcome
        self._rests = 0
        self._resting = self._retrying = False

    @property
    def are_many(self) -> bool:
        return self.in_a_row >= TOO_MANY_IN_A_ROW

    @property
    def room(self) -> float:
        """How many jobs may be under way."""
        return (0 if self._resting else 1) if self.are_many else math.inf

    def note(self, waiting: Waiting | None, failure: Failed) -> None:
        """Without a child, it is a failure of breeding or of starting an evaluator."""
        if failure.error == WITHDRAWN:
            return
        self.log(waiting, failure)
        self.in_a_row -= self._vain_tries.pop(waiting.id, 0) if waiting else 0
        if waiting and self._keep_for_retry(waiting):
            return  # it failed before, so it says nothing new about the problem
        self.in_a_row += 1
        self._last = failure
        if not self.are_many:
            self._rests = 0
        elif not self._resting:
            self._resting = True
            self._ctx.spawn(self._rest())

    def note_vain_try(self, id: bytes, failure: Failed) -> None:
        """It counts as the machine's failure, unless the structure fails in the end, which then counts once."""
        if failure.error != WITHDRAWN:
            self._vain_tries[id] += 1
            self.note(None, failure)

    def note_success(self, id: bytes) -> None:
        self._vain_tries.clear()
        self.in_a_row = 0
        self.to_retry.pop(id)

    def log(self, job: Waiting | Evaluate | None, failure: Failed) -> None:
        """Alone, for a client's structure: its failure says nothing about the problem."""
        id, structure = (job.id, job.structure) if job else (None, None)
        self._ctx.log("evaluation_failed", id=id and id.hex(), error=failure.error, traceback=failure.traceback)
        if failure.job != COMPLAINT:
            self._ctx.history.add_failure(self._ctx.me, id, structure, failure)
        self._publish(failure.error)

    def retry(self, evaluation_works: Callable[[], Awaitable[bool]]) -> None:
        """Call when there is nothing else to evaluate."""
        if self.to_retry and not self.due and not self._retrying:
            self._retrying = True
            self._ctx.spawn(self._make_due(evaluation_works))

    def stop_if_hopeless(self, after: int = TOO_MANY_IN_A_ROW) -> None:
        if self._last is not None and self.in_a_row >= after and not self._has_ever_worked():
            raise PeerStopped(
                f"the last {self.in_a_row} evaluations all failed, so this peer stops. The last error:\n"
                f"{self._last.traceback or self._last.error}"
            )

    def _keep_for_retry(self, waiting: Waiting) -> int:
        """Which retry this was."""
        retries = 0 if (before := self.to_retry.pop(waiting.id)) is None else before + 1
        if retries < len(RETRY_AFTER_S):
            self.to_retry.add(waiting, retries)
        return retries

    async def _make_due(self, evaluation_works: Callable[[], Awaitable[bool]]) -> None:
        """No retry is spent on an outage that still lasts."""
        pause_s = RETRY_AFTER_S[min((retries for _, retries in self.to_retry), default=0)]
        await asyncio.sleep(pause_s)
        while not await evaluation_works():
            await asyncio.sleep(pause_s := min(2 * pause_s, LONGEST_REST_S))
        self.due, self._retrying = [waiting for waiting, _ in self.to_retry], False
        self._wake.set()

    async def _rest(self) -> None:
        self._rests += 1
        await asyncio.sleep(min(self._rests**2 / 2, LONGEST_REST_S))
        self._resting = False
        self._wake.set()
