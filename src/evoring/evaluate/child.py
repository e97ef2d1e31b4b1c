"""One worker process, as its parent sees it. Nothing here needs an event loop, so a peer can start it first of all."""

import contextlib
import fcntl
import mmap
import os
import select
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Mapping, Sequence

import msgspec

from evoring.evaluate import protocol
from evoring.evaluate.spawn import start_worker
from evoring.model import limits
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import ProblemSettings
from evoring.system.framing import Deframer, FrameTooLong
from evoring.system.relay import STANDARD_ERROR

LOAD_TIMEOUT_S = 600.0  # or the timeout of an evaluation, if that is longer
_READ_BYTES = 512 * 1024
ONE_THREAD = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS", "NUMEXPR_NUM_THREADS"), "1"
)


class WorkerProcess:
    """Starts loading the problem at once.

    The worker leads a process group and holds the read end of a pipe, the lifeline, which is set up so that the kernel
    sends SIGKILL to that whole group when the write end closes. Only this process holds the write end. So the worker
    and its children end with us however we die, even while they spin in native code.
    """

    def __init__(self, settings: ProblemSettings, environment: Mapping[str, str], output: int = STANDARD_ERROR) -> None:
        self.settings = settings
        self.environment = environment
        self.output = output
        self.hung_up = False
        self.loaded = protocol.Loaded({}, (), False)
        self._outgoing = bytearray()
        self._incoming = memoryview(mmap.mmap(-1, _READ_BYTES, mmap.MAP_PRIVATE))  # resident only as far as used
        self._deframer = Deframer()
        with contextlib.ExitStack() as ours, contextlib.ExitStack() as theirs:
            self.stream, their_stream = socket.socketpair()
            ours.enter_context(self.stream)
            theirs.enter_context(their_stream)
            self.doorbell, their_doorbell = socket.socketpair()
            ours.enter_context(self.doorbell)
            theirs.enter_context(their_doorbell)
            their_lifeline, _ = _pipe(theirs, ours)
            # Some builds of Python lack memfd_create. Written, since a mapped hole in a full file system is fatal.
            shared = theirs.enter_context(tempfile.TemporaryFile(dir="/dev/shm")).fileno()
            os.write(shared, bytes(protocol.SHARED_BYTES))
            self.words = protocol.shared_words(shared)
            self.trial = protocol.trial_fields(self.words)
            self.words[protocol.RUNNING_JOB] = protocol.NO_JOB
            for end in (self.stream, their_stream):
                end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _READ_BYTES)  # the kernel caps this silently
            self.stream.setblocking(False)
            self.doorbell.setblocking(False)
            descriptors = (their_stream.fileno(), their_doorbell.fileno(), shared, their_lifeline)
            threads = dict.fromkeys(ONE_THREAD, str(settings.threads))
            self._process = start_worker(descriptors, {**threads, **environment}, output)
            fcntl.fcntl(their_lifeline, fcntl.F_SETOWN, -self._process.pid)
            fcntl.fcntl(their_lifeline, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(their_lifeline, fcntl.F_SETFL, os.O_ASYNC)
            self._resources = ours.pop_all()
        try:
            self.send(protocol.Load(settings))
        except OverflowError:  # Python reads more from TOML than the format allows
            self.close()
            raise cannot_load(
                settings, "an integer in its options does not fit 64 bits; write it as a string"
            ) from None

    @property
    def pid(self) -> int:
        return self._process.pid

    @property
    def running_job(self) -> int:
        return self.words[protocol.RUNNING_JOB]

    @property
    def load_timeout_s(self) -> float:
        return max(LOAD_TIMEOUT_S, self.settings.timeout_s)

    def send(self, request: protocol.Request) -> bool:
        """Like `flush`, says whether everything has been written."""
        protocol.append_frame(self._outgoing, request)
        self.words[protocol.FRAMES_SENT] += 1
        return self.flush()

    def flush(self) -> bool:
        try:
            if self._outgoing:
                del self._outgoing[: self.stream.send(self._outgoing, socket.MSG_NOSIGNAL)]
        except BlockingIOError:
            pass
        except ConnectionError:
            self._outgoing.clear()
        return not self._outgoing

    def answer_doorbell(self) -> None:
        try:
            self.hung_up |= not self.doorbell.recv(4096)
        except BlockingIOError:
            pass
        except ConnectionError:
            self.hung_up = True

    def lend(self, descriptors: Sequence[int]) -> None:
        with contextlib.suppress(ConnectionError):
            socket.send_fds(self.doorbell, [b"!"], descriptors)

    def replies(self) -> list[protocol.Reply]:
        """All that has arrived. Never blocks."""
        replies: list[protocol.Reply] = []
        try:
            size = _READ_BYTES
            while size == _READ_BYTES:
                size = self.stream.recv_into(self._incoming)
                replies += map(protocol.decode_reply, self._deframer.feed(self._incoming[:size], limits.MESSAGE_BYTES))
            self.hung_up |= size == 0
        except BlockingIOError:
            pass
        except (ConnectionError, FrameTooLong, msgspec.DecodeError, UnicodeDecodeError):
            self.hung_up = True
        return replies

    def has_ended(self) -> bool:
        """A fork of the worker may keep its descriptors open. This does not reap, so the group's id stays ours."""
        return self.hung_up or self._process.has_ended()

    def kill(self) -> None:
        if self._process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)

    def reap(self) -> str | None:
        """After `kill`: how the process ended, or None if it has not yet."""
        code = self._process.poll()
        if code is None:
            return None
        return f"was killed by signal {-code} ({signal.strsignal(-code)})" if code < 0 else f"exited with status {code}"

    def close(self, wait_s: float = 2.0) -> None:
        self.kill()
        self._resources.close()
        with contextlib.suppress(subprocess.TimeoutExpired):  # a process stuck on a dead mount does not die
            self._process.wait(timeout=wait_s)

    def wait_until_loaded(self) -> dict[str, str]:
        """Block until the problem is loaded, and give its identity."""
        deadline = time.monotonic() + self.load_timeout_s
        poll = select.poll()
        poll.register(self.stream)
        reason = f"it took more than {self.load_timeout_s:g} s"
        while time.monotonic() < deadline:
            poll.modify(self.stream, select.POLLIN if self.flush() else select.POLLIN | select.POLLOUT)
            poll.poll(protocol.BATCH_S * 1000)
            ended = self.has_ended()
            for reply in self.replies():
                if isinstance(reply, protocol.Loaded):
                    self._await_doorbell()
                    self.loaded = reply
                    return reply.identity
                assert isinstance(reply, protocol.Raised)
                raise cannot_load(self.settings, reply.error)
            if ended:
                self.close()
                reason = f"its process {self.reap()}"
                if self._process.returncode in (-signal.SIGKILL, -signal.SIGTERM):  # no fault of the problem's
                    raise Unsure(str(cannot_load(self.settings, reason)))
                break
        raise cannot_load(self.settings, reason)

    def _await_doorbell(self) -> None:
        """The worker rings once it has loaded. Left unanswered, that would cut its first batch short."""
        poll = select.poll()
        poll.register(self.doorbell, select.POLLIN)
        poll.poll(LOAD_TIMEOUT_S * 1000)
        self.answer_doorbell()


def cannot_load(settings: ProblemSettings, reason: str) -> InvalidInput:
    return InvalidInput(f"cannot load the problem {settings.factory}: {reason}")


def _pipe(reader: contextlib.ExitStack, writer: contextlib.ExitStack) -> tuple[int, int]:
    read_end, write_end = os.pipe()
    reader.callback(os.close, read_end)
    writer.callback(os.close, write_end)
    return read_end, write_end
