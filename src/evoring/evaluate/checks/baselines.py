"""Gives a baseline to a run whose file has none, as its evaluations are slow, or it is old, or `minimize` has made it.

Only the lowest peer that is up draws one, so that machines which differ never share a baseline. If the run can afford
all draws at once, they come before that peer's first results, which are then made again: none is older than the
baseline. Otherwise they are spread over the ring's first few hundred evaluations.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from evoring.evaluate.checks import noise
from evoring.evaluate.checks.noise import FEWEST, Noise
from evoring.evaluate.checks.reproduction import Subject
from evoring.evaluate.checks.state import CheckState
from evoring.model.baseline import Baseline
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, Run

SHARE = 0.1  # of the ring's evaluations, until there is a baseline
LONGEST_S = 60.0  # for which first results wait
MISSES = 8  # failed draws in a row, after which there is no more to learn for now
DEATH = 3  # a draw that ends its worker counts as so many


class Drawing:
    """Which workers are making a draw. It counts those that fail in a row."""

    def __init__(self) -> None:
        self.workers: dict[Subject, None] = {}
        self.misses = 0
        self._changed = asyncio.Event()

    async def by(self, worker: Subject, work: Coroutine[Any, Any, bool]) -> None:
        """`work` gives whether it has succeeded."""
        self.workers[worker] = None
        try:
            self.misses = 0 if await work else self.misses + 1
        except asyncio.CancelledError:
            self.misses += DEATH
            raise
        finally:
            del self.workers[worker]
            self.wake()

    def wake(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    async def change(self) -> None:
        await self._changed.wait()


class Maker:
    def __init__(
        self, run: Run, state: CheckState, draft: Baseline, drawing: Drawing, done: Callable[[], None]
    ) -> None:
        """It calls `done` after each change of `draft`."""
        self.draft = draft
        self.is_complete = False
        self.holds_results = run.problem.noisy and not draft.draws
        self._run, self._state, self._drawing, self._done = run, state, drawing, done
        self._wanted = FEWEST
        self._noise = Noise.FRESH if draft.draws or not run.problem.noisy else Noise.UNKNOWN
        self._is_probing = False
        self._credit = 0.0

    async def precede(self, worker: Subject, first: Baseline, inherits: bool, slots: int) -> bool:
        """For a first result, given as a baseline without draws. Whether it must be made again."""
        if not self.draft.structure:
            per_s = slots / max(first.seconds, 1e-6)
            self._wanted = noise.affordable_draws(self._run.stop, per_s, SHARE, LONGEST_S)
            if not self._wanted or first.seconds >= SLOW_REFERENCE_S:
                self.holds_results, self._wanted = False, FEWEST
                return False
        while self.holds_results:
            if self._drawing.misses >= MISSES:
                self._begin_anew()
            elif self._has_work_for(worker):
                await self._drawing.by(worker, self._step(worker, first, inherits))
            else:
                await self._drawing.change()
        return self.is_complete

    def is_due(self, evaluations: int) -> bool:
        """After so many more of the ring's."""
        self._credit = min(self._credit + evaluations * SHARE, 2.0)
        return self._credit >= 1 and not (self._drawing.workers or self.holds_results)

    async def grow(self, worker: Subject, latest: Baseline, inherits: bool) -> None:
        if self._drawing.misses >= MISSES:
            self._begin_anew()
        if self._credit >= 1 and self._has_work_for(worker):
            self._credit -= 1
            await self._drawing.by(worker, self._step(worker, latest, inherits))

    def _begin_anew(self) -> None:
        self.draft, self.holds_results, self._wanted, self._drawing.misses = Baseline(), False, FEWEST, 0
        self._drawing.wake()

    def _has_work_for(self, worker: Subject) -> bool:
        under_way = len(self._drawing.workers) - self._is_probing
        lacks = len(self.draft.draws) + under_way < self._wanted or not (self._is_probing or self._knows_the_noise)
        return lacks and worker not in self._drawing.workers

    @property
    def _knows_the_noise(self) -> bool:
        return self._noise != Noise.UNKNOWN

    async def _step(self, worker: Subject, result: Baseline, inherits: bool) -> bool:
        """The structure of a result that had parents may not do without them."""
        if not self.draft.structure and inherits:
            if not (new := await worker.invent()):
                return False
            result = replace(result, structure=new.open().structure.decode())
        self.draft = self.draft if self.draft.structure else result
        subject = noise.subject_of(structure := self.draft.structure)
        if not (self._knows_the_noise or self._is_probing):
            has_succeeded = await self._probe(worker, subject)
        else:
            found = await noise.draw(worker, subject)
            has_succeeded = found is not None
            if found and structure == self.draft.structure:
                self.draft = replace(self.draft, draws=(*self.draft.draws, found))
        if self._noise == Noise.CACHED:
            self.draft = replace(self.draft, draws=())
        if self._noise == Noise.CACHED or (self._knows_the_noise and len(self.draft.draws) >= self._wanted):
            self.is_complete, self.holds_results = True, False
        self._done()
        return has_succeeded

    async def _probe(self, worker: Subject, subject: Record) -> bool:
        self._is_probing = True
        try:
            found = await noise.kind_of_noise(worker, subject)
        finally:
            self._is_probing = False
        if found == Noise.SAME_STREAM:
            await self._state.refuse(noise.SAME_STREAM, noise.SEED_ADVICE)
        self._noise = found
        return self._knows_the_noise


def without_draws(structure: bytes, began: float, seconds: float) -> Baseline:
    return Baseline(structure.decode(), began, seconds)
