"""The fork server: a copy of the calling program as it was at the call, from which every evaluator is forked.

So evaluators see all that the program has set up, and share its memory. The server runs none of the user's code and has
one thread, so a fork made weeks later is like the first. `evaluate.spawn` is its client.
"""

import gc
import importlib
import os
import selectors
import shutil
import signal
import socket
import sys
import threading
import time
import traceback
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from typing import NamedTuple, NoReturn

import msgspec

from evoring.evaluate.child import ONE_THREAD
from evoring.evaluate.spawn import FORK_SERVER, NUMBER
from evoring.model.errors import EvoringError
from evoring.optimize import randomness, task
from evoring.optimize.doubts import Doubts
from evoring.optimize.inheritance import Inheritance
from evoring.optimize.task import Task

CRASH_HELD_S = 1.5  # for the caller to stop the ring before the crash counts as a failure
# Against calls in other threads. A fork would keep an import's lock for ever, or both ends of a launcher's new pipes.
NO_FORK = threading.RLock()
_REQUEST_BYTES, _MOST_DESCRIPTORS = 64 * 1024, 16


class Server(NamedTuple):
    pid: int
    environment: dict[str, str]  # for a launcher whose evaluators are to be forks
    lifeline: int  # the server ends when the caller and its launcher have closed this
    is_whole: bool  # the caller had no thread or connection for it to lack

    def check(self) -> None:
        with suppress(ChildProcessError):  # the caller may reap its children itself
            if os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
                return
        raise EvoringError("the process that makes the evaluators has died, maybe for want of memory; call again")


@contextmanager
def server(given: Task, threads: int) -> Iterator[Server]:
    inheritance, path = Inheritance(), str(given.scratch / "server")
    ours, theirs = socket.socketpair()
    with ours:
        with theirs, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(path)
            listener.listen(socket.SOMAXCONN)
            if (pid := _fork()) == 0:
                with _never_returning():
                    ours.close()
                    _prepare(given, inheritance, threads, [listener.fileno(), theirs.fileno()])
                    _Server(listener, theirs, inheritance, Doubts(given.scratch)).serve()
                    shutil.rmtree(given.scratch)
        try:
            has_threads = len(os.listdir("/proc/self/task")) > 1  # OpenBLAS's have ended at the fork
            yield Server(pid, {FORK_SERVER: path}, ours.fileno(), not (has_threads or inheritance.has_connections))
        finally:
            with suppress(ChildProcessError):
                if os.waitpid(pid, os.WNOHANG)[0] == 0:
                    os.kill(pid, signal.SIGKILL)
                    os.waitpid(pid, 0)


def _fork() -> int:
    """Python and some libraries warn of the deadlocks that `doubts` finds."""
    with NO_FORK, warnings.catch_warnings(action="ignore"):
        return os.fork()


@contextmanager
def _never_returning() -> Iterator[None]:
    """A fork must not go on with the caller's program, nor run its exit handlers."""
    try:
        yield
    except BaseException:
        os.write(2, traceback.format_exc().encode())
        os._exit(1)
    finally:
        os._exit(0)


def _prepare(given: Task, inheritance: Inheritance, threads: int, own: list[int]) -> None:
    gc.disable()  # the caller's garbage is its own to finalize
    os.setsid()  # Ctrl-C is for the caller
    signal.set_wakeup_fd(-1)
    for number in (signal.SIGINT, signal.SIGTERM):  # Slurm signals every process, and the ring must outlast that
        signal.signal(number, lambda *_: None)
    generators = randomness.generators()
    gc.freeze()  # and a collection would copy every page
    gc.enable()
    inheritance.part_from_caller(threads, own)
    os.environ.update(dict.fromkeys(ONE_THREAD, str(threads)))
    for module in ("evoring.evaluate.worker", "evoring.optimize.calling", "numpy.random"):
        importlib.import_module(module)
    task.inherited = replace(given, flush=inheritance.flush, generators=generators)


@dataclass
class _Fork:
    pid: int
    connection: socket.socket | None  # None once the client has hung up
    status: int | None = None
    tell_at: float | None = None


class _Server:
    def __init__(self, listener: socket.socket, lifeline: socket.socket, inheritance: Inheritance, doubts: Doubts):
        self._listener, self._lifeline, self._inheritance, self._doubts = listener, lifeline, inheritance, doubts
        self._forks: list[_Fork] = []
        self._bell, self._ringer = socket.socketpair()
        self._selector = selectors.PollSelector()
        for each in (listener, lifeline, self._bell):
            each.setblocking(True)
            self._selector.register(each, selectors.EVENT_READ)
        self._ringer.setblocking(False)
        signal.set_wakeup_fd(self._ringer.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)

    def serve(self) -> None:
        while True:
            for key, _ in self._selector.select(0.1 if any(each.tell_at for each in self._forks) else None):
                if key.fileobj is self._lifeline:
                    return
                if key.fileobj is self._bell:
                    self._bell.recv(4096)
                elif key.fileobj is self._listener:
                    with suppress(OSError):  # such as a full process table; the client tries again
                        self._start(self._listener.accept()[0])
                else:
                    self._selector.unregister(key.fileobj)
                    key.data.connection.close()
                    key.data.connection = None
            for fork in list(self._forks):
                self._tend(fork)

    def _start(self, connection: socket.socket) -> None:
        with connection:
            connection.setblocking(True)
            request, descriptors, _, _ = socket.recv_fds(connection, _REQUEST_BYTES, _MOST_DESCRIPTORS)
            try:
                if not request:
                    return
                if (pid := _fork()) == 0:
                    with _never_returning():
                        connection.close()
                        self._become_worker(msgspec.json.decode(request), *descriptors)
            finally:
                for descriptor in descriptors:
                    os.close(descriptor)
            self._forks.append(fork := _Fork(pid, None))
            os.setpgid(pid, pid)
            connection.send(NUMBER.pack(pid), socket.MSG_NOSIGNAL)
            fork.connection = connection.dup()
            self._selector.register(fork.connection, selectors.EVENT_READ, fork)

    def _become_worker(self, environment: dict[str, str], log: int, *descriptors: int) -> NoReturn:
        from evoring.evaluate.worker import serve

        os.setpgid(0, 0)
        signal.set_wakeup_fd(-1)
        for number in (signal.SIGCHLD, signal.SIGTERM):
            signal.signal(number, signal.SIG_DFL)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        for each in (self._listener, self._lifeline, self._bell, self._ringer, *(f.connection for f in self._forks)):
            if each:
                each.close()
        os.environ.update(environment)
        self._inheritance.reopen_files()
        self._callers_streams = sys.stdout, sys.stderr  # held, as a notebook's would flush when collected
        sys.stdout, sys.stderr = (
            open(os.dup2(log, number), "w", buffering=1, errors="backslashreplace", closefd=False)  # noqa: SIM115
            for number in (1, 2)
        )
        os.close(log)
        serve(list(descriptors))

    def _tend(self, fork: _Fork) -> None:
        if fork.status is None and (end := os.waitid(os.P_PID, fork.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
            fork.status = end.si_status if end.si_code == os.CLD_EXITED else -end.si_status
            is_held = fork.status not in (0, -signal.SIGKILL) and self._doubts.report("crashes", fork.pid)
            fork.tell_at = time.monotonic() + CRASH_HELD_S * is_held
        if fork.status is None:
            return
        if fork.connection is None:
            os.waitpid(fork.pid, 0)
            self._doubts.forget(fork.pid)
            self._forks.remove(fork)
        elif fork.tell_at and time.monotonic() >= fork.tell_at:
            fork.tell_at = None
            with suppress(OSError):
                fork.connection.send(NUMBER.pack(fork.status), socket.MSG_NOSIGNAL)
