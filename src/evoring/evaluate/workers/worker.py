"""A worker's job loop, which takes orders from the queue and never waits for the peer while there are any.

User code that has failed may have left anything behind, so the worker then ends and a new one takes its place.
"""

import itertools
import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from operator import attrgetter
from random import Random
from typing import NoReturn, TypeVar

import msgspec

from evoring.evaluate import children, problem, protocol, weights
from evoring.evaluate.checks.values import values_of
from evoring.evaluate.no_parents import no_parents_for, were_missed
from evoring.evaluate.problem import Parent
from evoring.evaluate.protocol import (
    BREEDS,
    CHECK_JOB,
    HANDING_OVER,
    LONGEST_BATCH_S,
    LONGEST_ORDER_S,
    MADE,
    NO_JOB,
    OVERHEAD_NS,
    ROWS_OF_ORDERS,
    ROWS_WRITTEN,
    RUNNING_JOB,
    URGENT,
)
from evoring.evaluate.stopwatch import stopwatch
from evoring.evaluate.trial import Interrupted, Trials
from evoring.evaluate.trials.checkpoints import CHECK
from evoring.evaluate.watch.inputs import Fingerprints, Inputs
from evoring.evaluate.watch.scratch import NoisyScratch, Scratch
from evoring.evaluate.watch.working_folder import Kind, Verdict
from evoring.evaluate.workers import blame
from evoring.evaluate.workers.channel import Channel, Taker
from evoring.evaluate.workers.cuda import KernelWatch
from evoring.evaluate.workers.leaks import LeakWatch
from evoring.evaluate.workers.parents import NAME_BYTES
from evoring.evaluate.workers.spool import Spooler
from evoring.evaluate.workers.surroundings import Surroundings
from evoring.evaluate.workers.writers import Writers
from evoring.model.candidate import Infeasible, Origin, Problem, Pruned
from evoring.model.costs import Receipt
from evoring.model.record import Record, Subject
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings
from evoring.system.taps import Marker

T = TypeVar("T")

_id, _EVALUATION = attrgetter("id"), Kind.EVALUATION  # a member of an enumeration is slow to look up
RETRIES = 4  # of an evaluation that raises while its inputs keep changing
TIDYING_S = 0.05  # the most after the function's return that counts in an evaluation's seconds


class Worker:
    """An evaluation leaves the caches cold, which makes every line between two of them ten times as dear."""

    def __init__(
        self, channel: Channel, loaded: Problem, inputs: Inputs, writers: Writers, settings: ProblemSettings
    ) -> None:
        inputs.enter_worker()
        self._inputs, self._writers = inputs, writers
        self._passed_inputs = inputs.fingerprints()  # the peer sends `Start` once these have passed
        self._tolerance, self._sign = settings.tolerance, settings.sign
        self._settings = settings
        self._channel = channel
        if inputs.project:
            channel.before_waiting = inputs.project.pause
        self._problem, self._mark_output = loaded, Marker(protocol.printing_in(channel.words)).begin
        self._peer: int | None = None
        self._previous = 0
        self._receipts: dict[bytes, Receipt] = {}  # of the latest order
        self._has_started, inputs.on_output = False, self._tell_output
        self._trials = Trials(settings, channel.words, inputs)
        weights.job.show_life = self._trials.show_life
        self._scratch = None if settings.noisy else Scratch()  # no noisy score shows a clash
        self._noisy_scratch = (
            NoisyScratch(settings, bool(inputs.project))
            if settings.noisy and (settings.is_a_call or inputs.project)
            else None
        )
        self._surroundings = Surroundings()
        self._surroundings.keep_what_imports_set()
        self._leak_watch, self._kernels = LeakWatch(), KernelWatch()
        self._undone: set[bytes] = set()
        self._leaves_after_changes = False
        self._is_spent = False  # it leaves as soon as it holds no job
        while not isinstance(start := channel.read(), protocol.Start):
            self._answer_between_jobs(start)
        self._has_started, self._previous, self._workers = True, start.after.previous, start.workers
        self._leaves_after_changes |= start.after.leaves_after_changes
        self._taker, self._spool = Taker(channel, start), Spooler(start.stem, start.after.spool)

    def _leave(self) -> NoReturn:
        """A job that has no outcome yet goes back into the queue, and a request goes to the next worker."""
        position = self._spool.position if self._has_started else None
        self._channel.tell(protocol.Leaving(position, self._previous, self._leaves_after_changes))
        os._exit(0)

    def work(self) -> NoReturn:
        channel, taker = self._channel, self._taker
        has_outputs, evaluation_s = False, 0.0
        while not self._is_spent:
            while channel.has_request():
                self._answer_between_jobs(channel.read())
            if (taken := taker.take()) is None:
                if has_outputs:
                    taker.call()
                has_outputs = False
                channel.before_waiting()
                taker.wait()
                continue
            priority, order, queued = taken
            if priority == BREEDS:
                self._breed(protocol.decode_breed_order(order))
            else:
                # One slow evaluation outlasts the peer's next look; behind one quick one, more work must be on its way.
                if queued < self._workers and has_outputs and evaluation_s < LONGEST_BATCH_S and priority != URGENT:
                    taker.call()
                evaluation_s = self._evaluate_all(protocol.decode_evaluate_order(order), priority != URGENT)
                channel.progress[ROWS_OF_ORDERS] = channel.progress[ROWS_WRITTEN]
                if priority == URGENT:
                    channel.ring()
            has_outputs = priority != URGENT
        self._leave()

    def _answer_until(self, kind: type[T]) -> T:
        while not isinstance(request := self._channel.read(), kind):
            self._answer(request)
            self._channel.tell()
        return request

    def _answer_between_jobs(self, request: protocol.Request) -> None:
        """The answer and the leaving share a write, so the peer never starts a worker that is about to leave."""
        self._answer(request)
        if self._is_spent:
            self._leave()
        self._channel.tell()

    def _answer(self, request: protocol.Request) -> None:
        channel = self._channel
        if self._is_spent and isinstance(request, protocol.Reproduce | protocol.Invent):
            self._leave()
        if isinstance(request, protocol.Hash):
            channel.add(self._inputs.hash(request))
        elif isinstance(request, protocol.Reproduce):
            channel.add(self._reproduce(request))
        elif isinstance(request, protocol.Invent):
            self._breed_some(CHECK_JOB, Random(request.seed), [[]])
        elif isinstance(request, protocol.Inspect):
            channel.add(values_of(self._problem))
        elif isinstance(request, protocol.Amend):
            self._spool.append(protocol.encode(request.entry))
        elif isinstance(request, protocol.Leave):
            self._is_spent = True

    def _begin_evaluation(self, id: bytes) -> None:
        """It may wait for a turn, which is no part of the timeout."""
        self._mark_output(id)
        stopwatch.seconds = 0.0
        self._inputs.enter(_EVALUATION, id)
        if self._noisy_scratch:
            self._noisy_scratch.begin()

    def _end_call(self, has_failed: bool) -> Verdict | None:
        """None if the call counts, or if it has been ended before."""
        if not self._channel.is_fork:
            self._writers.flush()
        verdict = self._inputs.leave(has_failed)
        if self._noisy_scratch and not self._channel.is_fork and not self._noisy_scratch.end():
            verdict = Verdict(needs_a_new_process=False)
        if verdict and verdict.needs_a_new_process:
            self._is_spent = True
        return verdict

    def _void(self, job: int, verdict: Verdict, began: float, id: bytes = b"") -> protocol.Raised | None:
        """What a call that does not count comes to. None: this process makes it again."""
        if verdict.error:
            raised = protocol.Raised(job, verdict.error, "", time.monotonic() - began, previous=self._previous, id=id)
            return msgspec.structs.replace(raised, blames_machine=not verdict.is_a_failure)
        if self._is_spent:
            self._leave()
        return None

    def _after_user_code(self, evaluation_began: float | None = None) -> None:
        """Puts back what it has changed in the process.

        That is right for a change that every evaluation makes. But user code may make one only once, and remember that
        it has. So an evaluation that did not repeat a change which was undone is made again, by a new worker.
        Where that has happened, or would be costly, a worker leaves after any change.
        """
        if self._channel.is_fork:
            os._exit(1)
        self._kernels.wait()  # within the job's timeout
        self._channel.words[RUNNING_JOB] = NO_JOB
        if weights.job.has_used_any:
            weights.job.end()
        if (changed := self._surroundings.restore()) or self._undone:
            changed.discard(protocol.CHECKING.encode())
            if evaluation_began and self._undone - changed:
                self._leaves_after_changes = True
                self._leave()
            is_slow = not evaluation_began or time.monotonic() - evaluation_began > SLOW_REFERENCE_S
            self._undone |= changed
            is_costly = is_slow or self._trials.shared.has_folders
            if changed and (self._leaves_after_changes or is_costly):
                self._is_spent = True
        if self._kernels.has_seen_a_failure or getattr(self._problem, "is_spent", False):
            self._is_spent = True

    @property
    def _may_interrupt(self) -> bool:
        """Only user code in this thread may use the channel, since any other may find it in use."""
        is_ours = threading.current_thread() is threading.main_thread() and not self._channel.is_fork
        return is_ours and self._channel.words[RUNNING_JOB] != NO_JOB

    def _tell_output(self, name: str) -> None:
        if self._may_interrupt:
            self._channel.tell(protocol.Wrote(name))

    def _give_back(self) -> None:
        """The rest of the order. A worker that leaves does so anyway."""
        if not self._is_spent:
            self._channel.tell(protocol.GivenBack(self._channel.words[protocol.ORDER]))

    def _breed(self, order: protocol.BreedOrder) -> None:
        """The children share one write. A crash may lose them, and then others are bred in their place."""
        first, seed, counts, names = order
        self._mark_output()
        job, rng, families = first, Random(int(seed, 16)), self._families(first, counts, names)
        for parents in families:
            job += self._breed_some(job, rng, itertools.chain([parents], families))
        if job < first + len(counts):
            self._give_back()
        self._channel.flush()

    def _families(self, first: int, counts: list[int], names: bytes) -> Iterator[list[Parent]]:
        """The parents of each job of an order, for as long as that may begin."""
        get, may_begin, stop = self._taker.parents.get, self._taker.may_begin, 0
        deadline = time.monotonic() + LONGEST_ORDER_S
        for job, count in enumerate(counts, first):
            if job != first and (self._is_spent or time.monotonic() > deadline or not may_begin(job)):
                return
            yield get(names, stop, stop := stop + count * NAME_BYTES)

    def _breed_some(self, first: int, rng: Random, families: Iterable[list[Parent]]) -> int:
        """Up to the first child that fails or uses a file, as one watched call. Gives the number of jobs answered."""
        inputs, words, ids, structures, raised = self._inputs, self._channel.words, [], [], None
        inputs.enter(Kind.BREEDING)
        began, uses, receipts = time.monotonic(), inputs.uses, {}
        for job, parents in enumerate(families, first):
            words[RUNNING_JOB] = job
            try:
                id, structure, receipt = problem.child_of(self._problem, rng, parents)
            except BaseException as error:  # sys.exit() in user code is just another failure
                raised = msgspec.structs.replace(self._raised(job, error, began), rest_s=children.rest_s(error))
                break
            if receipt:
                receipts[job] = receipt
            ids.append(id)
            structures.append(structure)
            if inputs.uses != uses:
                break
            self._after_user_code()
        verdict = self._end_call(has_failed=bool(raised))
        self._after_user_code()
        if verdict and (void := self._void(first, verdict, began)):
            self._is_spent, ids, raised = True, [], void
        if ids:
            self._channel.add(protocol.Children(first, ids, structures, time.monotonic() - began, receipts))
        if raised:
            self._channel.add(raised)
        return len(ids) + bool(raised)

    def _evaluate_all(self, order: protocol.EvaluateOrder, may_prune: bool) -> float:
        """Gives the time that the last took."""
        first, ids, structures, bars, counts, names, floor, peer, self._receipts = order
        channel, seconds = self._channel, 0.0
        if peer != self._peer:  # the id may come late, or change
            self._peer = peer
            self._surroundings.set_variable("EVORING_PEER", str(peer))
        families, last = self._families(first, counts, names), first + len(ids) - 1
        for job, parents, id, structure, bar in zip(itertools.count(first), families, ids, structures, bars):
            outcome = self._evaluate(job, id, structure, parents, bar, may_prune)
            lineage, began = parents[0].lineage if parents else id.hex(), time.time() - outcome.seconds
            self._hand_over(outcome, floor, Subject(structure, tuple(map(_id, parents)), lineage, began))
            channel.progress[MADE], seconds = 0, outcome.seconds
            if self._leak_watch.leaks(seconds):
                self._is_spent = True
            if job == last:
                return seconds
            while channel.has_request() and not self._is_spent:
                self._answer_between_jobs(channel.read())
        self._give_back()
        return seconds

    def _evaluate(
        self, job: int, id: bytes, structure: bytes, parents: list[Parent], bar: float, may_prune: bool
    ) -> protocol.Scored | protocol.Raised:
        trials, channel, tries = self._trials, self._channel, 0
        while True:
            channel.progress[MADE] = 0
            self._begin_evaluation(id)
            began, tries, is_held = time.monotonic(), tries + 1, self._taker.figures[protocol.HOLDS_RESULTS]
            channel.words[RUNNING_JOB] = job
            trials.begin(id, structure if may_prune else None)
            if self._scratch:
                self._scratch.begin()
            inputs: Fingerprints = ()
            raised = record = verdict = None
            try:
                began_at = self._inputs.begin(tries > 1)
                result = problem.score(self._problem, id, structure, parents, self._settings)
                returned = time.monotonic()
                if (score := result.fitness * self._sign) >= bar or result.traits:
                    channel.note_made(returned, score)
                    record = self._sealed(id, structure, parents, result, began_at)
                if verdict := self._end_call(has_failed=False):
                    weights.job.drop_draft()
                inputs = self._inputs.fingerprints()
                if trials.is_in_use or trials.was_signalled:
                    violates = bool(result.traits and result.traits.violation)
                    trials.finish(inputs == self._passed_inputs and not verdict, violates)
            except BaseException as error:
                verdict = verdict or self._end_call(has_failed=True)
                inputs = inputs or self._inputs.fingerprints()
                # A second try that resumed behind the step that failed would give a fitness where there is none.
                keep = isinstance(error, Pruned) and inputs == self._passed_inputs
                keep = keep or bool(weights.job.fault) or blame.is_a_disk_fault(error)
                raised = self._raised(job, trials.fail(error, keep and not verdict), began, self._previous)
                raised = blame.judge(error, msgspec.structs.replace(raised, id=id))
            trials.subject = None
            self._after_user_code(began)
            shared = self._scratch.shared() if self._scratch else ()
            if verdict and not (raised and raised.is_interrupted):
                if raised := self._void(job, verdict, began, id):
                    return raised
                continue
            if raised:
                is_outcome = not (raised.is_interrupted or raised.blames_machine)
                if not is_outcome or inputs == self._passed_inputs or self._stands(raised, inputs) or tries > RETRIES:
                    return raised
                continue
            seconds, is_loser = min(time.monotonic(), returned + TIDYING_S) - began, record is None
            channel.words[OVERHEAD_NS] += int(1e9 * (seconds - stopwatch.seconds))
            row = is_loser, id, result.fitness, began_at, result.metrics or None, result.traits
            scored = protocol.Scored(job, record, seconds, (), None, self._previous, *row, cost=result.cost)
            shared = shared if shared and self._can_be_repeated(is_loser) else ()
            if inputs == self._passed_inputs and not (shared or is_held):
                return scored
            bare = problem.Checked(result.fitness, b"", result.metrics, cost=result.cost, traits=result.traits)
            record = record or self._sealed(id, structure, parents, bare, began_at)
            scored = msgspec.structs.replace(scored, record=record, inputs=inputs)
            if record := self._await_verdict(scored, shared):
                return protocol.settled(scored, record)

    def _sealed(
        self, id: bytes, structure: bytes, parents: list[Parent], result: problem.Checked, began_at: float
    ) -> Record:
        origin = Origin(self._peer or 0, began_at, self._inputs.code, "", self._inputs.snapshot)
        return problem.sealed(id, structure, parents, result, problem.paid(origin, self._receipts.get(id)))

    def _hand_over(self, outcome: protocol.Scored | protocol.Raised, floor: float, subject: Subject) -> None:
        """To the spool first, so that whatever the peer has counted is there."""
        channel = self._channel
        if isinstance(outcome, protocol.Raised) and (outcome.is_interrupted or outcome.blames_machine):
            channel.tell(outcome)
            return
        self._previous = channel.progress[HANDING_OVER] = outcome.job
        self._spool.append(protocol.encode(msgspec.structs.replace(outcome, subject=subject)))
        entry = protocol.encode(outcome)
        if isinstance(outcome, protocol.Raised) or not self._taker.rows.put(entry):
            channel.add(msgspec.Raw(entry))
            channel.flush()
        channel.progress[HANDING_OVER] = NO_JOB
        may_lead = isinstance(outcome, protocol.Scored) and outcome.fitness * self._sign > floor
        if may_lead and not 0 < self._taker.figures[protocol.NEXT_LOOK] - time.monotonic() < protocol.LEADER_S:
            self._taker.call()

    def _can_be_repeated(self, lacks_weights: bool) -> bool:
        """The last result. A repeat has no checkpoints, and `rescore` needs weights to excuse a difference."""
        return not (self._trials.has_resumed or (lacks_weights and hasattr(self._problem, "rescore")))

    def _await_verdict(self, result: protocol.Scored, shared: tuple[str, ...]) -> Record | None:
        doubted = protocol.Doubted(result, result.inputs, shared)
        if result.inputs == self._passed_inputs:  # a later entry for the same job replaces this one
            self._spool.append(protocol.encode(result))
        else:
            parents = self._taker.parents.last_records() if shared else ()
            self._spool.append(protocol.encode(msgspec.structs.replace(doubted, parents=parents)))
        self._channel.tell(doubted)
        if record := self._answer_until(protocol.Resume).record:
            self._passed_inputs = result.inputs
        return record

    def _stands(self, raised: protocol.Raised, inputs: Fingerprints) -> bool:
        """The outcome of an evaluation that has raised. Wrong data can make a structure infeasible, or lag."""
        self._channel.tell(protocol.Doubted(raised, inputs))
        if stands := self._answer_until(protocol.Resume).stands:
            self._passed_inputs = inputs
        return stands

    def _reproduce(self, request: protocol.Reproduce) -> protocol.Scored | protocol.Raised:
        while True:
            self._begin_evaluation(request.sample[0].id)
            outcome = self._repeat(request, began := time.monotonic())
            verdict, self._trials.subject = self._end_call(isinstance(outcome, protocol.Raised)), None
            self._after_user_code(began)
            if final := self._void(CHECK_JOB, verdict, began) if verdict else outcome:
                return final

    def _repeat(self, request: protocol.Reproduce, began: float) -> protocol.Scored | protocol.Raised:
        (claimed, *parents), scale = request.sample, request.scale
        body = claimed.open()
        os.environ[protocol.CHECKING] = "1"
        self._channel.words[RUNNING_JOB] = CHECK_JOB
        peer = os.environ.get("EVORING_PEER", "-1").replace("-1", os.uname().nodename)
        # Only an exact repeat that was cut short may resume, and never from the checkpoints of the search.
        own = os.urandom(8).hex() if self._settings.noisy else self._inputs.code
        self._trials.begin(claimed.id, None, f"{CHECK}{peer * request.tests_the_machine}-{own}")
        try:
            origin = Origin(
                body.origin.peer if body.origin else 0, self._inputs.begin(is_repeat=True), self._inputs.code
            )
            origin = problem.paid(origin, body.origin.receipt if body.origin else None)
            job = claimed.id, body.structure, [*map(Parent, parents)]
            no_parents = no_parents_for(claimed, parents)
            found = problem.sealed(*job, problem.score(self._problem, *job, self._settings, no_parents), origin)
            inputs = self._inputs.fingerprints()
            self._trials.finish(keep=False)
            agrees = problem.reproduces(self._problem, claimed, found, self._tolerance, scale)
            repeat = protocol.Scored(CHECK_JOB, found, time.monotonic() - began, began=origin.time, agrees=agrees)
            repeat = protocol.settled(repeat, found)
            return msgspec.structs.replace(repeat, inputs=inputs, missed_parents=were_missed(no_parents))
        except BaseException as error:
            self._inputs.fingerprints()  # or what it has read would count for the next
            error = self._trials.fail(error, keep=False)
            while isinstance(error, Interrupted):  # that is no finding, and the peer is about to exit
                signal.pause()
            return self._raised(CHECK_JOB, error, began)

    def _raised(self, job: int, error: BaseException, began: float, previous: int = 0) -> protocol.Raised:
        seconds, cost = time.monotonic() - began, children.cost_of(error)
        weights.job.drop_draft()
        if weights.job.fault:
            self._is_spent = True
            return weights.job.outcome(job, seconds, previous)
        if isinstance(error, Pruned):
            line, is_interrupted = problem.describe(error)[0].removeprefix("Pruned: "), isinstance(error, Interrupted)
            report = error.last_report or {}
            return protocol.Raised(job, line, "", seconds, True, previous, report, is_interrupted, cost=cost)
        self._is_spent |= not isinstance(error, Infeasible | problem.ProgramFailed)
        return protocol.Raised(
            job, *problem.describe(error), seconds, isinstance(error, Infeasible), previous, cost=cost
        )
