"""The Breeders port. One process takes the calls, from the first on. It is replaced when it ends, or has a call that
cannot be ended, or the project is updated. Answers come through its stream, or else from the spool.
"""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Collection, Mapping
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from evoring.evaluate.breeders import spool
from evoring.evaluate.workers.child import ONE_THREAD, ending_of
from evoring.model.search import ProblemSettings
from evoring.peer.orders import Answer, Call, Failed
from evoring.system import taps
from evoring.system.background import spawn
from evoring.system.framing import LENGTH
from evoring.system.relay import Relay

LOOK_S = 0.25
REAP_S = 0.02


class BreederPool:
    def __init__(self, settings: ProblemSettings, environment: Mapping[str, str], folder: Path, output: Relay) -> None:
        self.earlier = 0
        self._settings, self._folder, self._output = settings, folder.absolute(), output
        self._environment = {**dict.fromkeys(ONE_THREAD, str(settings.threads)), **environment}
        self._queue: asyncio.Queue[Call | None] | None = None  # of the process that takes calls; None ends its stream
        self._open: dict[int, Call] = {}
        self._given: set[int] = set()  # and not yet forgotten
        self._answers: list[Answer] = []
        self._has_news = asyncio.Event()
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def is_busy(self) -> bool:
        return bool(self._open or self.earlier)

    def submit(self, call: Call) -> None:
        if self._queue is None:
            self._queue = asyncio.Queue()
            self._tasks.add(task := spawn(self._use_a_process(self._queue)))
            task.add_done_callback(self._tasks.remove)
        self._open[call.job] = call
        self._queue.put_nowait(call)

    async def salvage(self) -> list[Answer]:
        self._given = {each.job for each in self._answers}
        await self._look()
        return self._take()

    async def answers(self) -> list[Answer]:
        before = self.earlier
        while not self._answers and self.earlier == before:
            self._has_news.clear()
            try:
                await asyncio.wait_for(self._has_news.wait(), LOOK_S if self.earlier else None)
            except TimeoutError:
                await self._look()
        return self._take()

    async def forget(self, jobs: Collection[int]) -> bool:
        if are_gone := await asyncio.to_thread(spool.forget, self._folder, jobs):
            self._given.difference_update(jobs)
        return are_gone

    def reload(self, changes: Mapping[str, str]) -> None:
        self._environment |= changes
        self._retire(self._queue)

    def close(self) -> None:
        """The calls that are running go on, and leave their answers for the next process."""
        for task in self._tasks:
            task.cancel()

    def _take(self) -> list[Answer]:
        answers, self._answers = self._answers, []
        return answers

    async def _look(self) -> None:
        def is_known(job: int) -> bool:
            return job in self._open or job in self._given

        found, self.earlier = await asyncio.to_thread(spool.read, self._folder, is_known)
        for answer in found:
            self._give(answer)

    def _give(self, answer: Answer) -> None:
        if answer.job not in self._given:
            self._given.add(answer.job)
            self._answers.append(answer)
            self._has_news.set()
        self._open.pop(answer.job, None)

    def _retire(self, queue: asyncio.Queue[Call | None] | None) -> None:
        if queue and queue is self._queue:
            self._queue = None
            queue.put_nowait(None)

    async def _use_a_process(self, queue: asyncio.Queue[Call | None]) -> None:
        jobs: set[int] = set()  # that it has been sent, and has not answered
        try:
            ending = await self._converse(queue, jobs)
        except OSError as error:
            ending = f"could not be started: {error}"
        self._retire(queue)
        while not queue.empty():
            jobs.update([call.job] if (call := queue.get_nowait()) else [])
        for job in sorted(jobs):
            call, failed = self._open[job], Failed(job, f"the breeders' process {ending}", "", 0.0)
            saved = await asyncio.to_thread(spool.answer_of, self._folder, job)
            self._give(saved or Answer(job, call.island, call.parents[:2], failed=failed))

    async def _converse(self, queue: asyncio.Queue[Call | None], jobs: set[int]) -> str:
        """Gives how the process has ended."""
        with ExitStack() as held:
            process, stream = self._start(held)
            reader, writer = await asyncio.open_connection(sock=stream)
            held.callback(writer.transport.abort)
            held.callback(spawn(self._send(queue, jobs, writer)).cancel)
            with suppress(asyncio.IncompleteReadError, ConnectionError):
                while True:
                    (length,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
                    self._give(answer := spool.decode_answer(await reader.readexactly(length)))
                    jobs.remove(answer.job)
                    if answer.is_last:
                        self._retire(queue)
        self._retire(queue)
        with suppress(OSError):
            os.killpg(process.pid, signal.SIGKILL)
        while process.poll() is None:
            await asyncio.sleep(REAP_S)
        return ending_of(process.returncode)

    async def _send(self, queue: asyncio.Queue[Call | None], jobs: set[int], writer: asyncio.StreamWriter) -> None:
        message: ProblemSettings | Call | None = self._settings
        while message:
            encoded = msgspec.msgpack.encode(message)
            writer.write(LENGTH.pack(len(encoded)) + encoded)
            if message := await queue.get():
                jobs.add(message.job)
        with suppress(OSError):
            writer.write_eof()

    def _start(self, held: ExitStack) -> tuple[subprocess.Popen[bytes], socket.socket]:
        ours, theirs = socket.socketpair()
        held.enter_context(ours)
        with theirs, open(self._output.tap(memoryview(bytearray(taps.SHARED_BYTES))).inlet, "wb") as inlet:
            arguments = map(str, (self._folder, theirs.fileno(), os.getpid()))
            return subprocess.Popen(
                [sys.executable, "-P", "-u", "-m", "evoring.evaluate.breeders.main", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=inlet,
                stderr=inlet,
                pass_fds=[theirs.fileno()],
                start_new_session=True,
                env={**os.environ, **self._environment},
            ), ours
