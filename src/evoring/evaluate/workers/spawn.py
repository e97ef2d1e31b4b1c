"""The clients of the fork server and of its nursery; see `server` and `nursery`."""

import array
import marshal
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress

FORK_SERVER = "EVORING_FORK_SERVER"  # the path of the socket of a server that is a fork of the caller of `minimize`
_QUEUE_BYTES = 1024 * 1024  # for the requests that wait while the problem loads; the kernel caps this silently


class Nursery:
    """Starts a new interpreter whenever a server is wanted and there is none. It ends with its last server."""

    def __init__(self) -> None:
        self._requests: socket.socket | None = None
        self._servers = 0

    @contextmanager
    def server(self, descriptors: Sequence[int], environment: Mapping[str, str], output: int) -> Iterator[None]:
        """Does not wait for the server. `environment` and `output` count only for a new interpreter."""
        self._servers += 1
        try:
            if not _send(self._requests, b"s", descriptors):
                self._start(environment, output)
                _send(self._requests, b"s", descriptors)
            yield
        finally:
            self._servers -= 1
            if not self._servers:
                self._close()

    def _start(self, environment: Mapping[str, str], output: int) -> None:
        self._close()
        self._requests, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with theirs:
            process = subprocess.Popen(
                [sys.executable, "-P", "-u", "-m", "evoring.evaluate.workers.worker_main", str(theirs.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                pass_fds=[theirs.fileno()],
                process_group=0,
                env={**os.environ, **environment},
            )
        threading.Thread(target=process.wait, name="nursery", daemon=True).start()

    def _close(self) -> None:
        if self._requests:
            self._requests.close()
            self._requests = None


class ForkServer:
    """Starts a server whenever a worker is wanted and there is none."""

    def __init__(self, nursery: Nursery | None = None) -> None:
        self.starts = 0
        self._nursery = nursery or Nursery()
        self._requests: socket.socket | None = None
        self._held = ExitStack()

    def start_worker(self, environment: Mapping[str, str], lifeline: int, output: int, others: Sequence[int]) -> None:
        """Does not wait for the worker. `environment` adds to ours, and all that it prints goes to `output`."""
        request = marshal.dumps(dict(environment)), [lifeline, output, *others]
        if not _send(self._requests, *request):
            self.close()
            self._requests = self._connect(environment, output)
            _send(self._requests, *request)

    def close(self) -> None:
        """The server ends after its last worker. A later worker comes from a new one, which loads the problem anew."""
        self._requests = None
        self._held.close()

    def _connect(self, environment: Mapping[str, str], output: int) -> socket.socket:
        self.starts += 1
        if path := os.environ.get(FORK_SERVER):
            requests = self._held.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            requests.connect(path)
            return requests
        with ExitStack() as theirs:
            requests, their_requests = socket_pair(self._held, theirs, socket.SOCK_DGRAM)
            _, owner = socket_pair(self._held, theirs)
            requests.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _QUEUE_BYTES)
            self._held.enter_context(
                self._nursery.server([their_requests.fileno(), owner.fileno()], environment, output)
            )
        return requests


def _send(link: socket.socket | None, message: bytes, descriptors: Sequence[int]) -> bool:
    """Gives False if there is nobody at the other end."""
    if link:
        with suppress(ConnectionError):
            link.sendmsg([message], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", descriptors))])
            return True
    return False


def socket_pair(
    ours: ExitStack, theirs: ExitStack, kind: socket.SocketKind = socket.SOCK_STREAM
) -> tuple[socket.socket, socket.socket]:
    one, other = socket.socketpair(socket.AF_UNIX, kind)
    return ours.enter_context(one), theirs.enter_context(other)
