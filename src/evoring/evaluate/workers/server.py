"""The fork server, from which every worker starts. `spawn` is its client.

A request is a datagram with the worker's environment and descriptors. The first descriptor is its *lifeline*, a socket
on which the server later writes the exit status. The kernel kills the worker's process group as soon as the client
shuts or loses the other end. So a worker ends with its peer even while it spins in native code, or has no server left.

A new server has not loaded the problem. Its first worker does that while the other requests wait. If what it has
loaded can be shared (see `sharing`), it takes over as the server. Otherwise every worker loads the problem for itself.

A process can leave its worker's group, so the server also adopts orphans, and ends those of each worker that ends.
It knows whose they are by a *mark*: a value of RLIMIT_LOCKS, which Linux ignores and every descendant inherits.
"""

import ctypes
import fcntl
import marshal
import os
import resource
import select
import signal
import socket
import struct
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from evoring.evaluate.workers.temporary import TemporaryFolders

STATUS = struct.Struct("i")
_REQUEST_BYTES, _MOST_DESCRIPTORS = 64 * 1024, 16
_PR_SET_CHILD_SUBREAPER, _RLIMIT_LOCKS = 36, 10
_END_S = 2.0  # a process that is stuck on a dead mount does not die
_TAKES_OVER, _LOADS_ALONE = b"t", b"a"


@dataclass
class Request:
    environment: dict[str, str]
    descriptors: list[int]  # the lifeline comes first

    def close(self) -> None:
        for descriptor in self.descriptors:
            os.close(descriptor)


def fork() -> int:
    """Python and some libraries warn of lost threads, which the callers of this function have seen to."""
    with warnings.catch_warnings(action="ignore"):
        return os.fork()


class Server:
    def __init__(self, requests: socket.socket, owner: int, on_end: Callable[[int, int], None] | None = None) -> None:
        """It takes requests until the other end of the descriptor `owner` is closed.

        `on_end` gets the process id and the status of each worker that has ended, before its client does.
        """
        self._requests, self._owner, self._on_end = requests, owner, on_end
        self._is_open = self._may_share = True
        self._lifelines: dict[int, int] = {}  # by the worker's process id
        self._folders: dict[int, TemporaryFolders] = {}  # likewise
        self._statuses: dict[int, int] = {}  # of workers that have ended, until their processes have too
        self._loader: tuple[int, int] | None = None  # the worker that may take over, and the pipe that says if it does
        self._answer: int | None = None  # in that worker: the other end of the pipe

    def serve(self, first: Request | None = None) -> Request | None:
        """Returns in each new worker, with its request. In the server it returns None once all workers have ended."""
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        bell, ringer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        wakeup = signal.set_wakeup_fd(ringer, warn_on_full_buffer=False)
        # Slurm and systemd signal every process of a job, and the server must outlast that.
        numbers = signal.SIGCHLD, signal.SIGTERM, signal.SIGINT, signal.SIGPIPE
        handlers = {number: signal.signal(number, lambda *_: None) for number in numbers}
        request = first
        while not (request and self._fork(request)):
            if not (self._tend_children() or self._is_open):
                return None
            request = self._wait(bell)
        signal.set_wakeup_fd(wakeup)
        for number, handler in handlers.items():
            signal.signal(number, handler or signal.SIG_DFL)
        for descriptor in (bell, ringer, *self._lifelines.values()):
            os.close(descriptor)
        self._lifelines, self._folders, self._statuses = {}, {}, {}
        if not self.may_take_over:
            self._close()
        return request

    @property
    def may_take_over(self) -> bool:
        """If so, this worker must call `take_over` or `decline` once it has loaded the problem."""
        return self._answer is not None

    def take_over(self, own: Request) -> Request | None:
        """Like `serve`. A fork takes the place of this worker."""
        self._tell_server(_TAKES_OVER)
        self._may_share = False
        return self.serve(own)

    def decline(self) -> None:
        self._tell_server(_LOADS_ALONE)
        self._close()

    def _tell_server(self, answer: bytes) -> None:
        assert self._answer is not None
        with suppress(BrokenPipeError):
            os.write(self._answer, answer)
        os.close(self._answer)
        self._answer = None

    def _close(self) -> None:
        if self._is_open:
            self._is_open = False
            self._requests.close()
            os.close(self._owner)

    def _wait(self, bell: int) -> Request | None:
        poll = select.poll()
        poll.register(bell, select.POLLIN)
        if self._is_open:
            poll.register(self._owner, select.POLLIN)
        if self._loader or self._is_open:
            poll.register(self._loader[1] if self._loader else self._requests, select.POLLIN)
        ready = dict(poll.poll())
        if bell in ready:
            os.read(bell, 4096)
        if self._loader and self._loader[1] in ready:
            self._hear_loader(*self._loader)
        elif self._requests.fileno() in ready:
            message, descriptors, _, _ = socket.recv_fds(self._requests, _REQUEST_BYTES, _MOST_DESCRIPTORS)
            return Request(marshal.loads(message), descriptors)
        elif self._owner in ready:
            self._close()
        return None

    def _hear_loader(self, pid: int, pipe: int) -> None:
        """If it has ended without an answer, the next worker gets the same chance."""
        answer, self._loader = os.read(pipe, 1), None
        os.close(pipe)
        self._may_share = not answer
        if answer == _TAKES_OVER:
            self._close()
            if pid in self._lifelines:  # its lifeline has passed to a fork, whose status the new server will tell
                with open(os.devnull, "wb") as nowhere:
                    os.dup2(nowhere.fileno(), self._lifelines[pid])

    def _fork(self, request: Request) -> bool:
        """Whether this is the new worker. If there can be none, its client sees it killed, and asks again."""
        try:
            folders, pipe = TemporaryFolders(), os.pipe() if self._may_share else None
            pid = fork()
        except OSError:
            request.close()
            return False
        lifeline = request.descriptors[0]
        if pid == 0:
            _tie_to(lifeline)
            folders.keep_track()
            self._answer = pipe[1] if pipe else None
        else:
            self._lifelines[pid], self._folders[pid] = os.dup(lifeline), folders
            self._loader = (pid, pipe[0]) if pipe else None
            request.close()
        if pipe:
            os.close(pipe[1] if pid else pipe[0])
        return pid == 0

    def _tend_children(self) -> bool:
        """Reaps them, ends what workers have left behind, and says whether any worker is left."""
        has_reaped = False
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                has_reaped = True
                if ended[0] in self._lifelines:
                    self._statuses[ended[0]] = os.waitstatus_to_exitcode(ended[1])
        if has_reaped and self._statuses:
            owners = self._end_orphans()
            for pid in self._statuses.keys() - owners:
                lifeline, status = self._lifelines.pop(pid), self._statuses.pop(pid)
                self._folders.pop(pid).remove()
                if self._on_end:
                    self._on_end(pid, status)
                with suppress(OSError):
                    os.write(lifeline, STATUS.pack(status))
                os.close(lifeline)
        return bool(self._lifelines)

    def _end_orphans(self) -> set[int]:
        """Gives the workers that had any. Their own children are adopted when they die, and are ended in turn."""
        living, owners = self._lifelines.keys() - self._statuses.keys(), set[int]()
        for pid in _children_of(os.getpid()) - living:
            with suppress(OSError):  # it may have become another user's
                if (mark := resource.prlimit(pid, _RLIMIT_LOCKS)[0]) not in living:
                    os.kill(pid, signal.SIGKILL)
                    owners |= {mark} if mark in self._statuses else self._statuses.keys()
        return owners


def _children_of(server: int) -> set[int]:
    with open(f"/proc/{server}/task/{server}/children", "rb", buffering=0) as children:
        return set(map(int, children.read().split()))


@contextmanager
def ending_new_orphans() -> Iterator[None]:
    """In a worker: ends the processes that its programs leave behind during the block. Elsewhere none has its mark."""

    def orphans() -> Iterator[int]:
        with suppress(OSError):
            for pid in _children_of(os.getppid()) - {os.getpid()}:
                with suppress(OSError):
                    yield from [pid] * (resource.prlimit(pid, _RLIMIT_LOCKS)[0] == os.getpid())

    earlier = set(orphans())
    try:
        yield
    finally:
        deadline = time.monotonic() + _END_S
        while (left := set(orphans()) - earlier) and time.monotonic() < deadline:
            for pid in left:
                with suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.001)


def _tie_to(lifeline: int) -> None:
    """Gives a new worker its process group and its mark, and has the kernel kill that group when the client says so."""
    os.setpgid(0, 0)
    with suppress(ValueError):  # under a low hard limit, its orphans end with whichever worker ends first
        resource.setrlimit(_RLIMIT_LOCKS, (os.getpid(), resource.getrlimit(_RLIMIT_LOCKS)[1]))
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)
    poll = select.poll()
    poll.register(lifeline, select.POLLIN)
    if poll.poll(0):  # the client said so before the kernel was asked
        os.kill(os.getpid(), signal.SIGKILL)
