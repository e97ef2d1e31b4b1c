"""A worker's job loop, which takes jobs from the queue and never waits for the peer while there are any.

User code that has failed may have left anything behind, so the worker then ends and a new one takes its place.
"""

import os
import signal
import threading
import time
from typing import NoReturn, TypeVar

import msgspec

from evoring.evaluate import blame, problem, protocol
from evoring.evaluate.channel import Channel, Taker
from evoring.evaluate.inputs import Fingerprints, Inputs
from evoring.evaluate.problem import Parent
from evoring.evaluate.protocol import (
    BREEDS,
    CHECK_JOB,
    LIMIT,
    LONGEST_BATCH_S,
    NO_JOB,
    RUNNING_JOB,
    URGENT,
)
from evoring.evaluate.scratch import Scratch
from evoring.evaluate.spool import Spooler
from evoring.evaluate.surroundings import Surroundings
from evoring.evaluate.trial import Interrupted, Trials
from evoring.model.candidate import Infeasible, Origin, Problem, Pruned
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings

T = TypeVar("T")

RETRIES = 4  # of an evaluation that raises while its inputs keep changing
LONGEST_BREEDING_S = 0.1  # of one order, which cannot be withdrawn once a worker has it
LEAK_SLACK_BYTES = 64 * 1024 * 1024
LEAK_CHECK_EVALUATIONS = 16
LEAK_CHECK_S = 1.0


def resident_bytes(statm: bytes) -> int:
    """Without mapped files, such as data sets."""
    _, resident, mapped_files, *_ = statm.split()
    return (int(resident) - int(mapped_files)) * os.sysconf("SC_PAGE_SIZE")


class LeakWatch:
    """A worker leaks if it has grown to twice what it took after its first evaluation, and by a fair margin."""

    def __init__(self) -> None:
        self._statm = os.open("/proc/self/statm", os.O_RDONLY)
        self._limit_bytes = 0
        self._share_of_interval = 1.0

    def leaks(self, evaluation_s: float) -> bool:
        self._share_of_interval += 1 / LEAK_CHECK_EVALUATIONS + evaluation_s / LEAK_CHECK_S
        if self._share_of_interval < 1:
            return False
        self._share_of_interval = 0.0
        held_bytes = resident_bytes(os.pread(self._statm, 128, 0))
        self._limit_bytes = self._limit_bytes or 2 * held_bytes + LEAK_SLACK_BYTES
        return held_bytes > self._limit_bytes


class Worker:
    """An evaluation leaves the caches cold, which makes every line between two of them ten times as dear."""

    def __init__(self, channel: Channel, loaded: Problem, inputs: Inputs, settings: ProblemSettings) -> None:
        inputs.enter_worker()
        self._inputs = inputs
        self._passed_inputs = inputs.fingerprints()  # the peer sends `Start` once these have passed
        self._tolerance, self._sign = settings.tolerance, settings.sign
        self._channel = channel
        self._problem = loaded
        self._peer: int | None = None
        self._previous = 0
        self._has_started, inputs.on_output = False, self._tell_output
        self._trials = Trials(settings, channel.words, inputs)
        self._scratch = None if settings.noisy else Scratch()  # no noisy score shows a clash
        self._surroundings = Surroundings()
        self._surroundings.keep_what_imports_set()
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
        channel, taker, leak_watch = self._channel, self._taker, LeakWatch()
        has_outputs, evaluation_s = False, 0.0
        while not self._is_spent:
            while channel.has_request():
                self._answer_between_jobs(channel.read())
            if (taken := taker.take()) is None:
                if has_outputs:
                    channel.ring()
                has_outputs = False
                taker.wait()
                continue
            priority, order, queued = taken
            if priority == BREEDS:
                self._breed(protocol.decode_breed_order(order))
            else:
                # One slow evaluation outlasts the peer's next look; behind one quick one, more work must be on its way.
                if queued < self._workers and has_outputs and evaluation_s < LONGEST_BATCH_S and priority != URGENT:
                    channel.ring()
                evaluation_s = self._evaluate(protocol.decode_evaluate_order(order), priority != URGENT)
                if priority == URGENT:
                    channel.ring()
                self._is_spent |= leak_watch.leaks(evaluation_s)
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
        outgoing = self._channel.outgoing
        if self._is_spent and isinstance(request, protocol.Reproduce | protocol.Invent):
            self._leave()
        if isinstance(request, protocol.Hash):
            protocol.append_frame(outgoing, self._inputs.hash(request))
        elif isinstance(request, protocol.Reproduce):
            protocol.append_frame(outgoing, self._reproduce(*request.sample, scale=request.scale))
        elif isinstance(request, protocol.Invent):
            protocol.append_frame(outgoing, self._child(CHECK_JOB, request.seed, []))
        elif isinstance(request, protocol.Amend):
            self._spool.append(msgspec.msgpack.encode(request.entry))
        elif isinstance(request, protocol.Leave):
            self._is_spent = True

    def _after_user_code(self, evaluation_began: float | None = None) -> None:
        """Puts back what it has changed in the process and in its private folder.

        That is right for a change that every evaluation makes. But user code may make one only once, and remember that
        it has. So an evaluation that did not repeat a change which was undone is made again, by a new worker.
        Where that has happened, or would be costly, a worker leaves after any change.
        """
        if self._channel.is_fork:
            os._exit(1)
        self._channel.words[RUNNING_JOB] = NO_JOB
        files = self._inputs.tidy(has_failed=self._is_spent)
        if (changed := self._surroundings.restore()) or files or self._undone:
            changed.update(os.fsencode(f"/{name}") for name in files)
            changed.discard(protocol.CHECKING.encode())
            if evaluation_began and self._undone - changed:
                self._leaves_after_changes = True
                self._leave()
            is_slow = not evaluation_began or time.monotonic() - evaluation_began > SLOW_REFERENCE_S
            self._undone |= changed
            is_costly = is_slow or self._trials.shared.has_folders
            if changed and (self._leaves_after_changes or is_costly or self._inputs.is_spent):
                self._is_spent = True
        if getattr(self._problem, "is_spent", False):
            self._is_spent = True

    @property
    def _may_interrupt(self) -> bool:
        """Only user code in this thread may use the channel, since any other may find it in use."""
        is_ours = threading.current_thread() is threading.main_thread() and not self._channel.is_fork
        return is_ours and self._channel.words[RUNNING_JOB] != NO_JOB

    def _tell_output(self, name: str) -> None:
        if self._may_interrupt:
            self._channel.tell(protocol.Wrote(name))

    def _breed(self, order: protocol.BreedOrder) -> None:
        """The children share one write. A crash may lose them, but their seeds give them again."""
        channel, began = self._channel, time.monotonic()
        for job, seed, names in order:
            protocol.append_frame(channel.outgoing, self._child(job, int(seed, 16), self._taker.parents(names)))
            if job != order[-1][0] and (self._is_spent or time.monotonic() - began > LONGEST_BREEDING_S):
                protocol.append_frame(channel.outgoing, protocol.GivenBack(channel.words[protocol.ORDER]))
                break
        channel.flush()

    def _child(self, job: int, seed: int, parents: list[Parent]) -> protocol.Child | protocol.Raised:
        self._channel.words[RUNNING_JOB], began = job, time.monotonic()
        try:
            return protocol.Child(job, *problem.breed(self._problem, seed, parents), time.monotonic() - began)
        except BaseException as error:  # sys.exit() in user code is just another failure
            return self._raised(job, error, began)
        finally:
            self._after_user_code()

    def _evaluate(self, order: protocol.EvaluateOrder, may_prune: bool) -> float:
        """Gives the time that it took."""
        job, id, structure, names, peer, bar, floor = order
        channel, trials, parents = self._channel, self._trials, self._taker.parents(names)
        if peer != self._peer:  # the id may come late, or change
            self._peer = peer
            self._surroundings.set_variable("EVORING_PEER", str(peer))
        reply: protocol.Scored | protocol.Raised | None = None
        tries = 0
        while reply is None:
            began, tries = time.monotonic(), tries + 1
            channel.words[RUNNING_JOB] = job
            trials.begin(id, structure if may_prune else None)
            if self._scratch:
                self._scratch.begin()
            inputs: Fingerprints = ()
            try:
                origin = Origin(
                    peer, self._inputs.begin(is_repeat=tries > 1), self._inputs.code, "", self._inputs.snapshot
                )
                record = problem.evaluate(self._problem, id, structure, parents, origin, self._sign, bar)
                inputs = self._inputs.fingerprints()
                if trials.current or trials.was_signalled:
                    trials.finish(keep=inputs == self._passed_inputs)
            except BaseException as error:
                inputs = inputs or self._inputs.fingerprints()
                # A second try that resumed behind the step that failed would give a fitness where there is none.
                keep = isinstance(error, Pruned) and inputs == self._passed_inputs
                keep = keep or blame.is_a_disk_fault(error)
                raised = self._raised(job, trials.fail(error, keep), began, self._previous)
                reply = blame.judge(error, raised)
            trials.subject = None
            self._after_user_code(began)
            shared = self._scratch.shared() if self._scratch else ()
            if reply is None:
                seconds, score = time.monotonic() - began, record.fitness * self._sign
                kept: Record | None = record
                shared = shared if shared and self._can_be_repeated(score < bar) else ()
                if shared or inputs != self._passed_inputs or score > self._taker.figures[LIMIT]:
                    result = protocol.Scored(job, record, seconds, inputs, None, self._previous)
                    kept = self._await_verdict(result, shared)
                if kept is not None:
                    is_loser = kept.checksum == record.checksum and score < bar
                    reply = protocol.Scored(job, kept, seconds, (), None, self._previous, is_loser)
            elif reply.is_interrupted or reply.blames_machine:
                channel.tell(reply)
                return reply.seconds
            elif inputs != self._passed_inputs and not self._stands(reply, inputs) and tries <= RETRIES:
                reply = None
        self._previous = job
        start = protocol.append_frame(channel.outgoing, reply)
        self._spool.append(memoryview(channel.outgoing)[start:])
        channel.flush()
        may_lead = isinstance(reply, protocol.Scored) and reply.record.fitness * self._sign > floor
        if may_lead and not 0 < self._taker.figures[protocol.NEXT_LOOK] - time.monotonic() < protocol.LEADER_S:
            channel.ring()
        return reply.seconds

    def _can_be_repeated(self, lacks_weights: bool) -> bool:
        """The last result. A repeat has no checkpoints, and `rescore` needs weights to excuse a difference."""
        return not (self._trials.has_resumed or (lacks_weights and hasattr(self._problem, "rescore")))

    def _await_verdict(self, result: protocol.Scored, shared: tuple[str, ...]) -> Record | None:
        if result.inputs == self._passed_inputs:  # a later entry for the same job replaces this one
            self._spool.append(msgspec.msgpack.encode(result))
        self._channel.tell(protocol.Doubted(result, result.inputs, shared))
        if record := self._answer_until(protocol.Resume).record:
            self._passed_inputs = result.inputs
        return record

    def _stands(self, raised: protocol.Raised, inputs: Fingerprints) -> bool:
        """The outcome of an evaluation that has raised. Wrong data can make a structure infeasible, or lag."""
        self._channel.tell(protocol.Doubted(raised, inputs))
        if stands := self._answer_until(protocol.Resume).stands:
            self._passed_inputs = inputs
        return stands

    def _reproduce(self, claimed: Record, *parents: Record, scale: float) -> protocol.Scored | protocol.Raised:
        body, began = claimed.open(), time.monotonic()
        os.environ[protocol.CHECKING] = "1"
        self._channel.words[RUNNING_JOB] = CHECK_JOB
        peer = os.environ.get("EVORING_PEER", "-1").replace("-1", os.uname().nodename)
        self._trials.begin(claimed.id, None, f".check-{peer}-{self._inputs.code}")  # no other's checkpoints will do
        try:
            origin = Origin(
                body.origin.peer if body.origin else 0, self._inputs.begin(is_repeat=True), self._inputs.code
            )
            found = problem.evaluate(self._problem, claimed.id, body.structure, [*map(Parent, parents)], origin)
            inputs = self._inputs.fingerprints()
            self._trials.finish(keep=False)
            agrees = problem.reproduces(self._problem, claimed, found, self._tolerance, scale)
            return protocol.Scored(CHECK_JOB, found, time.monotonic() - began, inputs, agrees)
        except BaseException as error:
            self._inputs.fingerprints()  # or what it has read would count for the next
            error = self._trials.fail(error, keep=False)
            while isinstance(error, Interrupted):  # that is no finding, and the peer is about to exit
                signal.pause()
            return self._raised(CHECK_JOB, error, began)
        finally:
            self._trials.subject = None
            self._after_user_code(began)

    def _raised(self, job: int, error: BaseException, began: float, previous: int = 0) -> protocol.Raised:
        seconds = time.monotonic() - began
        if isinstance(error, Pruned):
            line, is_interrupted = problem.describe(error)[0].removeprefix("Pruned: "), isinstance(error, Interrupted)
            return protocol.Raised(job, line, "", seconds, True, previous, error.last_report or {}, is_interrupted)
        self._is_spent |= not isinstance(error, Infeasible)
        return protocol.Raised(job, *problem.describe(error), seconds, isinstance(error, Infeasible), previous)
