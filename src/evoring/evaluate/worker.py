"""The worker process: a loop that takes jobs from the queue, and never waits for the peer while there are any."""

import gc
import os
import signal
import sys
import threading
import time
from typing import NoReturn, TypeVar

from evoring.evaluate import problem, protocol
from evoring.evaluate.blame import PAUSE_S, Blame
from evoring.evaluate.channel import Channel, Taker
from evoring.evaluate.inputs import Fingerprints, Inputs
from evoring.evaluate.problem import Parent
from evoring.evaluate.protocol import (
    BREED_NS,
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
from evoring.evaluate.trial import Interrupted, Trials, note_signal
from evoring.model.candidate import Infeasible, Origin, Problem, Pruned
from evoring.model.record import Record
from evoring.model.search import ProblemSettings

T = TypeVar("T")

NICENESS = 10
RETRIES = 4  # of an evaluation that raises while its inputs keep changing
LEAK_SLACK_BYTES = 64 * 1024 * 1024
LEAK_CHECK_EVALUATIONS = 16
LEAK_CHECK_S = 1.0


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
        _, resident, mapped_files, *_ = os.pread(self._statm, 128, 0).split()  # mapped data sets are no leak
        resident_bytes = (int(resident) - int(mapped_files)) * os.sysconf("SC_PAGE_SIZE")
        self._limit_bytes = self._limit_bytes or 2 * resident_bytes + LEAK_SLACK_BYTES
        return resident_bytes > self._limit_bytes


class Worker:
    """An evaluation leaves the caches cold, which makes every line between two of them ten times as dear."""

    def __init__(self, channel: Channel, loaded: Problem, inputs: Inputs, settings: ProblemSettings) -> None:
        self._inputs = inputs
        self._passed_inputs = inputs.fingerprints()  # the peer sends `Start` once these have passed
        self._tolerance, self._sign = settings.tolerance, settings.sign
        self._channel = channel
        self._problem = loaded
        self._peer: int | None = None
        self._previous = 0
        self._blame = Blame()
        self._has_started, inputs.on_output = False, self._tell_output
        self._trials = Trials(settings, channel.words, inputs)
        self._scratch = None if settings.noisy else Scratch()  # no noisy score shows a clash
        start = self._answer_until(protocol.Start)
        self._has_started = True
        self._taker, self._spool, self._workers = Taker(channel, start), Spooler(start.stem), start.workers

    def work(self) -> None:
        """Returns when this process had better be replaced."""
        channel, taker, leak_watch = self._channel, self._taker, LeakWatch()
        has_outputs, evaluation_s = False, 0.0
        while True:
            while channel.has_request():
                self._answer(channel.read())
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
                if leak_watch.leaks(evaluation_s):
                    return
            has_outputs = priority != URGENT

    def _answer_until(self, kind: type[T]) -> T:
        while not isinstance(request := self._channel.read(), kind):
            self._answer(request)
        return request

    def _answer(self, request: protocol.Request) -> None:
        if isinstance(request, protocol.Hash):
            self._channel.tell(self._inputs.hash(request))
        elif isinstance(request, protocol.Reproduce):
            self._channel.tell(self._reproduce(*request.sample, scale=request.scale))
        elif isinstance(request, protocol.Invent):
            self._channel.tell(self._child(CHECK_JOB, request.seed, []))

    def _tell_output(self, name: str) -> None:
        """Only from user code in this thread, since any other may find the channel in use."""
        is_ours = threading.current_thread() is threading.main_thread() and not self._channel.is_fork
        if is_ours and self._channel.words[RUNNING_JOB] != NO_JOB:
            self._channel.tell(protocol.Wrote(name))

    def _breed(self, order: protocol.BreedOrder) -> None:
        """The children share one write. A crash may lose them, but their seeds give them again."""
        channel, began = self._channel, time.monotonic()
        for job, seed, names in order:
            protocol.append_frame(channel.outgoing, self._child(job, int(seed, 16), self._taker.parents(names)))
        channel.words[BREED_NS] = int(1e9 * (time.monotonic() - began) / len(order))
        channel.flush()

    def _child(self, job: int, seed: int, parents: list[Parent]) -> protocol.Child | protocol.Raised:
        self._channel.words[RUNNING_JOB], began = job, time.monotonic()
        try:
            return protocol.Child(job, *problem.breed(self._problem, seed, parents))
        except BaseException as error:  # sys.exit() in user code is just another failure
            return _raised(job, error, began)
        finally:
            if self._channel.is_fork:
                os._exit(1)
            self._channel.words[RUNNING_JOB] = NO_JOB

    def _evaluate(self, order: protocol.EvaluateOrder, may_prune: bool) -> float:
        """Gives the time that it took."""
        job, id, structure, names, peer, bar, floor = order
        channel, trials, parents = self._channel, self._trials, self._taker.parents(names)
        if peer != self._peer:  # the id may come late, or change
            self._peer, os.environ["EVORING_PEER"] = peer, str(peer)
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
                keep = keep or self._blame.may_keep_checkpoints(id, error)
                raised = _raised(job, trials.fail(error, keep), began, self._previous)
                reply = self._blame.judge(id, error, raised, ())
            trials.subject = None
            channel.words[RUNNING_JOB] = NO_JOB
            if channel.is_fork:
                os._exit(1)
            shared = self._scratch.shared() if self._scratch else ()
            if reply is None:
                self._blame.note_result()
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
                time.sleep(PAUSE_S * reply.blames_machine)
                return reply.seconds
            elif inputs != self._passed_inputs and not self._stands(inputs) and tries <= RETRIES:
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
            start = protocol.append_frame(frame := bytearray(), result)
            self._spool.append(memoryview(frame)[start:])
        self._channel.tell(protocol.Doubted(result, result.inputs, shared))
        if record := self._answer_until(protocol.Resume).record:
            self._passed_inputs = result.inputs
        return record

    def _stands(self, inputs: Fingerprints) -> bool:
        """The outcome of an evaluation that has raised. Wrong data can make a structure infeasible, or lag."""
        self._channel.tell(protocol.Doubted(None, inputs))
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
            return _raised(CHECK_JOB, error, began)
        finally:
            self._trials.subject = None
            self._channel.words[RUNNING_JOB] = NO_JOB
            os.environ.pop(protocol.CHECKING, None)


def _raised(job: int, error: BaseException, began: float, previous: int = 0) -> protocol.Raised:
    seconds = time.monotonic() - began
    if isinstance(error, Pruned):
        line, is_interrupted = problem.describe(error)[0].removeprefix("Pruned: "), isinstance(error, Interrupted)
        return protocol.Raised(job, line, "", seconds, True, previous, error.last_report or {}, is_interrupted)
    return protocol.Raised(job, *problem.describe(error), seconds, isinstance(error, Infeasible), previous)


def _leave_signals_to_the_peer() -> None:
    """Slurm and systemd signal every process of a job, which must not count as a failed evaluation.

    Unlike SIG_IGN, a handler does not pass to programs that user code starts, and forks get the default back.
    Until they have it the signals are blocked, or a fork that is terminated at once would live on.
    """
    defaults = {number: signal.signal(number, note_signal) for number in (signal.SIGTERM, signal.SIGINT)}
    thread = threading.local()

    def block() -> None:
        thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, defaults)

    def unblock() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, thread.mask)

    def restore() -> None:
        for number, default in defaults.items():
            if signal.getsignal(number) is note_signal:
                signal.signal(number, default)
        unblock()

    os.register_at_fork(before=block, after_in_parent=unblock, after_in_child=restore)


def _load_and_work(channel: Channel) -> None:
    request = channel.read()
    assert isinstance(request, protocol.Load)
    try:
        inputs = Inputs(request.settings)
        loaded = problem.load(request.settings, os.curdir)
        identity = problem.identity_of(loaded)
        fingerprints = inputs.loaded()
    except BaseException as error:
        protocol.append_frame(channel.outgoing, protocol.Raised(NO_JOB, *problem.describe(error), 0.0))
        channel.flush()
        return
    # Only now, so that loading is quick on a busy core. The group takes in any threads and children made so far.
    os.setpriority(os.PRIO_PGRP, 0, os.getpriority(os.PRIO_PROCESS, 0) + NICENESS)
    channel.tell(protocol.Loaded(identity, fingerprints, hasattr(loaded, "rescore")))
    gc.freeze()
    Worker(channel, loaded, inputs, request.settings).work()


def main() -> NoReturn:
    descriptors = [int(argument) for argument in sys.argv[1:]]
    del sys.argv[1:]  # user modules may parse arguments on import
    serve(descriptors)


def serve(descriptors: list[int]) -> NoReturn:
    """Forks of a program that called `minimize` begin here."""
    stream, doorbell, shared, _lifeline = descriptors
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    _leave_signals_to_the_peer()
    try:
        _load_and_work(Channel(stream, doorbell, shared))
    except ConnectionError:
        os._exit(1)  # the peer has gone
    os._exit(0)  # without waiting for threads that user code left running


if __name__ == "__main__":
    main()
