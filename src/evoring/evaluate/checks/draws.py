"""The repeats from which a noisy run's winner comes (`peer/winner`). Real and simulated pools both use this.

A worker makes one between two jobs, as it does a check. So it is never pruned, resumes no checkpoint of the search, and
is in no spool and no count. It stands only if the check vouches for what it has read, and if a test that follows it
finds that the machine's scores have not shifted.

The baseline shows a cache of scores only if its structure has noise. So draws that look cached are tested too.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from operator import length_hint

from evoring.evaluate.checks import noise
from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.drafts import LACKS_WEIGHTS
from evoring.evaluate.checks.reproduction import Subject
from evoring.evaluate.checks.samples import Sample
from evoring.evaluate.checks.shift_test import Draw
from evoring.evaluate.problem import ANY_SCORE
from evoring.evaluate.watch.fingerprints import Fingerprints
from evoring.peer.orders import WITHDRAWN, Failed

LOOK_S, LOOKS = 0.02, 500  # for a worker that is being replaced
NEW_PROCESSES = 4  # whose first draws may all be the same by chance


class Draws:
    def __init__(self, check: Check | None, workers: Sequence[tuple[Subject, Callable[[], bool]]]) -> None:
        """Each worker comes with whether it is ready."""
        self._check, self._workers = check, workers
        self._vouched: Fingerprints | None = None  # the latest inputs

    async def make(self, samples: Sequence[Sample]) -> dict[bytes, list[float | None]] | None:
        """As `Evaluator.draw`."""
        if self._check and self._check.shifts.baseline.is_cached:
            return None
        drawn: dict[bytes, list[float | None]] = {}
        turns, inheriting, own = iter(samples), set[bytes](), dict[Subject, list[float | None]]()

        async def work(worker: Subject, is_ready: Callable[[], bool]) -> None:
            while await _comes_true(is_ready, lambda: not length_hint(turns)) and (sample := next(turns, None)):
                await asyncio.wait([task := worker.spawn(self._one(worker, sample, inheriting))])
                found = [None] if task.cancelled() else task.result()  # cancelled: the worker has died
                if inheriting or not found:
                    break
                drawn.setdefault(sample[0].id, []).extend(found)
                own.setdefault(worker, []).extend(found)

        await asyncio.gather(*(work(*each) for each in self._workers))
        if inheriting or (len(drawn) == 1 and await _are_cached(own, next(s for s in samples if s[0].id in drawn))):
            return None
        if self._check and drawn:
            await self._check.shifts.verify(again=True)
        return drawn

    async def _one(self, worker: Subject, sample: Sample, inheriting: set[bytes]) -> list[float | None]:
        """Empty if the machine is at fault."""
        if check := self._check:
            check.overruns = 0  # or a leader that hangs now and then would double the timeout each time
        if isinstance(found := await worker.repeat(sample, ANY_SCORE), Failed):
            return [None] if found.began and found.error not in (WITHDRAWN, LACKS_WEIGHTS) else []
        if found.missed_parents:
            inheriting.add(sample[0].id)
        if check and not (found.inputs == self._vouched and check.trusts(found.inputs)):
            if not await check.vouches_for(worker, found.inputs):
                return []
            self._vouched = found.inputs
        return [None if found.record.violation else found.record.fitness]


async def _are_cached(draws: Mapping[Subject, list[float | None]], sample: Sample) -> bool:
    """Whether each process keeps to one score, and two keep to different ones."""
    seen = {sample[0].fitness, *(score for each in draws.values() for score in each)}
    repeated = [each for each in draws.values() if len(each) > 1]
    if None in seen or len(seen) == 1 or not repeated or any(len({*each}) > 1 for each in repeated):
        return False
    different = list({each[0]: worker for worker, each in draws.items()}.values())[:2]
    kept = set[Draw]()
    for worker, is_as_it_is in [*((each, True) for each in different), *[(different[0], False)] * NEW_PROCESSES]:
        await asyncio.wait([task := worker.spawn(noise.first_draws(worker, sample, is_as_it_is))])
        if task.cancelled() or len(scores := {*task.result()}) != 1:
            return False
        if len(kept := kept | scores) > 1:
            return True
    return False


async def _comes_true(condition: Callable[[], bool], is_needless: Callable[[], bool]) -> bool:
    for _ in range(LOOKS):
        if condition() or is_needless():
            break
        await asyncio.sleep(LOOK_S)
    return condition()
