"""A submitted structure that takes its peer down is given up after six crashes, whichever client repeats it.

A submit is written down before it is queued, and struck out when it ends. The next process takes what is left for
crashes, and tells the ring. Others were under way by chance, so suspects are evaluated one at a time, and
the attempt that would be a structure's last has no other submit beside it.

An attempt does not count once it has passed the furthest step that one reported before a crash, on whichever machine.
So an evaluation that advances may outlast any number of crashes.
"""

import asyncio
import heapq
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence

import msgspec

from evoring.peer.orders import Evaluate, Failed, Job
from evoring.peer.search.suspects import FATAL_RESTARTS, SUSPECT_RESTARTS
from evoring.system.background import spawn

REMEMBERED = 1000
REMEMBERED_NS = 24 * 3600 * 10**9

Attempt = tuple[bytes, int]  # a structure's id, and when it was queued


class Attempts(msgspec.Struct, array_like=True, frozen=True, tag=2):
    crashed: frozenset[Attempt] = frozenset()
    under_way: frozenset[Attempt] = frozenset()
    reached: dict[bytes, float] = msgspec.field(default_factory=dict)  # the furthest step, by id


class Culprits:
    def __init__(
        self, kept: Attempts, keep: Callable[[Attempts], None], written: Callable[[], Awaitable[None]]
    ) -> None:
        self.post: Callable[[Sequence[Job]], None] = lambda jobs: None  # this and the next are the pool's
        self.fail: Callable[[Failed], None] = lambda failure: None
        self._keep, self._written = keep, written
        self._has_news = bool(kept.under_way or kept.reached)
        self._crashed = _recent(kept.crashed | kept.under_way)
        self._held: dict[int, Evaluate] = {}
        self._behind: list[Job] | None = []  # children that wait for the first submits, which may be a call's points
        self._under_way: dict[int, Attempt] = {}
        self._reached = kept.reached
        self._steps: dict[Attempt, float] = {}  # of those under way
        self._has_notice = False
        self._releasing: asyncio.Task[None] | None = None

    def hold(self, job: Job) -> bool:
        """Whether it is a submit, or behind one. That is posted, or failed, in a moment."""
        if self._held and self._behind is not None and isinstance(job, Evaluate) and not job.urgent:
            self._behind.append(job)
            return True
        if not isinstance(job, Evaluate) or not job.urgent or job.parents[0]:
            return False
        self._held[job.job] = job
        self._release_soon()
        return True

    def withdraw(self, is_unwanted: Callable[[Job], bool]) -> list[Job]:
        self._let_children_go()
        return [self._held.pop(job.job) for job in list(self._held.values()) if is_unwanted(job)]

    def _let_children_go(self) -> None:
        if behind := self._behind:
            self.post(behind)
        self._behind = None

    def end(self, job: int) -> None:
        if attempt := self._under_way.pop(job, None):
            self._steps.pop(attempt, None)
            self._save()
            self._release_soon()

    def note_advance(self, steps: Mapping[str, float]) -> None:
        now = {each: steps[id] for each in self._under_way.values() if (id := each[0].hex()) in steps}
        if not now.items() <= self._steps.items():
            self._steps |= now
            self._save()

    def excuse(self) -> None:
        """The process is about to end for another reason."""
        if not self._has_notice:
            self._has_notice = True
            self._save()

    def close(self) -> None:
        self._held.clear()
        self._behind = None
        self.excuse()

    def news(self) -> Attempts | None:
        """For the ring, if the last process may have crashed with a submit under way."""
        return Attempts(self._crashed, reached=self._reached) if self._has_news else None

    def hear(self, news: Attempts) -> None:
        self._crashed = _recent(self._crashed | news.crashed)
        self._reached = _furthest([*self._reached.items(), *news.reached.items()], self._crashed)
        self._save()

    def _release_soon(self) -> None:
        if self._held and (self._releasing is None or self._releasing.done()):
            self._releasing = spawn(self._release())

    async def _release(self) -> None:
        while numbers := list(self._beginners()):
            self._save()
            await self._written()
            if jobs := [self._held.pop(number) for number in numbers if number in self._held]:
                self.post(jobs)
            self._let_children_go()
        self._let_children_go()

    def _beginners(self) -> Iterator[int]:
        """None overtakes a last attempt, which would never be alone otherwise."""
        is_behind_a_last = False
        for job in list(self._held.values()):
            if self._may_begin(job, is_behind_a_last):
                yield job.job
            is_behind_a_last |= self._crashes_of(job.ids[0]) == FATAL_RESTARTS

    def _may_begin(self, job: Evaluate, is_behind_a_last: bool) -> bool:
        """Notes it as under way if so, and fails a culprit."""
        if (crashes := self._crashes_of(job.ids[0])) > FATAL_RESTARTS:
            del self._held[job.job]
            error = f"peers went down {crashes} times before this evaluation could end, so it is refused for a day"
            self.fail(Failed(job.job, error, "", 0.0))
            return False
        others = [self._crashes_of(id) for id, _ in self._under_way.values()]
        if others and (is_behind_a_last or FATAL_RESTARTS in (crashes, *others)):
            return False
        if crashes >= SUSPECT_RESTARTS and max(others, default=0) >= SUSPECT_RESTARTS:
            return False
        self._under_way[job.job] = job.ids[0], time.time_ns()
        return True

    def _crashes_of(self, id: bytes) -> int:
        return len(_recent(frozenset(each for each in self._crashed if each[0] == id)))

    def _save(self) -> None:
        under_way = frozenset(() if self._has_notice else self._under_way.values())
        advanced = {each for each, step in self._steps.items() if step > self._reached.get(each[0], math.inf)}
        steps = [*self._reached.items(), *((id, step) for (id, _), step in self._steps.items())]
        self._keep(Attempts(self._crashed, under_way - advanced, _furthest(steps, self._crashed | under_way)))


def _furthest(steps: Iterable[tuple[bytes, float]], attempts: Iterable[Attempt]) -> dict[bytes, float]:
    ids = {id for id, _ in attempts}
    return {id: step for id, step in sorted(steps) if id in ids}


def _recent(attempts: frozenset[Attempt]) -> frozenset[Attempt]:
    since = time.time_ns() - REMEMBERED_NS
    return frozenset(each for each in heapq.nlargest(REMEMBERED, attempts, key=lambda each: each[1]) if each[1] > since)
