"""Starts a worker, as the leader of a new process group: a new interpreter, or a fork of the program that called
`minimize`, if the environment names that program's fork server.

A connection to the server stands for one fork. It carries the descriptors and the environment one way; and the fork's
id and, later, its exit status the other. The server reaps only when it closes, so the group's id stays ours till then.
"""

import os
import select
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack

import msgspec

FORK_SERVER = "EVORING_FORK_SERVER"  # the path of its socket
NUMBER = struct.Struct("i")


class Interpreter(subprocess.Popen[bytes]):
    def __init__(self, descriptors: Sequence[int], environment: Mapping[str, str], output: int) -> None:
        super().__init__(
            [sys.executable, "-P", "-u", "-m", "evoring.evaluate.worker", *map(str, descriptors)],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            pass_fds=descriptors,
            process_group=0,
            env={**os.environ, **environment},
        )

    def has_ended(self) -> bool:
        """This does not reap, so the group's id stays ours."""
        return os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


class Fork:
    """As much of `Interpreter` as is used."""

    def __init__(self, server: str, descriptors: Sequence[int], environment: Mapping[str, str], output: int) -> None:
        self.returncode: int | None = None
        with ExitStack() as attempt:
            self._connection = attempt.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            self._connection.connect(server)
            socket.send_fds(self._connection, [msgspec.json.encode(environment)], [output, *descriptors])
            if not (answer := self._connection.recv(NUMBER.size)):
                raise ConnectionResetError(0, "the calling program could not be forked")
            self.pid: int = NUMBER.unpack(answer)[0]
            attempt.pop_all()
        self._ending = select.poll()
        self._ending.register(self._connection, select.POLLIN)

    def has_ended(self) -> bool:
        return bool(self._ending.poll(0))

    def poll(self) -> int | None:
        return self.wait(0)

    def wait(self, timeout: float) -> int | None:
        if self.returncode is None and self._ending.poll(timeout * 1000):
            with self._connection:
                answer = self._connection.recv(NUMBER.size)
            self.returncode = NUMBER.unpack(answer)[0] if answer else -signal.SIGKILL
        return self.returncode


def start_worker(descriptors: Sequence[int], environment: Mapping[str, str], output: int) -> Interpreter | Fork:
    """`environment` adds to the one that the worker inherits. All that it prints goes to `output`."""
    if server := os.environ.get(FORK_SERVER):
        return Fork(server, descriptors, environment, output)
    return Interpreter(descriptors, environment, output)
