"""The client of the fork server; see `server`."""

import array
import marshal
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress

FORK_SERVER = "EVORING_FORK_SERVER"  # the path of the socket of a server that is a fork of the caller of `minimize`
_QUEUE_BYTES = 1024 * 1024  # for the requests that wait while the problem loads; the kernel caps this silently


class ForkServer:
    """Starts a server, as a new interpreter, whenever a worker is wanted and there is none."""

    def __init__(self) -> None:
        self.starts = 0
        self._requests: socket.socket | None = None
        self._held = ExitStack()

    def start_worker(self, environment: Mapping[str, str], lifeline: int, output: int, others: Sequence[int]) -> None:
        """Does not wait for the worker. `environment` adds to ours, and all that it prints goes to `output`."""
        message = [marshal.dumps(dict(environment))]
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [lifeline, output, *others]))]
        if self._requests:
            with suppress(ConnectionError):  # the server has died
                self._requests.sendmsg(message, rights)
                return
        self.close()
        self._requests = self._connect(environment, output)
        self._requests.sendmsg(message, rights)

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
            descriptors = their_requests.fileno(), owner.fileno()
            server = subprocess.Popen(
                [sys.executable, "-P", "-u", "-m", "evoring.evaluate.worker_main", *map(str, descriptors)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                pass_fds=descriptors,
                process_group=0,
                env={**os.environ, **environment},
            )
        threading.Thread(target=server.wait, name="fork server", daemon=True).start()
        return requests


def socket_pair(
    ours: ExitStack, theirs: ExitStack, kind: socket.SocketKind = socket.SOCK_STREAM
) -> tuple[socket.socket, socket.socket]:
    one, other = socket.socketpair(socket.AF_UNIX, kind)
    return ours.enter_context(one), theirs.enter_context(other)
