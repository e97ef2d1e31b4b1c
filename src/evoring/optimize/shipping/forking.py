"""Makes a copy of the calling program, as it is at the call, into the fork server of a search; see `evaluate.server`.

So evaluators see all that the program has set up, and share its memory. The server runs none of the user's code and has
one thread, so a fork made weeks later is like the first.
"""

import gc
import importlib
import mmap
import os
import signal
import socket
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from typing import NamedTuple

from threadpoolctl import ThreadpoolController

from evoring.evaluate.trials.checkpoints import remove_tree
from evoring.evaluate.workers import generators, inheritance
from evoring.evaluate.workers.child import ONE_THREAD
from evoring.evaluate.workers.inheritance import FileLocks, OpenFiles
from evoring.evaluate.workers.server import Server, fork
from evoring.evaluate.workers.spawn import FORK_SERVER
from evoring.evaluate.workers.worker_main import never_returning, serve
from evoring.model.errors import EvoringError
from evoring.optimize import task
from evoring.optimize.shipping.doubts import Doubts
from evoring.optimize.task import Task

# Against calls in other threads. A fork would keep an import's lock for ever, or both ends of a launcher's new pipes.
NO_FORK = threading.RLock()
END_S = 2.0  # for the server to end what the last evaluators have left
_OMP_PAUSE_HARD = 2

_held: list[object] = []  # objects of the caller that would act on its behalf if they were finalized


class CallersServer(NamedTuple):
    pid: int
    environment: dict[str, str]  # for a launcher whose evaluators are to be forks
    lifeline: int  # the server ends when the caller and its launcher have closed this
    is_whole: bool  # the caller had no thread or connection for it to lack
    detached: list[str]  # the names of the caller's open files to which evaluators cannot write
    files: OpenFiles

    def check(self) -> None:
        with suppress(ChildProcessError):  # the caller may reap its children itself
            if os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
                return
        raise EvoringError("the process that makes the evaluators has died, maybe for want of memory; call again")


@contextmanager
def server(given: Task, threads: int, variables: dict[str, str]) -> Iterator[CallersServer]:
    libraries = ThreadpoolController()
    for library in libraries.select(prefix="libgomp").lib_controllers:
        # GNU's OpenMP would wait in a fork for threads that it lacks. The caller starts new ones when it needs to.
        with suppress(AttributeError):
            library.dynlib.omp_pause_resource_all(_OMP_PAUSE_HARD)
    has_connections, path = bool(inheritance.connections()), str(given.scratch / "server")
    files, locks = OpenFiles(), FileLocks()

    def after_fork() -> None:
        files.reopen()
        locks.adopt()

    ours, theirs = socket.socketpair()
    with ours:
        with theirs, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as requests:
            requests.bind(path)
            if (pid := _fork()) == 0:
                with never_returning():
                    ours.close()
                    _part_from_caller(given, files, [requests.fileno(), theirs.fileno()])
                    os.environ.update(variables)
                    _limit_threads(libraries, threads)
                    serve(Server(requests, theirs.detach(), Doubts(given.scratch).hold_crash), after_fork)
                    remove_tree(given.scratch)
        try:
            has_threads = len(os.listdir("/proc/self/task")) > 1  # OpenBLAS's have ended at the fork
            is_whole = not (has_threads or has_connections)
            with _lasting_name(path) as name:
                yield CallersServer(
                    pid, {FORK_SERVER: name}, ours.fileno(), is_whole, list(files.archives.values()), files
                )
        finally:
            _end(pid, ours)


@contextmanager
def _lasting_name(path: str) -> Iterator[str]:
    """Leads to the socket even once its folder has been emptied, as systemd does to /dev/shm when the user logs out."""
    descriptor = os.open(path, os.O_PATH)
    try:
        with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            probe.connect(name := f"{os.path.realpath('/proc/self')}/fd/{descriptor}")
            if os.lstat(name).st_uid == os.geteuid():  # a process that has changed its user hides these from others
                path = name
        yield path
    finally:
        os.close(descriptor)


def _fork() -> int:
    with NO_FORK:
        return fork()


def _end(pid: int, lifeline: socket.socket) -> None:
    with suppress(OSError):
        lifeline.shutdown(socket.SHUT_RDWR)
    deadline = time.monotonic() + END_S
    with suppress(ChildProcessError):
        while os.waitpid(pid, os.WNOHANG)[0] == 0:
            if time.monotonic() > deadline:
                os.kill(pid, signal.SIGKILL)
            time.sleep(0.002)


def _part_from_caller(given: Task, files: OpenFiles, own: list[int]) -> None:
    gc.disable()  # the caller's garbage is its own to finalize
    os.setsid()  # Ctrl-C is for the caller
    signal.set_wakeup_fd(-1)
    for number in (signal.SIGCHLD, signal.SIGTERM):
        signal.signal(number, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    found = generators.find()
    children, drawn_from = mmap.mmap(-1, mmap.PAGESIZE), mmap.mmap(-1, len(found) + 1)
    task.inherited = replace(given, flush=files.flush, generators=found, children=children, drawn_from=drawn_from)
    gc.freeze()
    gc.enable()
    inheritance.cut([each for each in inheritance.connections() if each not in own])
    files.detach_archives()
    files.note_descriptors()  # the caller's other threads may have closed and opened some
    files.reopen()
    _held.extend((sys.stdout, sys.stderr))  # a notebook's would flush
    sys.stdout, sys.stderr = (
        open(number, "w", buffering=1, errors="backslashreplace", closefd=False)  # noqa: SIM115
        for number in (1, 2)
    )


@contextmanager
def limited_threads(threads: int) -> Iterator[None]:
    """In the caller."""
    with ExitStack() as undo:
        if torch := sys.modules.get("torch"):
            undo.callback(torch.set_num_threads, torch.get_num_threads())
            torch.set_num_threads(threads)
        undo.enter_context(ThreadpoolController().limit(limits=threads))
        yield


def _limit_threads(libraries: ThreadpoolController, threads: int) -> None:
    libraries.limit(limits=threads)
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(threads)
    if loky := sys.modules.get("joblib.externals.loky.reusable_executor"):  # scikit-learn's `n_jobs`
        _held.append(vars(loky).get("_executor"))
        vars(loky)["_executor"] = None
    os.environ.update(dict.fromkeys(ONE_THREAD, str(threads)))
    for module in ("evoring.optimize.calling", "numpy.random"):
        importlib.import_module(module)
