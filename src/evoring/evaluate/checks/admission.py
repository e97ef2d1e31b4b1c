"""Tests a worker whose inputs are new, before it takes a job or hands over an outcome."""

import asyncio
import contextlib
import itertools
from collections.abc import Sequence
from typing import NoReturn

import msgspec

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
    with_news,
    with_unread_additions,
)
from evoring.evaluate.checks.reproduction import Reproduction, Subject
from evoring.evaluate.checks.samples import FIRST, Exchange, Samples
from evoring.evaluate.checks.shifts import Shifts
from evoring.evaluate.checks.state import LONGEST_PAUSE_S, CheckState, Passes, Tested
from evoring.evaluate.project.contents import Digests, some_of
from evoring.evaluate.protocol import OUTPUT, Hash, Hashed
from evoring.evaluate.watch.fingerprints import Fingerprints, changed
from evoring.model.record import SETUP
from evoring.model.search import SLOW_REFERENCE_S, Run
from evoring.peer.orders import COMPLAINT, Failed
from evoring.peer.ports import DiskError, Network

TRIES_FOR_A_FILE = 8  # evaluations, in which a machine may make or fetch one that it lacks
HASHES = 16
ROUNDING_SCALE = 0.01  # of a typical fitness; the default tolerance makes that 8 steps of a float32
AFFORDABLE_S = 600.0  # see `_can_wait`
SURVEY_S = 0.25
PATIENCE_S = 2.0
FOUNDERS_PATIENCE_S = 30.0  # for a machine with the run's hashes to turn up


class Admission:
    def __init__(
        self,
        run: Run,
        network: Network,
        seeds: Sequence[str],
        state: CheckState,
        reproduction: Reproduction,
        tested: Tested,
    ) -> None:
        self.network = Exchange(network, seeds, self._told)
        self.shifts = Shifts(run, state, self.network, tested, reproduction.has_varying_objective)
        self.owes_a_recheck = False  # a test was too dear to wait for
        self._problem, self._run, self._whole_run = run.problem, run.reference, run
        self._state, self._reproduction = state, reproduction
        self._is_slow = run.reference.seconds >= SLOW_REFERENCE_S
        self.notes_files = bool(run.reference.hashes) and (run.problem.noisy or self._is_slow)
        self.notes_files |= run.problem.is_a_call and "version" not in run.identity  # the next call compares them
        self._now = asyncio.get_running_loop().time
        self._compared: Digests = {}  # files that have been read here, and were the run's
        self._noted: set[bytes] = set()  # the inputs, as fingerprints name them, that this process has tried to note
        self._unsettled: Digests = {}  # told before they are noted, or two first readers would each keep their own

    async def admit(self, worker: Subject, inputs: Fingerprints, is_outcome: bool = False) -> None:
        """Returns once a worker that has had these inputs may take jobs.

        A test accepts fingerprints without noting their files, so a known fingerprint may still be a first read.
        """
        read = {each[: len(SETUP)] for each in inputs[1:] if is_outcome}
        if are_new := not self._state.trusts(inputs):
            async with self._state.turn:
                if not self._state.trusts(inputs):
                    inputs = await self._examine(worker, inputs)
        if self.notes_files:
            await announce(self._whole_run, self._state.passes.files, worker.hash)
        if self.notes_files and not (read <= self._noted and set(inputs) <= set(self._state.passes.fingerprints)):
            async with self._state.turn:
                if not await self._has_the_rings_files(worker):
                    inputs = await self._examine(worker, inputs)
                self._noted |= read
        self._state.accept(inputs)
        if not is_outcome:
            await self.shifts.admit(worker, are_new)
            self._state.has_passed.set()

    def note_files(self, seen: Digests) -> None:
        if self.notes_files:
            self._state.passes = msgspec.structs.replace(
                self._state.passes, files=with_news(self._whole_run, self._state.passes.files, seen)
            )
        self._state.keep(self._state.passes)

    async def _examine(self, worker: Subject, inputs: Fingerprints) -> Fingerprints:
        found, passes = await self._hash(worker), self._state.passes
        if self.notes_files and not (passes.hashes and found.hash in passes.hashes):
            await self._fetch_samples(found.hash, self._problem.noisy or self._is_known(found.hash))
            found = await self._hash(worker)
        await self._await_results(1)
        if self._problem.noisy and self._run.files and not (passes.hashes or found.differing):
            await self._require_the_files(worker)
            found = await self._hash(worker)
        # The hash cannot cover every file that is first opened during an evaluation.
        uncovered = tuple(each for each in inputs[1:] if not each.startswith(found.compared))
        has_new_data = changed(uncovered, passes.fingerprints) and inputs[0] in passes.fingerprints
        hash, hashes, inputs = found.hash, passes.hashes, found.inputs or inputs
        is_same = self._is_known(hash) and not has_new_data
        is_new = inputs[0] not in passes.fingerprints and self._state.samples.seconds > 0
        if self._problem.noisy:
            if hash not in self._run.hashes and (self._run.hashes or found.differing):
                await self._refuse_hash("noisy scores cannot show")
        elif self._state.is_doubted or (is_new and self._can_wait()) or not (is_same and self._is_slow):
            self._state.log("fitness_checking")
            inputs = await self._test(worker, hash, is_same) or inputs
            if not self._reproduction.typical() and not self._is_known(hash):
                was_running = self._state.has_passed.is_set() or self._state.is_doubted
                if was_running and self._run.hashes and hash not in self._run.hashes:
                    await self._refuse_hash("there is no result yet to show")
                hashes = ()  # the run's fitness begins here, and may not be theirs
                self._state.passes = Passes()
        elif is_new:
            self.owes_a_recheck = True
        hashes = (*(each for each in hashes if each != hash), hash)[-HASHES:]
        self._state.passes, self._state.is_doubted = (
            Passes(self._state.passes.fingerprints, hashes, files=self._state.passes.files),
            False,
        )
        self.note_files(found.files)
        self._state.accept(inputs)
        self._state.log(
            "fitness_verified", id=next((each[0].id.hex() for each in self._reproduction.typical()), ""), hash=hash
        )
        return inputs

    async def _require_the_files(self, worker: Subject) -> None:
        """Refuses a new machine that gives scores without them. Those of a slow run were read as it loaded."""
        lacking, does_without = (
            await lacking_files(self._whole_run, self._state.passes.files, worker.hash),
            self._is_slow,
        )
        for _ in range(0 if self._is_slow else TRIES_FOR_A_FILE):
            if lacking:
                does_without |= await worker.new_one_works(self._reproduction.works)
                lacking &= await lacking_files(self._whole_run, self._state.passes.files, worker.hash)
        if lacking and does_without:
            await self._state.refuse(f"it lacks {some_of(sorted(lacking))}, which the problem reads", LACKING_ADVICE)

    async def _test(self, worker: Subject, hash: str, is_same: bool) -> Fingerprints:
        """Gives the inputs with which it passed, if there was anything to reproduce."""
        if not (self._state.samples.are_enough or self.notes_files or (self._reproduction.reference and is_same)):
            await self._fetch_samples(hash, is_same)
        inputs = await self._reproduction.reproduce(
            worker, self._reproduction.typical(), is_edited=not is_same, with_traits=True
        )
        if not inputs and await self._await_results(FIRST):  # one alone may be a fluke, and refuses nobody
            inputs = await self._reproduction.reproduce(worker, self._reproduction.typical(), with_traits=True)
        if is_same and not self._reproduction.hides_a_difference(0.0):
            return inputs
        if is_same and not self._state.samples.best:
            await self._fetch_samples(hash, is_same)
        scale = max(self._reproduction.scale, ROUNDING_SCALE * self._reproduction.typical_size * is_same)
        return await self._reproduction.reproduce(worker, self._state.samples.best, scale=scale) or inputs

    async def _await_results(self, count: int) -> bool:
        """A newcomer to a slow run has nothing to reproduce until the members' first results. Whether more came."""
        state, had = self._state, len(self._state.samples.first)
        is_a_newcomer = state.is_applicant and not state.passes.hashes

        def may_come() -> bool:
            return self._now() - self.network.evaluating_seen_at < FOUNDERS_PATIENCE_S

        if self._is_slow and not self._problem.noisy and is_a_newcomer and had < count and (had or may_come()):
            state.log("fitness_waits")
            await self._fetch_samples("", is_same=True)
            while len(state.samples.first) < count and may_come():
                await asyncio.sleep(PATIENCE_S)
                await self._fetch_samples("", is_same=True)
        return len(state.samples.first) > had

    def _told(self) -> tuple[tuple[str, ...], Digests, Samples]:
        return self._state.passes.hashes, self._unsettled | self._state.passes.files, self._state.samples

    def _can_wait(self) -> bool:
        """For a test of a machine with the run's hash. Otherwise that follows its first result.

        One that is requeued, or that lives for less than an evaluation, could spend all its time on tests.
        """
        return self._state.samples.seconds < AFFORDABLE_S or not (
            self._state.passes.hashes or self._state.samples.are_resumable
        )

    def _is_known(self, hash: str) -> bool:
        return bool(hash) and hash in (self._state.passes.hashes or self._run.hashes)

    async def _has_the_rings_files(self, worker: Subject) -> bool:
        """Notes those that an evaluation has read for the first time. Founders could not compare them before."""
        known = known_files(self._whole_run, self._state.passes.files)
        outputs = {name: each for name, each in known.items() if each == OUTPUT}
        seen = (found := await worker.hash(Hash((), given=self._compared | outputs))).files
        self._unsettled |= seen
        within_s = SURVEY_S if self._state.passes.files else PATIENCE_S
        for answer in await self.network.survey(within_s) if seen.keys() - known else ():
            self.note_files(of_another_peer(self._whole_run, answer.files))
        self.note_files(seen)
        known = known_files(self._whole_run, self._state.passes.files)
        wrong = {name for name in comparable(seen).keys() & comparable(known) if seen[name] != known[name]}
        self._compared |= {name: each for name, each in seen.items() if name not in wrong and name not in found.parts}
        return wrong <= self._compared.keys() | with_unread_additions(self._whole_run, known, found).keys()

    async def _hash(self, worker: Subject) -> Hashed:
        for failures in itertools.count(1):
            found = self._state.hashed = await hash_for(self._whole_run, self._state.passes.files, worker.hash)
            if found.broken:
                await self._state.refuse("its data is not as it was when the run began", BROKEN_ADVICE)
            if found.broken is not None and (found.hash or not self._problem.noisy):
                break
            missing = [name for name in self._run.data_files if name not in found.files]
            self._state.complain(
                Failed(COMPLAINT, f"cannot read {', '.join(missing or self._problem.inputs)}", "", 0.0)
            )
            await asyncio.sleep(min(failures**2 / 2, LONGEST_PAUSE_S))
        return found

    async def _fetch_samples(self, hash: str, is_same: bool) -> None:
        """Gives up only if the run seems to have no results yet.

        A machine whose hash is not the run's, and that has no reference to try, waits for the results of one whose is.
        """
        exchange, began, has_told = self.network, self._now(), False
        is_unproven = bool(self._run.hashes) and not (
            self._reproduction.reference or is_same or self._state.passes.hashes
        )
        while exchange.seeds:
            asked_at, answers = self._now(), await exchange.survey(SURVEY_S + min(self._now() - began, 10) / 2)
            for answer in answers if self.notes_files else ():
                self.note_files(of_another_peer(self._whole_run, answer.files))
            holders = [answer.asked for answer in answers if answer.has_samples]
            if holders and (samples := await exchange.fetch(holders[-1])):
                if len(samples.first) > len(self._state.samples.first):
                    for bundle in samples.bundles():
                        with contextlib.suppress(DiskError):
                            await self._state.bundles.fetch(bundle, holders[-1], lambda count: None)
                        self._state.bundles.pin(samples.bundles())
                    self._state.samples, self._state.is_saved = samples, False
                    self._state.save()
                return
            waited_s, passed = self._now() - began, {each for answer in answers for each in answer.hashes}
            all_answer = len(answers) == len(exchange.seeds)
            if is_unproven:
                is_futile = all_answer and waited_s > FOUNDERS_PATIENCE_S and passed.isdisjoint(self._run.hashes)
                gives_up = is_futile or hash in passed
            else:
                has_proof = self._reproduction.reference is not None or (self.notes_files and self._is_known(hash))
                is_futile = waited_s > PATIENCE_S and (has_proof or not self._state.is_applicant)
                gives_up = is_futile or bool(passed) or all_answer
            if gives_up and not holders:
                return
            if not has_told and waited_s > PATIENCE_S:
                has_told = True
                self._state.log("fitness_waits")
            await asyncio.sleep(asked_at + SURVEY_S - self._now())

    async def _refuse_hash(self, why: str) -> NoReturn:
        await self._state.refuse(
            f"its code or data has changed, and {why} whether that matters", advice_for(self._state.hashed)
        )
