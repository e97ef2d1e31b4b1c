"""A worker's life up to its job loop: it is forked, takes its surroundings, and loads the problem or inherits it."""

import gc
import os
import signal
import socket
import sys
import tempfile
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NoReturn

import msgspec

from evoring.evaluate import batches, problem, protocol
from evoring.evaluate.project.contents import family
from evoring.evaluate.trial import note_signal
from evoring.evaluate.trials.provenance import repeating
from evoring.evaluate.watch.inputs import Inputs
from evoring.evaluate.watch.working_folder import Kind
from evoring.evaluate.workers import nursery, sharing
from evoring.evaluate.workers.batch_worker import BatchWorker
from evoring.evaluate.workers.channel import Channel, read_settings
from evoring.evaluate.workers.leaks import resident_bytes
from evoring.evaluate.workers.server import Request, Server
from evoring.evaluate.workers.worker import Worker
from evoring.evaluate.workers.writers import Writers, appending_to_logs
from evoring.model.candidate import Problem
from evoring.model.errors import InvalidInput
from evoring.model.generations import Distribution
from evoring.model.search import ProblemSettings

NICENESS = 10
_ANEW = "anew"  # the first argument of a worker that loads the problem once more


def main() -> None:
    arguments, sys.argv[1:] = sys.argv[1:], []  # user modules may parse arguments on import
    with never_returning():
        if arguments[0] == _ANEW:
            _go_on_anew(*map(int, arguments[1:]))
        elif server := nursery.serve(socket.socket(fileno=int(arguments[0]))):
            serve(server)


def serve(server: Server, after_fork: Callable[[], None] = lambda: None) -> None:
    """Returns in the server, once it has ended."""
    _leave_signals_to_the_peer()
    sharing.make_common_memory()
    gc.freeze()  # a collection in a fork would copy every page
    if request := server.serve():
        with never_returning():
            _enter(request, {})
            after_fork()
            _load_and_work(server, request, read_settings(request.descriptors[2]))


@contextmanager
def never_returning() -> Iterator[None]:
    """A fork must not go on with its parent's program, run exit handlers, or wait for threads that user code left."""
    try:
        yield
    except BaseException as error:
        if not isinstance(error, ConnectionError):  # which means that the peer has gone
            os.write(2, traceback.format_exc().encode())
        os._exit(1)
    finally:
        os._exit(0)


def _enter(request: Request, inherited: dict[str, str]) -> None:
    """The problem may have changed the `inherited` variables while it loaded, and those changes stay."""
    os.environ.update(request.environment.items() - inherited.items())
    for descriptor in request.descriptors:
        os.set_inheritable(descriptor, False)
    for number in (1, 2):
        os.dup2(request.descriptors[1], number)


def _load(settings: ProblemSettings, request: Request) -> tuple[Problem, Inputs, Writers]:
    """It does not return from a load that does not count, unless that fails for good."""

    def show_life() -> None:
        shared.reports += 1

    environment, shared = dict(os.environ), protocol.trial_fields(protocol.shared_words(request.descriptors[4]))
    started_in = os.open("/proc/self/cwd", os.O_PATH)
    inputs, writers = Inputs(settings), Writers()
    if inputs.project:
        inputs.project.waiting = lambda: repeating(show_life)
    inputs.enter(Kind.LOAD)
    has_failed = True
    try:
        with appending_to_logs():
            loaded, has_failed = problem.load(settings, os.curdir), False
    finally:
        writers.flush()
        if (verdict := inputs.leave(has_failed)) and verdict.error:
            raise InvalidInput(verdict.error)
        if verdict:
            os.chdir(started_in)  # PYTHONPATH may lead from there
            _begin_anew(settings, request, environment)
    os.close(started_in)
    return loaded, inputs, writers


def _begin_anew(settings: ProblemSettings, request: Request, environment: dict[str, str]) -> NoReturn:
    """A new interpreter takes the place of this process, so that nothing of its load stays."""
    for program in list(family(os.getpid()))[1:]:
        with suppress(OSError):
            os.kill(program, signal.SIGKILL)
    with tempfile.TemporaryFile(dir="/dev/shm") as file:
        file.write(msgspec.msgpack.encode(settings))
        file.seek(0)
        for descriptor in (descriptors := (file.fileno(), *request.descriptors)):
            os.set_inheritable(descriptor, True)
        signal.pthread_sigmask(signal.SIG_BLOCK, nursery.STOPS)
        command = [
            sys.executable,
            "-P",
            "-u",
            "-m",
            "evoring.evaluate.workers.worker_main",
            _ANEW,
            *map(str, descriptors),
        ]
        os.execve(sys.executable, command, environment)


def _go_on_anew(settings_file: int, *descriptors: int) -> None:
    _leave_signals_to_the_peer()
    with open(settings_file, "rb") as file:
        settings = msgspec.msgpack.decode(file.read(), type=ProblemSettings)
    _enter(request := Request({}, list(descriptors)), {})
    _load_and_work(None, request, settings)


def _load_and_work(server: Server | None, request: Request, settings: ProblemSettings) -> None:
    shared_bytes = resident_bytes(Path("/proc/self/statm").read_bytes())
    if server and server.may_take_over and not settings.is_pitch:
        server.decline()  # at once, so that the workers load side by side
    try:
        loaded, inputs, writers = _load(settings, request)
        identity = problem.identity_of(loaded)
        fingerprints = inputs.loaded()
    except BaseException as error:
        Channel(*request.descriptors[2:]).tell(protocol.Raised(protocol.NO_JOB, *problem.describe(error), 0.0))
        return
    if server and server.may_take_over and sharing.can_be_shared(settings):
        shared_bytes = resident_bytes(Path("/proc/self/statm").read_bytes())
        gc.freeze()
        if (forked := server.take_over(request)) is None:
            return
        if forked is not request:
            _enter(forked, request.environment)
            read_settings(forked.descriptors[2])  # they are the same for all workers of a server
        request = forked
    elif server and server.may_take_over:
        server.decline()
    # Only now, so that loading is quick on a busy core. The group takes in any threads and children made so far.
    os.setpriority(os.PRIO_PGRP, 0, os.getpriority(os.PRIO_PROCESS, 0) + NICENESS)
    channel = Channel(*request.descriptors[2:])
    rescores, origin = hasattr(loaded, "rescore"), (inputs.snapshot, inputs.code)
    samples = isinstance(getattr(loaded, "distribution", None), Distribution)
    batch = batches.size_for(loaded, settings.batch)
    channel.tell(protocol.Loaded(identity, fingerprints, rescores, os.getpid(), shared_bytes, *origin, samples, batch))
    gc.freeze()
    (BatchWorker if batch else Worker)(channel, loaded, inputs, writers, settings).work()


def _leave_signals_to_the_peer() -> None:
    """Slurm and systemd signal every process of a job, which must not count as a failed evaluation.

    Unlike SIG_IGN, a handler does not pass to programs that user code starts, and forks get the default back.
    Until they have it the signals are blocked, or a fork that is terminated at once would live on.
    """
    defaults = {number: signal.signal(number, note_signal) for number in nursery.STOPS}
    signal.pthread_sigmask(signal.SIG_UNBLOCK, nursery.STOPS)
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


if __name__ == "__main__":
    main()
