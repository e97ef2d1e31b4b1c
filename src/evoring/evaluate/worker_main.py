"""A worker's life up to its job loop: it is forked, takes its surroundings, and loads the problem or inherits it."""

import gc
import os
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from evoring.evaluate import nursery, problem, protocol
from evoring.evaluate.channel import Channel, read_settings
from evoring.evaluate.inputs import Inputs
from evoring.evaluate.leaks import resident_bytes
from evoring.evaluate.server import Request, Server
from evoring.evaluate.sharing import Sharing
from evoring.evaluate.trial import note_signal
from evoring.evaluate.worker import Worker

NICENESS = 10


def main() -> None:
    requests = socket.socket(fileno=int(sys.argv.pop()))  # user modules may parse arguments on import
    with never_returning():
        if server := nursery.serve(requests):
            serve(server)


def serve(server: Server, after_fork: Callable[[], None] = lambda: None) -> None:
    """Returns in the server, once it has ended."""
    _leave_signals_to_the_peer()
    gc.freeze()  # a collection in a fork would copy every page
    if request := server.serve():
        with never_returning():
            _enter(request, {})
            after_fork()
            _load_and_work(server, request)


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


def _load_and_work(server: Server, request: Request) -> None:
    settings = read_settings(request.descriptors[2])
    shared_bytes = resident_bytes(Path("/proc/self/statm").read_bytes())
    try:
        inputs = Inputs(settings)
        sharing = Sharing(settings.noisy) if server.may_take_over else None
        with sharing.watching() if sharing else nullcontext():
            loaded = problem.load(settings, os.curdir)
        identity = problem.identity_of(loaded)
        fingerprints = inputs.loaded()
    except BaseException as error:
        Channel(*request.descriptors[2:]).tell(protocol.Raised(protocol.NO_JOB, *problem.describe(error), 0.0))
        return
    if sharing and sharing.prepare():
        shared_bytes = resident_bytes(Path("/proc/self/statm").read_bytes())
        gc.freeze()
        if (forked := server.take_over(request)) is None:
            return
        if forked is not request:
            _enter(forked, request.environment)
            read_settings(forked.descriptors[2])  # they are the same for all workers of a server
        request = forked
        sharing.after_fork()
    elif sharing:
        server.decline()
    # Only now, so that loading is quick on a busy core. The group takes in any threads and children made so far.
    os.setpriority(os.PRIO_PGRP, 0, os.getpriority(os.PRIO_PROCESS, 0) + NICENESS)
    channel = Channel(*request.descriptors[2:])
    rescores, origin = hasattr(loaded, "rescore"), (inputs.snapshot, inputs.code)
    channel.tell(protocol.Loaded(identity, fingerprints, rescores, os.getpid(), shared_bytes, *origin))
    gc.freeze()
    Worker(channel, loaded, inputs, settings).work()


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
