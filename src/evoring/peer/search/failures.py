"""What a peer does about evaluations that fail.

If many fail in a row and nothing has ever succeeded, the problem is broken, and the peer stops with the error.
Otherwise something that it needs is out for a while, perhaps on every machine at once. Stopping would end the whole
ring, so the peer tries one job at a time, ever less often, until one succeeds.

A structure that failed counts as known. That is a loss only if the search space runs out, so it is tried again then.

A *vain try* is one without an outcome, for which the evaluator blames its machine. It spends no budget, and its child
waits in line again. The structure may be the cause after all, and must not hold the line up. So it is soon *set aside*:
the search goes on, and tries one such structure now and then. Its failure counts only after a long time.
A peer that cannot evaluate passes its structures to one that can.
"""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Collection

from msgspec.structs import replace

from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Waiting
from evoring.peer.orders import COMPLAINT, WITHDRAWN, Failed
from evoring.peer.ports import PeerStopped
from evoring.peer.search.retries import UNCOUNTED, Retries
from evoring.peer.waiting import AutoResetEvent, now

TOO_MANY_IN_A_ROW = 50
TOO_MANY_IN_A_CHECK = 20  # fewer, as the pauses between them grow
LONGEST_REST_S = 30.0
QUIET_S = 10.0
RETRY_AFTER_S = (0.5, 1.0, 3.0)
TOO_MANY_IN_VAIN = 8  # in a row, of those for which the machine is surely to blame
TRIES_IN_LINE = 3  # before a child is set aside, which loses its parents
PATIENCE_S = 3600.0
SHORT_PATIENCE_S = 60.0  # when a client or the end of the search waits for the structure
DOUBTED = 10_000  # structures whose first vain try is remembered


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
        self._outage_tries = 0  # those of them for which the machine is surely to blame
        self._tries_in_line: Counter[bytes] = Counter()  # by id: the vain tries of each child
        self._doubted_since: dict[bytes, float] = {}
        self._next_probe, self._probe_gap_s = 0.0, RETRY_AFTER_S[0]
        self._complaints, self._complained_at = 0, -math.inf
        self._rests = 0
        self._rested_at = math.inf
        self._resting = self._retrying = self._has_worked_here = False

    @property
    def are_many(self) -> bool:
        """Vain tries spend no budget, so a small search that has never worked gives up after as many as it has."""
        if self.in_a_row < TOO_MANY_IN_VAIN or self.in_a_row >= TOO_MANY_IN_A_ROW:
            return self.in_a_row >= TOO_MANY_IN_A_ROW
        if self._has_ever_worked():
            return self._outage_tries >= TOO_MANY_IN_VAIN
        return self.in_a_row >= (self._ctx.run.stop.evaluations or math.inf)

    @property
    def block_the_check(self) -> bool:
        """Until its first check has passed, a peer has no evaluations of the search that could fail."""
        is_recent = now() - self._complained_at < 2 * LONGEST_REST_S
        return self._complaints >= TOO_MANY_IN_A_CHECK and is_recent and not self._ctx.has_passed.is_set()

    @property
    def is_in_trouble(self) -> bool:
        """Whether this peer has only failed so far, or has failed for long."""
        return self.are_many or bool(self.in_a_row and not self._has_worked_here)

    @property
    def room(self) -> float:
        """How many jobs may be under way. A job that lasts much longer than the failures did lifts the limit."""
        if not self.are_many or self._last is None:
            return math.inf
        if self._resting:
            return 0
        return math.inf if now() - self._rested_at > QUIET_S + 2 * self._last.seconds else 1

    def note(self, waiting: Waiting | None, failure: Failed) -> None:
        """Without a child, it is a failure of breeding or of starting an evaluator."""
        if failure.error == WITHDRAWN:
            return
        self.log(failure, *((waiting.id, waiting.structure) if waiting else ()))
        self.in_a_row -= self._vain_tries.pop(waiting.id, 0) if waiting else 0
        if waiting:
            self._note_outcome(waiting.id)
        if waiting and self._keep_for_retry(waiting):
            return  # it failed before, so it says nothing new about the problem
        self._count_in_a_row(failure)

    def _count_in_a_row(self, failure: Failed) -> None:
        self.in_a_row += 1
        self._last = failure
        if not self.are_many:
            self._rests = 0
        elif not self._resting:
            self._resting = True
            self._ctx.spawn(self._rest())

    def with_patience(self, id: bytes, failure: Failed, is_child: bool, is_stuck: bool) -> Failed:
        """A vain try is given an outcome, as a failure, if its structure has been in doubt for too long."""
        if failure.began or not failure.may_be_at_fault:
            return failure
        if is_child and not self._has_worked_here and self._has_ever_worked():
            return replace(failure, may_be_at_fault=False)  # others can evaluate, and this machine never could
        doubted_s = now() - self._doubted_since.setdefault(id, now())
        if len(self._doubted_since) > DOUBTED:
            del self._doubted_since[next(iter(self._doubted_since))]
        patience_s = SHORT_PATIENCE_S * self._has_ever_worked() if is_stuck or not is_child else PATIENCE_S
        return replace(failure, began=doubted_s >= patience_s)

    def note_vain_try(self, waiting: Waiting, failure: Failed) -> bool:
        """Whether the structure has been set aside.

        The try counts as the machine's failure, unless the structure fails in the end, which then counts once.
        """
        self.log(failure, waiting.id, waiting.structure)
        # A structure in doubt that has failed before says nothing new about the machine.
        if not (failure.may_be_at_fault and (waiting.id in self._tries_in_line or self._is_kept(waiting.id))):
            self._vain_tries[waiting.id] += 1
            self._outage_tries += not failure.may_be_at_fault
            self._count_in_a_row(failure)
        self._tries_in_line[waiting.id] += 1
        tries = 1 if failure.may_be_at_fault and not self._has_ever_worked() else TRIES_IN_LINE  # a score comes first
        has_checkpoints = waiting.has_advanced and not failure.may_be_at_fault
        if has_checkpoints or self._tries_in_line[waiting.id] < tries:
            return False
        del self._tries_in_line[waiting.id]
        self._probe_gap_s = max(self._probe_gap_s, 4 * failure.seconds)
        self.to_retry.add(waiting, UNCOUNTED)
        return True

    def note_successes(self, ids: Collection[bytes]) -> None:
        self._has_worked_here = True
        self._vain_tries.clear()
        self.in_a_row = self._outage_tries = 0
        if self._tries_in_line or self.to_retry:
            for id in sorted(self._tries_in_line.keys() & ids | self.to_retry.among(ids)):
                self._note_outcome(id)
                self.to_retry.pop(id)
        if self.to_retry and now() > self._next_probe:
            self._next_probe = now() + self._probe_gap_s
            self._probe_gap_s = min(2 * self._probe_gap_s, LONGEST_REST_S)
            self._take_up(1)

    def adopt(self, structures: list[Waiting]) -> None:
        for waiting in structures:
            self.to_retry.add(waiting, UNCOUNTED)
        self._take_up(len(structures))

    def _is_kept(self, id: bytes) -> bool:
        return self.to_retry.retries_of(id) is not None

    def _note_outcome(self, id: bytes) -> None:
        """If its structure had been set aside, the trouble may be over. Each such outcome brings two more back."""
        self._outage_tries = 0
        self._tries_in_line.pop(id, None)
        if self.to_retry and self.to_retry.retries_of(id) == UNCOUNTED:
            self.to_retry.pop(id)
            self._probe_gap_s = RETRY_AFTER_S[0]
            self._take_up(2)

    def _take_up(self, count: int) -> None:
        """Those that were set aside longest ago. They stay saved until they have an outcome, at the end of the list."""
        aside = (waiting for waiting, retries in self.to_retry if retries == UNCOUNTED and waiting not in self.due)
        for waiting in list(itertools.islice(aside, count)):
            self.to_retry.add(waiting, UNCOUNTED)
            self.due.append(waiting)

    def log(self, failure: Failed, id: bytes | None = None, structure: bytes | None = None) -> None:
        """Alone, for a client's structure: its failure says nothing about the problem."""
        self._ctx.log("evaluation_failed", id=id and id.hex(), error=failure.error, traceback=failure.traceback)
        if failure.job != COMPLAINT:
            self._ctx.history.add_failure(self._ctx.me, id, structure, failure)
        else:
            self._complaints, self._complained_at = self._complaints + 1, now()
        self._publish(failure.error)

    def retry(self, evaluation_works: Callable[[], Awaitable[bool]]) -> None:
        """Call when there is nothing else to evaluate."""
        if self.to_retry and not self.due and not self._retrying:
            self._retrying = True
            self._ctx.spawn(self._make_due(evaluation_works))

    def stop_if_hopeless(self, after: int = TOO_MANY_IN_A_ROW) -> None:
        if self._last is not None and (self.are_many or self.in_a_row >= after) and not self._has_ever_worked():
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
        pause_s = RETRY_AFTER_S[min((max(retries, 0) for _, retries in self.to_retry), default=0)]
        await asyncio.sleep(pause_s)
        while not await evaluation_works():
            await asyncio.sleep(pause_s := min(2 * pause_s, LONGEST_REST_S))
        self.due, self._retrying = [waiting for waiting, _ in self.to_retry], False
        self._wake.set()

    async def _rest(self) -> None:
        self._rests += 1
        await asyncio.sleep(min(self._rests**2 / 2, LONGEST_REST_S))
        self._resting, self._rested_at = False, now()
        self._wake.set()
