"""One worker process, as its parent sees it. Nothing here needs an event loop, so a peer can start it first of all."""

import contextlib
import itertools
import mmap
import os
import select
import signal
import socket
import tempfile
import textwrap
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import msgspec

from evoring.evaluate import protocol
from evoring.evaluate.workers.devices import VARIABLES
from evoring.evaluate.workers.rows import RowReader
from evoring.evaluate.workers.server import STATUS
from evoring.evaluate.workers.spawn import ForkServer, socket_pair
from evoring.model import limits
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import ProblemSettings
from evoring.system.framing import LENGTH, Deframer, FrameTooLong
from evoring.system.relay import STANDARD_ERROR, Relay
from evoring.system.taps import LAST_OUTPUT

LOAD_TIMEOUT_S = 600.0  # or the timeout of an evaluation, if that is longer
CLOSE_S = 2.0
_READ_BYTES = 512 * 1024
ONE_THREAD = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS", "NUMEXPR_NUM_THREADS"), "1"
)


class WorkerProcess:
    """It is asked for at once, and has loaded the problem a while later. Without a `server` it gets its own."""

    def __init__(
        self,
        settings: ProblemSettings,
        environment: Mapping[str, str],
        output: Relay | None = None,
        server: ForkServer | None = None,
    ) -> None:
        self.server = server or ForkServer()
        self.settings = settings
        self.environment = environment
        self.output = output
        self.hung_up = False
        self.loaded = protocol.Loaded({}, (), False)
        self.progress = protocol.progress_in()
        self._rows: RowReader | None = None
        self._flushes = 0
        self._outgoing = bytearray()
        self._incoming = memoryview(mmap.mmap(-1, _READ_BYTES, mmap.MAP_PRIVATE))  # resident only as far as used
        self._deframer = Deframer()
        self._status: int | None = None
        try:
            encoded = msgspec.msgpack.encode(settings)
        except OverflowError:  # Python reads more from TOML than the format allows
            reason = "an integer in its options does not fit 64 bits; write it as a string"
            raise cannot_load(settings, reason) from None
        with contextlib.ExitStack() as ours, contextlib.ExitStack() as theirs:
            self.stream, their_stream = socket_pair(ours, theirs)
            self.doorbell, their_doorbell = socket_pair(ours, theirs)
            self.lifeline, their_lifeline = socket_pair(ours, theirs)  # readable once the worker has ended
            # Some builds of Python lack memfd_create. Allocated, as a mapped hole in a full file system is fatal.
            shared = theirs.enter_context(tempfile.TemporaryFile(dir="/dev/shm", buffering=0)).fileno()
            os.posix_fallocate(shared, 0, protocol.SHARED_BYTES)
            self.words = protocol.shared_words(shared)
            self.trial = protocol.trial_fields(self.words)
            self.words[protocol.RUNNING_JOB] = protocol.NO_JOB
            for end in (self.stream, their_stream):
                end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _READ_BYTES)  # the kernel caps this silently
            for end in (self.stream, self.doorbell, self.lifeline):
                end.setblocking(False)
            descriptors = their_stream.fileno(), their_doorbell.fileno(), shared
            threads = dict.fromkeys(ONE_THREAD, str(settings.threads))
            self._tap = output.tap(protocol.printing_in(self.words)) if output else None
            inlet = theirs.enter_context(open(self._tap.inlet, "wb")).fileno() if self._tap else STANDARD_ERROR
            self.server.start_worker({**threads, **environment}, their_lifeline.fileno(), inlet, descriptors)
            self._resources = ours.pop_all()
        self._server_starts = self.server.starts
        self._outgoing += LENGTH.pack(len(encoded)) + encoded
        self.flush()

    def with_last_output(self, error: str, traceback: str, id: bytes | None = None) -> str:
        """The traceback of a failure, behind what its job has printed last."""
        printed = self.output.last_output(self._tap, id).strip() if self.output and self._tap else ""
        is_new = printed and not traceback.startswith(LAST_OUTPUT)
        return f"{LAST_OUTPUT}\n{textwrap.indent(printed, '> ')}\n{traceback or error}" if is_new else traceback

    def distrust_server(self) -> None:
        """What it has loaded may be out of date. Later workers come from a new one, unless they do so already."""
        if self.server.starts == self._server_starts:
            self.server.close()

    @property
    def pid(self) -> int:
        """Known once the problem is loaded."""
        return self.loaded.pid

    @property
    def running_job(self) -> int:
        return self.words[protocol.RUNNING_JOB]

    @property
    def load_timeout_s(self) -> float:
        return max(LOAD_TIMEOUT_S, self.settings.timeout_s)

    def send(self, *requests: protocol.Request) -> bool:
        """Like `flush`, says whether everything has been written."""
        for request in requests:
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

    def share(self, block: memoryview | None) -> None:
        """For the worker's progress and its rows. None: the arena is about to be closed."""
        if block:
            block[: len(protocol.NO_PROGRESS)] = protocol.NO_PROGRESS
        self.progress, self._rows = protocol.progress_in(block), RowReader(block) if block else None

    @property
    def has_frames(self) -> bool:
        return self.words[protocol.FLUSHES] != self._flushes

    def rows(self, up_to: int) -> list[protocol.Scored]:
        """Unless `has_frames`, which must be asked after that position was read."""
        try:
            return self._rows.read(up_to) if self._rows else []
        except (msgspec.DecodeError, UnicodeDecodeError):
            self.hung_up = True
            return []

    def replies(self) -> list[protocol.Reply | list[protocol.Scored]]:
        """All that has arrived, in the order in which it was sent. Never blocks."""
        replies: list[protocol.Reply | list[protocol.Scored]] = []
        written, self._flushes = self.progress[protocol.ROWS_WRITTEN], self.words[protocol.FLUSHES]
        try:
            for reply in itertools.chain(self._frames(), [protocol.RowsUpTo(written)]):
                if not isinstance(reply, protocol.RowsUpTo):
                    replies.append(reply)
                elif self._rows and (rows := self._rows.read(reply.position)):
                    replies.append(rows)
        except (FrameTooLong, msgspec.DecodeError, UnicodeDecodeError):
            self.hung_up = True
        return replies

    def _frames(self) -> Iterator[protocol.Reply]:
        try:
            size = _READ_BYTES
            while size == _READ_BYTES:
                size = self.stream.recv_into(self._incoming)
                yield from map(protocol.decode_reply, self._deframer.feed(self._incoming[:size], limits.MESSAGE_BYTES))
            self.hung_up |= size == 0
        except BlockingIOError:
            pass
        except ConnectionError:
            self.hung_up = True

    def cut_order(self) -> tuple[int, int]:
        """Gives an order's number, and a job behind which the worker will begin none of it; see `Taker.may_begin`."""
        order = self.progress[protocol.CUT] = self.words[protocol.ORDER]
        with threading.Lock():
            pass  # a fence
        begun = self.progress[protocol.BEGUN]
        return order if order == self.words[protocol.ORDER] else 0, begun

    @property
    def waits_in_the_kernel(self) -> bool:
        """As opposed to running, waiting for a core, or being stopped."""
        return self._state() in (b"D", b"S")

    @property
    def is_stopped(self) -> bool:
        return self._state() == b"T"

    def _state(self) -> bytes:
        with contextlib.suppress(OSError), open(f"/proc/{self.pid}/stat", "rb") as stat:
            return stat.read().rpartition(b")")[2].split()[0]
        return b""

    def has_ended(self) -> bool:
        """A fork of the worker may keep its descriptors open, so they do not always tell."""
        return self.hung_up or self.reap() is not None

    def kill(self) -> None:
        with contextlib.suppress(OSError):
            self.lifeline.shutdown(socket.SHUT_WR)

    def reap(self) -> str | None:
        """How the worker ended, or None until it and all its processes have."""
        if self._status is None:
            try:
                told = self.lifeline.recv(STATUS.size)
            except (BlockingIOError, TimeoutError):
                return None
            except OSError:
                told = b""
            self._status = STATUS.unpack(told)[0] if told else -signal.SIGKILL  # without a word if its server died
        return ending_of(self._status)

    def release(self) -> None:
        """Ends the worker, and leaves its server for the next."""
        self.kill()
        self._resources.close()

    def close(self) -> None:
        self.server.close()
        self.kill()
        with contextlib.suppress(OSError):
            self.lifeline.settimeout(CLOSE_S)  # a process that is stuck on a dead mount does not die
            self.reap()
        self.release()

    def wait_until_loaded(self) -> dict[str, str]:
        """Block until the problem is loaded, and give its identity."""
        deadline, reports = time.monotonic() + self.load_timeout_s, 0
        poll = select.poll()
        poll.register(self.stream)
        reason = f"it took more than {self.load_timeout_s:g} s"
        while time.monotonic() < deadline:
            poll.modify(self.stream, select.POLLIN if self.flush() else select.POLLIN | select.POLLOUT)
            poll.poll(protocol.BATCH_S * 1000)
            if reports != (reports := self.trial.reports):  # it waits for its turn
                deadline = time.monotonic() + self.load_timeout_s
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
                if self._status in (-signal.SIGKILL, -signal.SIGTERM):  # no fault of the problem's
                    raise Unsure(str(cannot_load(self.settings, reason)))
                break
        raise cannot_load(self.settings, reason)

    def _await_doorbell(self) -> None:
        """The worker rings once it has loaded. Left unanswered, that would cut its first batch short."""
        poll = select.poll()
        poll.register(self.doorbell, select.POLLIN)
        poll.poll(LOAD_TIMEOUT_S * 1000)
        self.answer_doorbell()


def start_workers(
    settings: ProblemSettings,
    environments: Sequence[Mapping[str, str]],
    held: contextlib.ExitStack,
    output: Relay | None = None,
) -> list[WorkerProcess]:
    """Workers share a server if they have the same GPUs, since a library may note those when it is imported."""
    servers: defaultdict[tuple[str | None, ...], ForkServer] = defaultdict(ForkServer)
    workers: list[WorkerProcess] = []
    held.callback(close_all, workers)
    for environment in environments:
        server = servers[tuple(map(environment.get, VARIABLES))]
        workers.append(WorkerProcess(settings, environment, output, server))
    return workers


def close_all(workers: Sequence[WorkerProcess]) -> None:
    for worker in workers:  # first, so that they end side by side
        worker.kill()
    for worker in workers:
        worker.close()


def ending_of(code: int) -> str:
    return f"was killed by signal {-code} ({signal.strsignal(-code)})" if code < 0 else f"exited with status {code}"


def cannot_load(settings: ProblemSettings, reason: str) -> InvalidInput:
    return InvalidInput(f"cannot load the problem {settings.factory}: {reason}")
