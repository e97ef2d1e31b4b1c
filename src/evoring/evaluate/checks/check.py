"""Keeps a machine whose fitness function is not the run's from contributing. Real and simulated pools both use it.

It tests workers, and needs no other peer's opinion:

- A worker with new inputs takes no job until it has reproduced the run's reference. If the code or the data has
  changed, it must reproduce one of the best results too. One worker passes for all that have the same inputs.
- An outcome under which an input changed is still in flight until the worker has passed again.
- A declared input must have the digest that the run file gives it.
- Where an evaluation cannot be the test, as it is noisy or slow, the hash is. Peers note the digests of files that
  `init` did not see, and a machine on which one of those differs has another hash.
- Now and then, and for each record that is repeated (see `records`), a worker reproduces the reference between jobs.
- The reference's other `figures` must come out again too, unless they have been seen to vary.
- Scores that vary are compared with a baseline of draws; see `shifts`.
- Some results of evaluations that share a file are handed over only after a repeat; see `clashes`.

An evaluation that fails shows no difference, and is tried again later. A run file without a reference leaves its part
to the first results, which a newcomer fetches from the ring. These evaluations count towards nothing.
"""

import asyncio
import math
import statistics
from collections import deque
from collections.abc import Callable, Sequence

import msgspec

from evoring.evaluate.checks import clashes
from evoring.evaluate.checks.admission import AFFORDABLE_S, Admission
from evoring.evaluate.checks.drafts import CheckedBundles
from evoring.evaluate.checks.reproduction import Reproduction, Subject
from evoring.evaluate.checks.samples import Sample, Samples
from evoring.evaluate.checks.state import CheckState, Passes, Standing, Tested
from evoring.evaluate.problem import is_close
from evoring.evaluate.watch.fingerprints import Fingerprints, changed, is_torn
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, Run
from evoring.peer.orders import Evaluate, Evaluated, Failed
from evoring.peer.ports import EventLog, Network

SLOWER = 5  # than a typical evaluation; a repeat gets that long, and twice as long after each that overran
RECHECK_SHARE = 0.0005  # of the time spent on evaluations
RECHECK_AFTER_S = 30.0  # of evaluations, at the least
SAVE_EVERY_S = 10.0
TIMES_KEPT = 9


class Check:
    def __init__(
        self,
        run: Run,
        network: Network,
        seeds: Sequence[str],
        log: EventLog,
        kept: tuple[Passes, Samples],
        keep: Callable[[Passes | Samples | Tested], None],
        is_applicant: bool,
        bundles: CheckedBundles | None = None,
        tested: Tested | None = None,
    ) -> None:
        """`kept` is what an earlier process gave to `keep`. The peer must use `self.network`."""
        self.bundles = bundles or CheckedBundles()
        self.state = state = CheckState(log, kept, keep, is_applicant, self.bundles)
        self.reproduction = Reproduction(run, state)
        self._admission = Admission(run, network, seeds, state, self.reproduction, tested or Tested())
        self.shifts = self._admission.shifts
        self.shifts.drawing.vouches_for = self.vouches_for
        self.has_passed, self.network = state.has_passed, self._admission.network
        self.trusts, self.refused, self.complain, self.save = state.trusts, state.refused, state.complain, state.save
        self.admit, self.note_files = self._admission.admit, self._admission.note_files
        self.works = self.reproduction.works
        self.overruns = 0
        self._problem, self._sign, self._run = run.problem, run.problem.sign, run.reference
        self._now = asyncio.get_running_loop().time
        self.is_noisy, self._has_results = run.problem.noisy, False
        self._clashes = clashes.Clashes(was_refused=state.began_as == Standing.REFUSED)
        self._is_first_start = not state.passes.hashes
        self._noise_sought_at = math.inf  # the size of the best then
        self._unchecked_s = 0.0
        self._seconds: deque[float] = deque(maxlen=TIMES_KEPT)  # of the latest evaluations

    @property
    def refusal(self) -> str | None:
        return self.state.refusal

    @property
    def has_control(self) -> bool:
        return self.reproduction.has_control

    @property
    def suspects_a_clash(self) -> bool:
        return self._clashes.has_missed

    def timeout_s(self, of_jobs_s: float) -> float:
        """For a repeat. The run's own may have been lowered since, or raised where an applicant cannot know of it."""
        return max(of_jobs_s, SLOWER * max(self._run.seconds, self.state.samples.seconds)) * 2.0**self.overruns

    async def trusts_spool(self) -> bool:
        """That of the last process. If this machine is refused meanwhile, it never returns."""
        if self.state.began_as == Standing.IN_DOUBT:
            await self.has_passed.wait()
        return self.state.began_as != Standing.REFUSED

    async def trusts_spooled(self, inputs: Fingerprints) -> bool:
        """Those that the last process was checking. This one's first check covers them, unless they have changed."""
        if changed(inputs, self.state.passes.fingerprints):
            await self.has_passed.wait()
        are_compared = not self._admission.notes_files or set(inputs) <= set(self.state.passes.fingerprints)
        return are_compared and self.trusts(inputs) and not is_torn(inputs)

    async def vouches_for(self, worker: Subject, inputs: Fingerprints) -> bool:
        """An outcome with these inputs. Not if they changed under it, or have changed once more."""
        await self.admit(worker, inputs, is_outcome=not is_torn(inputs))
        return self.trusts(inputs) and not is_torn(inputs)

    async def confirm(self, worker: Subject, sample: Sample, inputs: Fingerprints) -> Record | None:
        """What to hand over for a result that a worker has kept back. None: the job must be done again."""
        record = sample[0]
        if not await self.vouches_for(worker, inputs):
            async with self.state.turn:
                again = await worker.repeat(sample, self.reproduction.scale)
            if isinstance(again, Failed) or is_torn(again.inputs):
                return None
            record = again.record
        return record

    async def has_clashed(self, worker: Subject, sample: Sample, files: Sequence[str], seconds: float) -> bool:
        """For a result whose evaluation has shared these files. If so, the job must be done again."""
        if not self._clashes.is_due(seconds, seconds < AFFORDABLE_S or self._is_first_start):
            return False
        again = await worker.repeat(sample, self.reproduction.scale)  # without the turn, as others must run meanwhile
        if isinstance(again, Failed) or again.agrees:
            return False
        scores = sample[0].fitness, again.record.fitness
        if is_close(*scores, clashes.LEEWAY * self._problem.tolerance, self.reproduction.scale):
            return False
        if self.trusts(again.inputs) and not is_torn(again.inputs) and self._clashes.note_miss():
            async with self.state.turn:
                self.state.keep(msgspec.structs.replace(self.state.samples, best=[]))
                await self.state.refuse(clashes.finding(files, *scores), clashes.ADVICE)
        return True

    def note(self, order: Evaluate, results: Evaluated, is_resumable: bool = False) -> bool:
        """For all results that are handed over. Whether it is time for `recheck`."""
        first, sign = results.job - order.job, self._sign
        self.reproduction.latest, self.reproduction.invented = (order, first), ()
        self.shifts.note(order, results)
        if self._problem.noisy:
            return False
        parents = order.parents[first : first + len(results.fitness)]
        is_first, self._has_results = not (self.state.samples.are_enough or self._has_results), True
        had_enough, bar = (
            self.state.samples.are_enough,
            -math.inf if self.reproduction.deviation else self.state.samples.bar(sign),
        )
        self.state.samples.are_resumable |= is_resumable
        for offset, record in [each for each in results.kept.items() if each[1].fitness * sign > bar]:
            if self.state.samples.add((record, *parents[offset]), sign, results.seconds[offset]):
                self.state.is_saved = False
                self.bundles.pin(self.state.samples.bundles())
            if self.reproduction.deviation:
                self.reproduction.own.add((record, *parents[offset]), sign)
        if not self.state.is_saved and (not had_enough or self._now() - self.state.saved_at > SAVE_EVERY_S):
            self.save()
        self._unchecked_s += sum(results.seconds)
        self._seconds += results.seconds[-TIMES_KEPT:]
        self.reproduction.is_untried |= self.reproduction.reference is None and is_first
        if self.reproduction.reference is None and is_first and results.seconds[0] < SLOW_REFERENCE_S:
            return True  # nobody has seen yet whether this fitness function repeats itself
        cost_s = self._run.seconds if self.reproduction.reference else results.seconds[-1]
        if self.reproduction.deviation and self._may_hide_noise() and not self.state.turn.locked():
            self._unchecked_s = math.inf
        if self._admission.owes_a_recheck:
            self._unchecked_s, self._admission.owes_a_recheck = math.inf, False
        if is_due := self._unchecked_s > max(RECHECK_AFTER_S, cost_s / RECHECK_SHARE):
            self._unchecked_s = 0.0
        return is_due

    async def reproduce_the_reference(self, *workers: Subject) -> None:
        """A first result that stands in for it comes last if it was far slower than most."""
        async with self.state.turn:
            typical, reproduce = self.reproduction.typical(), self.reproduction.reproduce
            if self.state.samples.seconds > SLOWER * statistics.median_low(self._seconds or [math.inf]):
                typical = typical[::-1]
            await asyncio.gather(
                *(reproduce(each, typical, insist=False, suspects_results=True, with_traits=True) for each in workers)
            )

    async def recheck(self, worker: Subject) -> None:
        await self.reproduce_the_reference(worker)
        async with self.state.turn:
            if self._may_hide_noise():
                self._noise_sought_at = abs(self.reproduction.own.best[0][0].fitness)
                await self.reproduction.reproduce(
                    worker, self.reproduction.own.best, insist=False, suspects_results=True
                )

    def _may_hide_noise(self) -> bool:
        """It is sought again whenever the best has halved."""
        size = abs(self.reproduction.own.best[0][0].fitness) if self.reproduction.own.best else math.inf
        return 2 * size < self._noise_sought_at and self.reproduction.hides_a_difference(size)
