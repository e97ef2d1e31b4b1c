"""Decides whether an evaluation failed because of its structure, or because its slot can evaluate nothing just now.

Only the first counts towards the budget. An error does not say which it is, so the slot holds the failure until its
next worker has shown that it can evaluate. Usually the next job shows that at no cost, by giving a score or by running
for much longer than the failure took. If that job fails too, or none comes, the worker runs a *control*: a structure
that has had a score. If the control fails, the held jobs go back to the peer without an outcome, and the slot pauses.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from evoring.peer.orders import Evaluate, Failed

SLOW_FAILURE_S = 60.0  # a later one counts at once, since a control would take as long and come too late to tell
MARGIN_S = 10.0  # an evaluation that lasts this much over twice the time of the failures does not fail as they did
HELD = 2  # failures in a row that call for a control
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.125, 1.0


class Verdicts:
    """Those of one slot."""

    def __init__(self, deliver: Callable[[Evaluate, Failed], None]) -> None:
        self.pause_s = 0.0  # not 0 while the last control has failed and nothing has had a score since
        self._deliver = deliver
        self._held: list[tuple[Evaluate, Failed]] = []
        self._held_at = self._ready_at = 0.0

    def __len__(self) -> int:
        return len(self._held)

    @property
    def needs_control(self) -> bool:
        """A client waits for an urgent job."""
        return any(job.urgent or self.pause_s for job, _ in self._held) or len(self._held) >= HELD

    @property
    def proof_s(self) -> float:
        """An evaluation that has run for this long shows that the slot works."""
        return MARGIN_S + 2 * max(failure.seconds for _, failure in self._held)

    @property
    def waited_s(self) -> float:
        """For the next job, since the failure or since there has been a worker to take one."""
        return time.monotonic() - max(self._held_at, self._ready_at)

    def note_worker(self) -> None:
        """Only the first after a failure counts, or workers that keep ending would put the control off for ever."""
        if self._ready_at < self._held_at:
            self._ready_at = time.monotonic()

    def hold(self, job: Evaluate, failure: Failed) -> None:
        self._held.append((job, failure))
        self._held_at = time.monotonic()
        if failure.seconds > SLOW_FAILURE_S:
            self.convict()

    def convict(self) -> None:
        """The slot works, so the failures are those of their structures."""
        self.pause_s = 0.0
        while self._held:
            self._deliver(*self._held.pop(0))

    async def judge(self, control: Awaitable[bool] | None) -> None:
        """There is no control while nothing has had a score here. The peer then tries the structures again later."""
        if control and await control:
            if self.pause_s:  # an outage has just ended, and these failures fell into it
                self._held = [(job, replace(failure, began=False)) for job, failure in self._held]
            self.convict()
            return
        self._take_back(has_control=bool(control))
        if control:
            self.pause_s = min(2 * self.pause_s or FIRST_PAUSE_S, LONGEST_PAUSE_S)
            await asyncio.sleep(self.pause_s)

    def judge_at_once(self, has_control: bool) -> None:
        """With no time for a control, the slot is taken to work if it did when that was last known."""
        if has_control and not self.pause_s:
            self.convict()
        else:
            self._take_back(has_control)

    def _take_back(self, has_control: bool) -> None:
        while self._held:
            job, failure = self._held.pop(0)
            self._deliver(job, replace(failure, began=job.urgent and not has_control, may_be_at_fault=not has_control))
