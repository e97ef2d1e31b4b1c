"""Gives a baseline to a run whose file has none, as its evaluations are slow, or it is old, or `minimize` has made it.

Only the lowest peer that is up draws one, so that machines which differ never share a baseline. If the run can afford
all draws at once, they come before that peer's first results, which are then made again: none is older than the
baseline. Otherwise only the first `FEW` do, or follow those results if they are slow, and the rest are spread over the
ring's first few hundred evaluations. Those few then stand in for the baseline, until they have vouched for it.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from evoring.evaluate.checks import noise
from evoring.evaluate.checks.noise import FEWEST, Noise
from evoring.evaluate.checks.reproduction import Subject
from evoring.evaluate.checks.shift_test import FEW
from evoring.evaluate.checks.state import CheckState
from evoring.evaluate.problem import ANY_SCORE
from evoring.evaluate.watch.fingerprints import Fingerprints, is_torn
from evoring.model.baseline import Baseline
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, Run
from evoring.peer.orders import Failed

SHARE = 0.1  # of the ring's evaluations, until there is a baseline
LONGEST_S = 60.0  # for which first results wait
MISSES = 8  # failed draws in a row, after which there is no more to learn for now
DEATH = 3  # a draw that ends its worker counts as so many


class Drawing:
    """Which workers are making a draw. It counts those that fail in a row."""

    def __init__(self) -> None:
        self.vouches_for: Callable[[Subject, Fingerprints], Awaitable[bool]]  # the check's
        self._vouched: Fingerprints = ()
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

    async def draw(self, worker: Subject, subject: Record) -> Record | None:
        """None if it fails, or its inputs change. A file that is not the run's is refused as for any result."""
        found = await worker.repeat((subject,), ANY_SCORE)
        if isinstance(found, Failed) or is_torn(found.inputs):
            return None
        if found.inputs != self._vouched and not await self.vouches_for(worker, found.inputs):
            return None
        self._vouched = found.inputs
        return found.record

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
        self.is_complete = self.is_spread = False
        self.holds_results = run.problem.noisy and not draft.draws
        self._run, self._state, self._drawing, self._done = run, state, drawing, done
        self._now = asyncio.get_running_loop().time
        self._noise = Noise.UNKNOWN if run.problem.noisy else Noise.FRESH
        self._is_probing = False
        self._credit = 0.0
        self._slots = 1
        self._has_drawn_ahead = False
        self._preceded: set[Subject] = set()

    @property
    def first_draws(self) -> Baseline:
        return first_draws(self.draft) if self._run.problem.noisy and not self.holds_results else Baseline()

    async def precede(self, worker: Subject, first: Baseline, inherits: bool, slots: int) -> None:
        """For a first result, given as a baseline without draws."""
        self._slots = slots
        are_few_slow = first.seconds * math.ceil(FEW / slots) >= SLOW_REFERENCE_S
        if not self.draft.structure and are_few_slow and not self._affordable(first.seconds):
            self.holds_results = False
            self._credit = FEW * (SHARE * noise.budget_of(self._run.stop, slots / first.seconds) >= FEW)
        while self.holds_results:
            if self._drawing.misses >= MISSES:
                self._begin_anew()
            elif len(self.draft.draws) >= self._wanted and self._wanted < FEWEST:
                self.holds_results = False
                self._drawing.wake()
            elif self._has_work_for(worker):
                await self._drawing.by(worker, self._step(worker, first, inherits))
            else:
                await self._drawing.change()
        self._has_drawn_ahead = len(self.draft.draws) >= FEW or self.is_complete

    def is_too_early(self, worker: Subject, seconds: float) -> bool:
        """Whether a result that this worker has held back may be older than the draws, and is worth making again."""
        is_first = worker not in self._preceded
        self._preceded.add(worker)
        return is_first and self._has_drawn_ahead and seconds < SLOW_REFERENCE_S

    def due(self, evaluations: int) -> int:
        """How many draws are, after so many more of the ring's."""
        self._credit = 0.0 if self.holds_results else min(self._credit + evaluations * SHARE, FEWEST)
        return int(self._credit)

    async def grow(self, worker: Subject, latest: Baseline, inherits: bool) -> None:
        if self._drawing.misses >= MISSES:
            self._begin_anew()
        while self._credit >= 1 and self._has_work_for(worker):
            self._credit, self.is_spread = self._credit - 1, True
            await self._drawing.by(worker, self._step(worker, latest, inherits))
            if len(self.draft.draws) >= FEW:
                break

    async def doubt(self, worker: Subject) -> None:
        """Scores differ from the first draws. That is no shift if each process keeps to one draw."""
        if self._noise == Noise.UNKNOWN:
            await self._probe(worker, noise.subject_of(self.draft.structure))
            self._review()
        if self._noise != Noise.CACHED:
            self.draft, self.is_complete = self.first_draws, False  # the later ones may be of the shift

    def _affordable(self, seconds: float) -> int:
        per_s = self._slots / max(seconds, 1e-6)
        most = max(FEWEST, SHARE * noise.budget_of(self._run.stop, per_s))  # a quick call may yet be a paid one
        count = min(noise.affordable_draws(self._run.stop, per_s, SHARE, LONGEST_S), most)
        return int(count) * (seconds < SLOW_REFERENCE_S)

    @property
    def _wanted(self) -> int:
        """A first evaluation is often the slowest, so a few draws may yet show that all can be afforded."""
        if not self.holds_results:
            return FEWEST
        return (self.draft.structure and self._affordable(self.draft.seconds)) or FEW

    def _begin_anew(self) -> None:
        self.draft, self.holds_results, self._drawing.misses = Baseline(), False, 0
        self._drawing.wake()

    def _has_work_for(self, worker: Subject) -> bool:
        return (self._lacks_draws or self._may_probe) and worker not in self._drawing.workers

    @property
    def _lacks_draws(self) -> bool:
        return len(self.draft.draws) + len(self._drawing.workers) - self._is_probing < self._wanted

    @property
    def _may_probe(self) -> bool:
        """That replaces a worker, which must first have shown its watch what the function reads."""
        is_time = len(self.draft.draws) >= (FEWEST // 2 if self.holds_results else FEW)
        return is_time and self._noise == Noise.UNKNOWN and not self._is_probing

    async def _step(self, worker: Subject, result: Baseline, inherits: bool) -> bool:
        """The structure of a result that had parents may not do without them."""
        if not self.draft.structure and inherits:
            if not (new := await worker.invent()):
                return False
            result = replace(result, structure=new.open().structure.decode())
        self.draft = self.draft if self.draft.structure else result
        subject = noise.subject_of(self.draft.structure)
        has_succeeded = await (self._probe if self._may_probe else self._draw)(worker, subject)
        self._review()
        return has_succeeded

    def _review(self) -> None:
        if self._noise == Noise.CACHED:
            self.draft = replace(self.draft, draws=())
        has_enough = self._noise == Noise.FRESH and len(self.draft.draws) >= max(self._wanted, FEWEST)
        if has_enough or self._noise == Noise.CACHED:
            self.is_complete, self.holds_results = True, False
        self._done()

    async def _draw(self, worker: Subject, subject: Record) -> bool:
        began, structure = self._now(), self.draft.structure
        if (found := await self._drawing.draw(worker, subject)) and structure == self.draft.structure:
            seconds = min(self.draft.seconds, self._now() - began)
            self.draft = replace(self.draft, seconds=seconds, draws=(*self.draft.draws, noise.scores_of(found)))
        return found is not None

    async def _probe(self, worker: Subject, subject: Record) -> bool:
        self._is_probing = True
        try:
            found = await noise.kind_of_noise(worker, subject)
        finally:
            self._is_probing = False
        if found == Noise.SAME_STREAM:
            await self._state.refuse(noise.SAME_STREAM, noise.SEED_ADVICE)
        self._noise = found
        return found != Noise.UNKNOWN


def first_draws(draft: Baseline) -> Baseline:
    """Empty until there are enough for a test."""
    return replace(draft, draws=draft.draws[:FEW]) if len(draft.draws) >= FEW else Baseline()


def without_draws(structure: bytes, began: float, seconds: float) -> Baseline:
    return Baseline(structure.decode(), began, seconds)
