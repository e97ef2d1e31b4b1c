"""Keeps a machine whose fitness function is not the run's from contributing. Real and simulated pools both use it.

It tests workers, and needs no other peer's opinion:

- A worker with new inputs takes no job until it has reproduced the run's reference. If the code or the data has
  changed, it must reproduce one of the best results too. One worker passes for all that have the same inputs.
- An outcome under which an input changed is still in flight until the worker has passed again.
- A declared input must have the digest that the run file gives it.
- Where an evaluation cannot be the test, as it is noisy or slow, the hash is. Peers note the digests of files that
  `init` did not see, and a machine on which one of those differs has another hash.
- Now and then, and after a record by a wide margin, a worker reproduces the reference between two jobs.
- The reference's other `figures` must come out again too, unless they have been seen to vary.
- The best never falls (P4), so a *wild* record, as when a loss drops to 0, is handed over only after that and a repeat.
  It is spooled at once, and the peer is told, as no list is exact without it.
  If the process ends meanwhile, the next takes it up once it has reproduced the reference.
- Some results of evaluations that share a file are handed over only after a repeat; see `clashes`.

An evaluation that fails shows no difference, and is tried again later. A run file without a reference leaves its part
to the first results, which a newcomer fetches from the ring. These evaluations count towards nothing.
"""

import asyncio
import contextlib
import enum
import itertools
import math
from collections.abc import Callable, Container, Sequence
from typing import NoReturn, Protocol

import msgspec

from evoring.evaluate.checks import clashes
from evoring.evaluate.checks.drafts import LACKS_WEIGHTS, CheckedBundles
from evoring.evaluate.checks.figures import VIOLATION, steady_change, unrepeated
from evoring.evaluate.checks.hashing import (
    BROKEN_ADVICE,
    LACKING_ADVICE,
    advice_for,
    announce,
    comparable,
    hash_for,
    known_files,
    lacking_files,
    of_another_peer,
    which_files,
    with_news,
    with_unread_additions,
)
from evoring.evaluate.checks.margins import LaterMargins, Margins
from evoring.evaluate.checks.samples import Exchange, Sample, Samples
from evoring.evaluate.problem import ANY_SCORE, is_close
from evoring.evaluate.project.contents import Digests, some_of
from evoring.evaluate.protocol import OUTPUT, Hash, Hashed
from evoring.evaluate.watch.fingerprints import Fingerprints, changed, is_torn, last_states
from evoring.evaluate.watch.inputs import LATE_FILES
from evoring.model.candidate import Result
from evoring.model.record import SETUP, Record, seal
from evoring.model.search import SLOW_REFERENCE_S, Run
from evoring.peer.orders import COMPLAINT, Evaluate, Evaluated, Failed, Held
from evoring.peer.ports import DiskError, EventLog, Network, PeerStopped

TRIES = 3
TRIES_FOR_A_FILE = 8  # evaluations, in which a machine may make or fetch one that it lacks
FINGERPRINTS = 64 + LATE_FILES
HASHES = 16
LONGEST_PAUSE_S = 30.0
FIRST_PAUSE_S, PAUSE_GROWTH = 0.005, 1.3  # 20 tries take 4 s, so a machine that fails by chance is hardly delayed
LARGEST_SCALE = 1.0  # a typical fitness may be a penalty, or a million times a good one
ROUNDING_SCALE = 0.01  # of a typical fitness; the default tolerance makes that 8 steps of a float32
AFFORDABLE_S = 600.0  # see `_can_wait`
SLOWER = 5  # than a typical evaluation; a repeat gets that long, and twice as long after each that overran
RECHECK_SHARE = 0.0005  # of the time spent on evaluations
RECHECK_AFTER_S = 30.0  # of evaluations, at the least
SAVE_EVERY_S = 10.0
SURVEY_S = 0.25
PATIENCE_S = 2.0
FOUNDERS_PATIENCE_S = 30.0  # for a machine with the run's hashes to turn up
LAST_WORDS_S = 2.0  # for the ring to hear why
DIFFERS = "the peer's fitness function differs from the run's"
VARYING_ADVICE = (
    "If evaluations write a file of the same name, give each a temporary folder. If the fitness is meant to vary, "
    "set `noisy = true` under [problem]; if it only rounds differently, raise `tolerance` there"
)
ADVICE = f"Restore the problem's code and data, or mend this machine. {VARYING_ADVICE}"


class Standing(enum.IntEnum):
    PASSED = 0
    IN_DOUBT = 1  # a test was cut short
    REFUSED = 2


class Passes(msgspec.Struct, array_like=True, frozen=True):
    """With what this data folder's machine has passed, oldest first."""

    fingerprints: Fingerprints = ()
    hashes: tuple[str, ...] = ()
    standing: Standing = Standing.PASSED
    files: Digests = {}  # that have been noted; see `hashing`


class Repeat(msgspec.Struct, frozen=True):
    record: Record
    inputs: Fingerprints
    agrees: bool


class Subject(Protocol):
    """One worker. If it dies, its pool cancels whatever awaits it."""

    async def hash(self, request: Hash) -> Hashed: ...

    async def repeat(self, sample: Sample, scale: float) -> Repeat | Failed: ...

    async def new_one_works(self, check: "Check") -> bool: ...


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


class Check:
    def __init__(
        self,
        run: Run,
        network: Network,
        seeds: Sequence[str],
        log: EventLog,
        kept: tuple[Passes, Samples],
        keep: Callable[[Passes | Samples], None],
        is_applicant: bool,
        bundles: CheckedBundles | None = None,
    ) -> None:
        """`kept` is what an earlier process gave to `keep`. The peer must use `self.network`."""
        self.has_passed = asyncio.Event()
        self.refusal: str | None = None
        self.overruns = 0
        self.pass_on: Callable[[Failed | Held], None] = lambda output: None  # the pool's way to the peer
        self._passes, self._samples = kept
        self.bundles = bundles or CheckedBundles()
        self.bundles.pin(self._samples.bundles())
        self._began_as = self._passes.standing
        self.network = Exchange(network, seeds, self._told)
        self._problem, self._sign, self._run = run.problem, run.problem.sign, run.reference
        self._reference = run.reference.record()
        self._is_slow = run.reference.seconds >= SLOW_REFERENCE_S
        self._whole_run = run
        self._notes_files = bool(run.reference.hashes) and (run.problem.noisy or self._is_slow)
        self._notes_files |= run.problem.is_a_call and "version" not in run.identity  # the next call compares them
        self._log = log
        self._keep = keep
        self._is_applicant = is_applicant
        self._now = asyncio.get_running_loop().time
        self._turn = asyncio.Lock()
        self._refused = asyncio.Event()
        self._is_doubted = self._passes.standing != Standing.PASSED
        self._margins, self._later = Margins(), LaterMargins(run.problem.signs)
        self._clashes = clashes.Clashes(was_refused=self._began_as == Standing.REFUSED)
        self._is_first_start = not self._passes.hashes
        self._deviation = 0.0  # of the last repeat that agreed
        self._own = Samples()  # of this process, so that no processor's rounding is in their repeats
        # A noisy problem has only these to show that it evaluates: an order with the offset of a child, or a sample.
        self._latest: tuple[Evaluate, int] | None = None
        self._invented: Sample = ()
        self._noise_sought_at = math.inf  # the size of the best then
        self._compared: Digests = {}  # files that have been read here, and were the run's
        self._noted: set[bytes] = set()  # the inputs, as fingerprints name them, that this process has tried to note
        self._unsettled: Digests = {}  # told before they are noted, or two first readers would each keep their own
        self._hashed = Hashed("")  # the last
        self._varying: set[str] = set()  # figures that have failed to repeat, and may yet agree by chance
        self._is_untried = False  # the typical samples are this process's first results, and none has been repeated
        self._confirmed = 0
        self._unchecked_s = 0.0
        self._saved_at, self._is_saved = -math.inf, True

    @property
    def limit(self) -> float:
        """A worker asks before it hands over a result with a higher score."""
        return self._margins.limit

    def is_wild(self, record: Record) -> bool:
        return record.fitness * self._sign > self.limit or self._later.is_wild(record.traits)

    @property
    def suspects_a_clash(self) -> bool:
        return self._clashes.has_missed

    def timeout_s(self, of_jobs_s: float) -> float:
        """For a repeat. The run's own may have been lowered since, or raised where an applicant cannot know of it."""
        return max(of_jobs_s, SLOWER * max(self._run.seconds, self._samples.seconds)) * 2.0**self.overruns

    def trusts(self, inputs: Fingerprints) -> bool:
        return not self._is_doubted and not changed(inputs, self._passes.fingerprints)

    async def trusts_spool(self) -> bool:
        """That of the last process. If this machine is refused meanwhile, it never returns."""
        if self._began_as == Standing.IN_DOUBT:
            await self.has_passed.wait()
        return self._began_as != Standing.REFUSED

    async def trusts_spooled(self, inputs: Fingerprints) -> bool:
        """Those that the last process was checking. This one's first check covers them, unless they have changed."""
        if changed(inputs, self._passes.fingerprints):
            await self.has_passed.wait()
        are_compared = not self._notes_files or set(inputs) <= set(self._passes.fingerprints)
        return are_compared and self.trusts(inputs) and not is_torn(inputs)

    async def refused(self) -> NoReturn:
        await self._refused.wait()
        await asyncio.sleep(LAST_WORDS_S if not self._is_applicant or self.has_passed.is_set() else 0)
        raise PeerStopped(self.refusal)

    async def admit(self, worker: Subject, inputs: Fingerprints, is_outcome: bool = False) -> None:
        """Returns once a worker that has had these inputs may take jobs.

        A test accepts fingerprints without noting their files, so a known fingerprint may still be a first read.
        """
        read = {each[: len(SETUP)] for each in inputs[1:] if is_outcome}
        if not self.trusts(inputs):
            async with self._turn:
                if not self.trusts(inputs):
                    inputs = await self._examine(worker, inputs)
        if self._notes_files:
            await announce(self._whole_run, self._passes.files, worker.hash)
        if self._notes_files and not (read <= self._noted and set(inputs) <= set(self._passes.fingerprints)):
            async with self._turn:
                if not await self._has_the_rings_files(worker):
                    inputs = await self._examine(worker, inputs)
                self._noted |= read
        self._accept(inputs)
        self.has_passed.set()

    async def vouches_for(self, worker: Subject, inputs: Fingerprints) -> bool:
        """An outcome with these inputs. Not if they changed under it, or have changed once more."""
        await self.admit(worker, inputs, is_outcome=not is_torn(inputs))
        return self.trusts(inputs) and not is_torn(inputs)

    async def confirm(self, worker: Subject, sample: Sample, inputs: Fingerprints) -> Record | None:
        """What to hand over for a result that a worker has kept back. None: the job must be done again."""
        record, parents = sample[0], sample[1:]
        if not await self.vouches_for(worker, inputs):
            async with self._turn:
                again = await worker.repeat(sample, self._scale)
            if isinstance(again, Failed) or is_torn(again.inputs):
                return None
            record = again.record
        self._margins.note_best(each.fitness * self._sign for each in parents)
        if not self.is_wild(record):
            return record
        confirmed = self._confirmed
        self.pass_on(Held(COMPLAINT, record))
        self._stand(max(self._passes.standing, Standing.IN_DOUBT))
        async with self._turn:
            if confirmed != self._confirmed:  # one record that passes releases all that have waited for it
                return record
            found = await self._repeats(worker, (record, *parents), self._scale, insist=False)
            await self._reproduce(worker, self._typical(), suspects_results=True, with_traits=True)
            self._stand(Standing.PASSED)
            self._confirmed += 1
        return found[-1].record if found and not found[-1].agrees else record

    async def has_clashed(self, worker: Subject, sample: Sample, files: Sequence[str], seconds: float) -> bool:
        """For a result whose evaluation has shared these files. If so, the job must be done again."""
        if not self._clashes.is_due(seconds, seconds < AFFORDABLE_S or self._is_first_start):
            return False
        again = await worker.repeat(sample, self._scale)  # without the turn, as others must run meanwhile
        if isinstance(again, Failed) or again.agrees or is_torn(again.inputs) or not self.trusts(again.inputs):
            return False
        scores = sample[0].fitness, again.record.fitness
        if is_close(*scores, clashes.LEEWAY * self._problem.tolerance, self._scale):
            return False
        if self._clashes.note_miss():
            async with self._turn:
                self._keep(msgspec.structs.replace(self._samples, best=[]))
                await self._refuse(clashes.finding(files, *scores), clashes.ADVICE)
        return True

    def note(self, order: Evaluate, results: Evaluated, is_resumable: bool = False) -> bool:
        """For all results that are handed over. Whether it is time for `recheck`."""
        first, sign = results.job - order.job, self._sign
        self._latest, self._invented = (order, first), ()
        if self._problem.noisy:
            return False
        parents = order.parents[first : first + len(results.fitness)]
        is_first = not (self._samples.are_enough or self._margins.results)
        self._margins.note_best((max([each[0].fitness * sign for each in parents if each], default=-math.inf),))
        if self._margins.note([fitness * sign for fitness in results.fitness]):
            self._unchecked_s = math.inf
        for record in results.kept.values():
            self._later.note(record.traits)
        had_enough, bar = self._samples.are_enough, -math.inf if self._deviation else self._samples.bar(sign)
        self._samples.are_resumable |= is_resumable
        for offset, record in [each for each in results.kept.items() if each[1].fitness * sign > bar]:
            if self._samples.add((record, *parents[offset]), sign, results.seconds[offset]):
                self._is_saved = False
                self.bundles.pin(self._samples.bundles())
            if self._deviation:
                self._own.add((record, *parents[offset]), sign)
        if not self._is_saved and (not had_enough or self._now() - self._saved_at > SAVE_EVERY_S):
            self.save()
        self._unchecked_s += sum(results.seconds)
        self._is_untried |= self._reference is None and is_first
        if self._reference is None and is_first and results.seconds[0] < SLOW_REFERENCE_S:
            return True  # nobody has seen yet whether this fitness function repeats itself
        cost_s = self._run.seconds if self._reference else results.seconds[-1]
        if self._deviation and self._may_hide_noise() and not self._turn.locked():
            self._unchecked_s = math.inf
        if is_due := self._unchecked_s > max(RECHECK_AFTER_S, cost_s / RECHECK_SHARE):
            self._unchecked_s = 0.0
        return is_due

    async def recheck(self, worker: Subject) -> None:
        async with self._turn:
            await self._reproduce(worker, self._typical(), insist=False, suspects_results=True, with_traits=True)
            if self._may_hide_noise():
                self._noise_sought_at = abs(self._own.best[0][0].fitness)
                await self._reproduce(worker, self._own.best, insist=False, suspects_results=True)

    @property
    def has_control(self) -> bool:
        """Whether `works` has a structure to try."""
        return bool(self._typical() or self._invented or self._latest)

    async def works(self, worker: Subject, instead: Sample = ()) -> bool:
        """Whether a structure that has been evaluated before still can be, or the one that is given."""
        if not (sample := instead or next(iter(self._typical()), ()) or self._latest_sample()):
            return True
        found = await worker.repeat(sample, ANY_SCORE)  # without the turn, as every slot may need its own at once
        if instead and isinstance(found, Repeat):
            self._invented = (found.record,)
        elif isinstance(found, Failed) and found.error == LACKS_WEIGHTS:
            self._forget(sample)
        return isinstance(found, Repeat)

    def _latest_sample(self) -> Sample:
        if self._invented or not self._latest:
            return self._invented
        order, at = self._latest
        return seal(order.ids[at], order.structures[at], (), Result(0.0)), *order.parents[at]

    def _forget(self, sample: Sample) -> None:
        """It can no longer be evaluated, which says nothing about this machine."""
        for samples in (self._samples, self._own):
            samples.first = [each for each in samples.first if each is not sample]
            samples.best = [each for each in samples.best if each is not sample]
        self._latest, self._is_saved = None, False

    def complain(self, failure: Failed) -> None:
        if not self.has_passed.is_set():  # there may be no member yet
            self._log("evaluation_failed", id=None, error=failure.error, traceback=failure.traceback)
        if self.has_passed.is_set() or not self._is_applicant:
            self.pass_on(msgspec.structs.replace(failure, job=COMPLAINT))

    def save(self) -> None:
        if not self._is_saved:
            self._saved_at, self._is_saved = self._now(), True
            self._keep(msgspec.structs.replace(self._samples))

    async def _examine(self, worker: Subject, inputs: Fingerprints) -> Fingerprints:
        found, passes = await self._hash(worker), self._passes
        if self._notes_files and not (passes.hashes and found.hash in passes.hashes):
            await self._fetch_samples(found.hash, self._problem.noisy or self._is_known(found.hash))
            found = await self._hash(worker)
        if self._problem.noisy and self._run.files and not (passes.hashes or found.differing):
            await self._require_the_files(worker)
            found = await self._hash(worker)
        # The hash cannot cover every file that is first opened during an evaluation.
        uncovered = tuple(each for each in inputs[1:] if not each.startswith(found.compared))
        has_new_data = changed(uncovered, passes.fingerprints) and inputs[0] in passes.fingerprints
        hash, hashes, inputs = found.hash, passes.hashes, found.inputs or inputs
        is_same = self._is_known(hash) and not has_new_data
        is_new = inputs[0] not in passes.fingerprints and self._samples.seconds > 0
        if self._problem.noisy:
            if hash not in self._run.hashes and (self._run.hashes or found.differing):
                await self._refuse_hash("noisy scores cannot show")
        elif self._is_doubted or (is_new and self._can_wait()) or not (is_same and self._is_slow):
            self._log("fitness_checking")
            inputs = await self._test(worker, hash, is_same) or inputs
            if not self._typical() and not self._is_known(hash):
                was_running = self.has_passed.is_set() or self._is_doubted
                if was_running and self._run.hashes and hash not in self._run.hashes:
                    await self._refuse_hash("there is no result yet to show")
                hashes = ()  # the run's fitness begins here, and may not be theirs
                self._passes = Passes()
        elif is_new:
            self._unchecked_s = math.inf
        hashes = (*(each for each in hashes if each != hash), hash)[-HASHES:]
        self._passes, self._is_doubted = Passes(self._passes.fingerprints, hashes, files=self._passes.files), False
        self.note_files(found.files)
        self._accept(inputs)
        self._log("fitness_verified", id=next((each[0].id.hex() for each in self._typical()), ""), hash=hash)
        return inputs

    async def _require_the_files(self, worker: Subject) -> None:
        """Refuses a new machine that gives scores without them. Those of a slow run were read as it loaded."""
        lacking, does_without = await lacking_files(self._whole_run, self._passes.files, worker.hash), self._is_slow
        for _ in range(0 if self._is_slow else TRIES_FOR_A_FILE):
            if lacking:
                does_without |= await worker.new_one_works(self)
                lacking &= await lacking_files(self._whole_run, self._passes.files, worker.hash)
        if lacking and does_without:
            await self._refuse(f"it lacks {some_of(sorted(lacking))}, which the problem reads", LACKING_ADVICE)

    async def _test(self, worker: Subject, hash: str, is_same: bool) -> Fingerprints:
        """Gives the inputs with which it passed, if there was anything to reproduce."""
        if not (self._samples.are_enough or self._notes_files or (self._reference and is_same)):
            await self._fetch_samples(hash, is_same)
        inputs = await self._reproduce(worker, self._typical(), is_edited=not is_same, with_traits=True)
        if is_same and not self._hides_a_difference(0.0):
            return inputs
        if is_same and not self._samples.best:
            await self._fetch_samples(hash, is_same)
        scale = max(self._scale, ROUNDING_SCALE * self._typical_size * is_same)
        return await self._reproduce(worker, self._samples.best, scale=scale) or inputs

    def _told(self) -> tuple[tuple[str, ...], Digests, Samples]:
        return self._passes.hashes, self._unsettled | self._passes.files, self._samples

    def _can_wait(self) -> bool:
        """For a test of a machine with the run's hash. Otherwise that follows its first result.

        One that is requeued, or that lives for less than an evaluation, could spend all its time on tests.
        """
        return self._samples.seconds < AFFORDABLE_S or not (self._passes.hashes or self._samples.are_resumable)

    def _is_known(self, hash: str) -> bool:
        return bool(hash) and hash in (self._passes.hashes or self._run.hashes)

    def _hides_a_difference(self, fitness: float) -> bool:
        """Whether the last repeat, which agreed, was further off than a result of that fitness may be."""
        return self._deviation > self._problem.tolerance * max(abs(fitness), self._scale)

    def _may_hide_noise(self) -> bool:
        """It is sought again whenever the best has halved."""
        size = abs(self._own.best[0][0].fitness) if self._own.best else math.inf
        return 2 * size < self._noise_sought_at and self._hides_a_difference(size)

    def note_files(self, seen: Digests) -> None:
        if self._notes_files:
            self._passes = msgspec.structs.replace(
                self._passes, files=with_news(self._whole_run, self._passes.files, seen)
            )
        self._keep(self._passes)

    async def _has_the_rings_files(self, worker: Subject) -> bool:
        """Notes those that an evaluation has read for the first time. Founders could not compare them before."""
        known = known_files(self._whole_run, self._passes.files)
        outputs = {name: each for name, each in known.items() if each == OUTPUT}
        seen = (found := await worker.hash(Hash((), given=self._compared | outputs))).files
        self._unsettled |= seen
        within_s = SURVEY_S if self._passes.files else PATIENCE_S
        for answer in await self.network.survey(within_s) if seen.keys() - known else ():
            self.note_files(of_another_peer(self._whole_run, answer.files))
        self.note_files(seen)
        known = known_files(self._whole_run, self._passes.files)
        wrong = {name for name in comparable(seen).keys() & comparable(known) if seen[name] != known[name]}
        self._compared |= {name: each for name, each in seen.items() if name not in wrong and name not in found.parts}
        return wrong <= self._compared.keys() | with_unread_additions(self._whole_run, known, found).keys()

    async def _hash(self, worker: Subject) -> Hashed:
        for failures in itertools.count(1):
            found = self._hashed = await hash_for(self._whole_run, self._passes.files, worker.hash)
            if found.broken:
                await self._refuse("its data is not as it was when the run began", BROKEN_ADVICE)
            if found.broken is not None and (found.hash or not self._problem.noisy):
                break
            missing = [name for name in self._run.data_files if name not in found.files]
            self.complain(Failed(COMPLAINT, f"cannot read {', '.join(missing or self._problem.inputs)}", "", 0.0))
            await asyncio.sleep(min(failures**2 / 2, LONGEST_PAUSE_S))
        return found

    async def _fetch_samples(self, hash: str, is_same: bool) -> None:
        """Gives up only if the run seems to have no results yet.

        A machine whose hash is not the run's, and that has no reference to try, waits for the results of one whose is.
        """
        exchange, began, has_told = self.network, self._now(), False
        is_unproven = bool(self._run.hashes) and not (self._reference or is_same or self._passes.hashes)
        while exchange.seeds:
            asked_at, answers = self._now(), await exchange.survey(SURVEY_S + min(self._now() - began, 10) / 2)
            for answer in answers if self._notes_files else ():
                self.note_files(of_another_peer(self._whole_run, answer.files))
            holders = [answer.asked for answer in answers if answer.has_samples]
            if holders and (samples := await exchange.fetch(holders[-1])):
                if len(samples.first) > len(self._samples.first):
                    for bundle in samples.bundles():
                        with contextlib.suppress(DiskError):
                            await self.bundles.fetch(bundle, holders[-1], lambda count: None)
                        self.bundles.pin(samples.bundles())
                    self._samples, self._is_saved = samples, False
                    self.save()
                return
            waited_s, passed = self._now() - began, {each for answer in answers for each in answer.hashes}
            all_answer = len(answers) == len(exchange.seeds)
            if is_unproven:
                is_futile = all_answer and waited_s > FOUNDERS_PATIENCE_S and passed.isdisjoint(self._run.hashes)
                gives_up = is_futile or hash in passed
            else:
                has_proof = self._reference is not None or (self._notes_files and self._is_known(hash))
                is_futile = waited_s > PATIENCE_S and (has_proof or not self._is_applicant)
                gives_up = is_futile or bool(passed) or all_answer
            if gives_up and not holders:
                return
            if not has_told and waited_s > PATIENCE_S:
                has_told = True
                self._log("fitness_waits")
            await asyncio.sleep(asked_at + SURVEY_S - self._now())

    def _typical(self) -> list[Sample]:
        return [(self._reference,)] if self._reference else self._samples.first

    @property
    def _typical_size(self) -> float:
        return min((abs(sample[0].fitness) for sample in self._typical()), default=0.0)

    @property
    def _scale(self) -> float:
        """A loss that has converged to 0 has the rounding errors of a larger one."""
        return min(self._typical_size, LARGEST_SCALE)

    async def _reproduce(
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
            found = await self._repeats(worker, sample, scale or self._scale, insist)
            if found is None:
                continue
            if not found and not insist:
                return ()
            if found and found[-1].agrees:
                again = found[-1].record
                if with_traits and (change := await self._other_traits(worker, sample, again)):
                    misses.append((sample[0], change))
                    continue
                self._deviation = abs(again.fitness - sample[0].fitness)
                return found[-1].inputs
            misses.append((sample[0], f"gives {found[-1].record.fitness!r}" if found else "finds it infeasible"))
        # One sample alone may be a fluke. But after an edit, the edit is the likelier cause.
        if len(misses) > 1 or (misses and (is_edited or misses[0][0] is self._reference)):
            if suspects_results:
                self._keep(msgspec.structs.replace(self._samples, best=[]))
            await self._refuse(_finding(*misses[0]))
        return ()

    async def _other_traits(self, worker: Subject, sample: Sample, again: Record) -> str | None:
        """The first repeat of a run only shows which figures vary: a first evaluation is often the slowest."""
        tolerance, was_untried, self._is_untried = self._problem.tolerance, self._is_untried, False
        if not was_untried and (change := await other_traits(worker, sample, again, tolerance, self._varying)):
            return change
        self._varying |= unrepeated(sample[0].traits, [again], tolerance)
        if VIOLATION in self._varying and self._samples.drop_violations():  # for later processes and for newcomers
            self._is_saved = False
            self.save()
        return None

    async def _repeats(self, worker: Subject, sample: Sample, scale: float, insist: bool) -> list[Repeat] | None:
        """Until the last agrees with the sample or with an earlier one. Empty if it could not be evaluated.

        None if it needs weights that are gone.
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
                    await self._refuse(_finding(sample[0], f"gives {gives}"))
            elif output.error == LACKS_WEIGHTS:
                self._forget(sample)
                return None
            elif output.infeasible or not insist:
                return []
            else:
                self.complain(output)
                await asyncio.sleep(pause_s := min(pause_s * PAUSE_GROWTH, LONGEST_PAUSE_S))

    async def _refuse_hash(self, why: str) -> NoReturn:
        await self._refuse(f"its code or data has changed, and {why} whether that matters", advice_for(self._hashed))

    async def _refuse(self, finding: str, advice: str = ADVICE) -> NoReturn:
        """Never ends, and so keeps the turn from every other worker."""
        message = f"{DIFFERS}: {finding}.{which_files(self._hashed)}".removesuffix(".")
        self.refusal, self._is_doubted, self._is_saved = f"{message}. {advice}", True, True
        self._stand(Standing.REFUSED)
        self._log("fitness_differs", message=message)
        self.pass_on(Failed(COMPLAINT, message, "", 0.0))
        self._refused.set()
        while True:
            await asyncio.sleep(3600)

    def _accept(self, inputs: Fingerprints) -> None:
        known, latest = self._passes.fingerprints, dict.fromkeys(last_states(inputs))
        if latest.keys() - known:
            fingerprints = (*(each for each in known if each not in latest), *latest)[-FINGERPRINTS:]
            self._passes = msgspec.structs.replace(self._passes, fingerprints=fingerprints)
            self._keep(self._passes)

    def _stand(self, standing: Standing) -> None:
        self._passes = msgspec.structs.replace(self._passes, standing=standing)
        self._keep(self._passes)


def _finding(record: Record, outcome: str) -> str:
    return f"{record.id.hex()} scored {record.fitness!r} in this run, but this machine {outcome}"
