"""Has a worker evaluate earlier results again, and refuses the machine if they do not come out."""

import asyncio
from collections.abc import Awaitable, Callable, Container, Coroutine
from typing import Any, Protocol, TypeVar

import msgspec

from evoring.evaluate.checks.drafts import LACKS_WEIGHTS
from evoring.evaluate.checks.figures import OBJECTIVE, VIOLATION, measured, steady_change, unrepeated
from evoring.evaluate.checks.samples import Sample, Samples
from evoring.evaluate.checks.state import LONGEST_PAUSE_S, CheckState
from evoring.evaluate.problem import ANY_SCORE, is_close
from evoring.evaluate.protocol import Hash, Hashed
from evoring.evaluate.watch.fingerprints import Fingerprints
from evoring.model.candidate import Result
from evoring.model.record import Record, seal
from evoring.model.search import Run
from evoring.peer.orders import Evaluate, Failed

TRIES = 3
FIRST_PAUSE_S, PAUSE_GROWTH = 0.005, 1.3  # 20 tries take 4 s, so a machine that fails by chance is hardly delayed
LARGEST_SCALE = 1.0  # a typical fitness may be a penalty, or a million times a good one

Works = Callable[["Subject", Sample], Awaitable[bool]]

T = TypeVar("T")


class Repeat(msgspec.Struct, frozen=True):
    record: Record
    inputs: Fingerprints
    agrees: bool
    missed_parents: bool = False  # the result had some, the sample had none, and the problem looked for them


class Subject(Protocol):
    """One worker. If it dies, its pool cancels whatever awaits it."""

    async def hash(self, request: Hash) -> Hashed: ...

    async def repeat(self, sample: Sample, scale: float) -> Repeat | Failed: ...

    async def new_one_works(self, works: Works) -> bool: ...

    async def invent(self) -> Record | None:
        """A random structure."""

    def renew(self) -> None:
        """A new process answers the next request."""

    def spawn(self, check: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...


async def other_traits(
    worker: Subject, sample: Sample, again: Record, tolerance: float, varying: Container[str] = ()
) -> str | None:
    """For a repeat whose fitness has passed: what else differs, and does so alike in further repeats."""
    old, repeats = sample[0], [again]
    if not is_close(old.fitness, again.fitness, tolerance):  # rounding has moved it, and so may have moved the rest
        return None
    while (change := steady_change(old.traits, repeats, tolerance, varying)) and len(repeats) < TRIES:
        if isinstance(further := await worker.repeat(sample, ANY_SCORE), Failed):
            return None
        repeats.append(further.record)
    return change


class Reproduction:
    def __init__(self, run: Run, state: CheckState) -> None:
        self.reference = run.reference.record()
        self.deviation = 0.0  # of the last repeat that agreed
        self.own = Samples()  # of this process, so that no processor's rounding is in their repeats
        self.is_untried = False  # the typical samples are this process's first results, and none has been repeated
        # A noisy problem has only these to show that it evaluates: an order with the offset of a child, or a sample.
        self.latest: tuple[Evaluate, int] | None = None
        self.invented: Sample = ()
        self._problem, self._state = run.problem, state
        self._varying = measured(run.problem)  # and figures that have failed to repeat, and may yet agree by chance

    def has_varying_objective(self) -> bool:
        return any(name.startswith(OBJECTIVE) for name in self._varying)

    def typical(self) -> list[Sample]:
        return [(self.reference,)] if self.reference else self._state.samples.first

    @property
    def typical_size(self) -> float:
        return min((abs(sample[0].fitness) for sample in self.typical()), default=0.0)

    @property
    def scale(self) -> float:
        """A loss that has converged to 0 has the rounding errors of a larger one."""
        return min(self.typical_size, LARGEST_SCALE)

    def hides_a_difference(self, fitness: float) -> bool:
        """Whether the last repeat, which agreed, was further off than a result of that fitness may be."""
        return self.deviation > self._problem.tolerance * max(abs(fitness), self.scale)

    @property
    def has_control(self) -> bool:
        """Whether `works` has a structure to try."""
        return bool(self.typical() or self.invented or self.latest)

    async def works(self, worker: Subject, instead: Sample = ()) -> bool:
        """Whether a structure that has been evaluated before still can be, or the one that is given."""
        if not (sample := instead or next(iter(self.typical()), ()) or self._latest_sample()):
            return True
        found = await worker.repeat(sample, ANY_SCORE)  # without the turn, as every slot may need its own at once
        if instead and isinstance(found, Repeat):
            self.invented = (found.record,)
        elif isinstance(found, Failed) and found.error == LACKS_WEIGHTS:
            self.forget(sample)
        return isinstance(found, Repeat)

    def _latest_sample(self) -> Sample:
        if self.invented or not self.latest:
            return self.invented
        order, at = self.latest
        return seal(order.ids[at], order.structures[at], (), Result(0.0)), *order.parents[at]

    def forget(self, sample: Sample) -> None:
        """It can no longer be evaluated, which says nothing about this machine."""
        for samples in (self._state.samples, self.own):
            samples.first = [each for each in samples.first if each is not sample]
            samples.best = [each for each in samples.best if each is not sample]
        self.latest, self._state.is_saved = None, False

    async def reproduce(
        self,
        worker: Subject,
        samples: list[Sample],
        insist: bool = True,
        suspects_results: bool = False,
        is_edited: bool = False,
        scale: float = 0.0,
        with_traits: bool = False,
    ) -> Fingerprints:
        """One of them must come out again. Gives the inputs with which it did."""
        misses: list[tuple[Record, str]] = []
        for sample in samples:
            found = await self.repeats(worker, sample, scale or self.scale, insist)
            if found is None:
                continue
            if not found and not insist:
                return ()
            if found and found[-1].agrees:
                again = found[-1].record
                if with_traits and (change := await self._other_traits(worker, sample, again)):
                    misses.append((sample[0], change))
                    continue
                self.deviation = abs(again.fitness - sample[0].fitness)
                return found[-1].inputs
            misses.append((sample[0], f"gives {found[-1].record.fitness!r}" if found else "finds it infeasible"))
        # One sample alone may be a fluke. But after an edit, the edit is the likelier cause.
        if len(misses) > 1 or (misses and (is_edited or misses[0][0] is self.reference)):
            if suspects_results:
                self._state.keep(msgspec.structs.replace(self._state.samples, best=[]))
            await self._state.refuse(_finding(*misses[0]))
        return ()

    async def _other_traits(self, worker: Subject, sample: Sample, again: Record) -> str | None:
        """The first repeat of a run only shows which figures vary: a first evaluation is often the slowest."""
        tolerance, was_untried, self.is_untried = self._problem.tolerance, self.is_untried, False
        if not was_untried and (change := await other_traits(worker, sample, again, tolerance, self._varying)):
            return change
        self._varying |= unrepeated(sample[0].traits, [again], tolerance)
        if (
            VIOLATION in self._varying and self._state.samples.drop_violations()
        ):  # for later processes and for newcomers
            self._state.is_saved = False
            self._state.save()
        return None

    async def repeats(
        self, worker: Subject, sample: Sample, scale: float, insist: bool, failures: list[Failed] | None = None
    ) -> list[Repeat] | None:
        """Until the last agrees with the sample or with an earlier one. Empty if it could not be evaluated.

        None if it needs weights that are gone. The failure that ends it is added to `failures`.
        """
        found: list[Repeat] = []
        pause_s = FIRST_PAUSE_S
        while True:
            output = await worker.repeat(sample, scale)
            if isinstance(output, Repeat):
                scores = (each.record.fitness for each in found)
                close = (is_close(each, output.record.fitness, self._problem.tolerance, scale) for each in scores)
                if output.agrees or any(close):
                    return [*found, output]
                found.append(output)
                if len(found) == TRIES:
                    gives = ", ".join(repr(each.record.fitness) for each in found)
                    await self._state.refuse(_finding(sample[0], f"gives {gives}"))
            elif output.error == LACKS_WEIGHTS:
                self.forget(sample)
                return None
            elif output.infeasible or not insist:
                if failures is not None:
                    failures.append(output)
                return []
            else:
                self._state.complain(output)
                await asyncio.sleep(pause_s := min(pause_s * PAUSE_GROWTH, LONGEST_PAUSE_S))


def _finding(record: Record, outcome: str) -> str:
    return f"{record.id.hex()} scored {record.fitness!r} in this run, but this machine {outcome}"
