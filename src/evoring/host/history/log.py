"""The History port.

Rows gather in memory, and one thread does all that touches the disk. So a disk that hangs never costs time or a
result. The rows that it has not taken are copied from memory, as are those that a full one refuses.
A full block wakes the thread, and it stops compressing if it falls behind.
"""

import asyncio
import concurrent.futures
import math
import queue
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from evoring.host.history.batching import Batcher, purpose_of
from evoring.host.history.files import Files
from evoring.host.history.folder import matches
from evoring.host.history.tables import Tables
from evoring.host.history.unsaved import lacking_rows
from evoring.host.history.writer import Backlog, Writer
from evoring.model import segments
from evoring.model.errors import Unsure
from evoring.model.gaps import NO_SESSION, Count, Descent
from evoring.model.history import DESCENT, NAME
from evoring.model.rows import Stretch
from evoring.model.vitals import Build, Gauge, Vitals
from evoring.peer.orders import Evaluate, Evaluated, Failed, Spooled
from evoring.peer.ports import History, until_tick
from evoring.web import late

T = TypeVar("T")

WRITE_AFTER_S = 2.0
CLOSE_S = 3.0
STALLED_S = 0.5  # after which memory answers for the disk, where it can
HUNG_S = 20.0  # after which a read fails


class HistoryLog(History):
    def __init__(self, folder: Path, limit_bytes: float, least_bytes: float = math.inf, evaluators: int = 1) -> None:
        self._loop = asyncio.get_running_loop()
        self._backlog = Backlog()
        self._batcher = Batcher(self._backlog)
        self._files = Files(folder, limit_bytes, least_bytes)
        self._writer = Writer(self._files, self._backlog, self._on_full_segment)
        self._tables = Tables(self._files)
        self._listener: Callable[[], None] = lambda: None
        self._gauge = Gauge(evaluators)
        self._version: str | None = None
        self._code: str | None = None
        self._peer = 0
        self._was_refused = False  # the last write
        self._is_writing = False  # rows for which no commit has waited
        self._timer: asyncio.TimerHandle | None = None
        self._chores: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name="history", daemon=True)
        self._thread.start()
        self._write_soon(0)

    def vitals(self) -> tuple[Vitals, Build]:
        build = Build(self._version, self._code)
        return self._gauge.read(build), build

    def widen(self, times: float) -> None:
        self._files.times = max(self._files.times, times)

    def watch_segments(self, listener: Callable[[], None]) -> None:
        self._listener = listener

    def add(
        self, order: Evaluate, output: Evaluated | Failed, number: int, session: int = NO_SESSION, place: int = 0
    ) -> None:
        purpose, rows = purpose_of(order, output, number), 1
        if isinstance(output, Evaluated):
            rows, self._code = len(output.fitness), output.code
            if purpose == "search":
                self._gauge.note(False, output.seconds[0], rows)
        elif purpose == "search" and not output.infeasible and output.pruned is None:
            self._gauge.note(True, output.seconds)
        self._batcher.add(order, output, Stretch(order.peer, session, purpose, number, place, rows))
        self._is_writing = True
        self._write_soon(order.peer)
        if self._batcher.is_full:
            self.write_now()

    def add_unsaved(self, peer: int, saved: Count, made: list[Spooled]) -> None:
        def work() -> None:
            for name, content in lacking_rows(self._files.path, peer, saved, made).items():
                self._files.add(name, content)

        self._try_later(work)

    def write_now(self) -> None:
        self._batcher.seal()
        if self._backlog.blocks:
            self._wake_the_thread()

    async def written(self) -> None:
        if self._is_writing:
            self._is_writing = False
            with suppress(TimeoutError):
                async with asyncio.timeout(STALLED_S):
                    await self._on_the_thread(lambda: None)

    def add_descent(self, peer: int, descent: Descent) -> None:
        self._try_later(lambda: self._files.add(self._files.new_name(peer, DESCENT), msgspec.json.encode(descent)))

    def count_apart(self, peer: int) -> None:
        self._try_later(lambda: self._tables.count_apart(peer))

    def add_failure(self, peer: int, id: bytes | None, structure: bytes | None, failure: Failed) -> None:
        self._tables.add(peer, id, structure, failure)
        self._write_soon(peer)

    async def sizes(self) -> dict[str, int]:
        limit_s = None if self._files.known_sizes() is None else STALLED_S
        with suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                await self._on_the_thread(self._files.read_sizes)
        unwritten = self._writer.in_memory(only_unwritten=True)
        if (sizes := self._files.known_sizes()) is None:
            return await self.sizes()
        return sizes | {name: frames[-1].end for name, frames in unwritten.items()}

    async def find(self, pattern: str, offset: int = 0) -> dict[str, bytes]:
        def from_memory(only_unwritten: bool) -> dict[str, bytes]:
            found = (each for each in self._writer.in_memory(only_unwritten).items() if matches(each[0], pattern))
            return {name: segments.joined(segments.in_order(frames, offset)) for name, frames in found}

        def work() -> dict[str, bytes]:
            unwritten = from_memory(only_unwritten=True)
            return unwritten if pattern in unwritten else self._files.find(pattern, offset) | unwritten

        spare = from_memory(only_unwritten=False) if NAME.fullmatch(pattern) else {}
        with suppress(TimeoutError):
            async with asyncio.timeout(STALLED_S if spare else HUNG_S):
                return await self._on_the_thread(work)
        if not spare:
            raise Unsure("the history's disk hangs")
        return spare

    async def set_aside(self) -> None:
        def work() -> None:
            if self._was_refused:  # or they have only just come
                self._tables.set_aside(self._peer)
            else:
                self._files.write_aside()

        self._try_later(work)
        try:
            async with asyncio.timeout(STALLED_S):
                await self._on_the_thread(lambda: None)
        except TimeoutError:
            for _ in range(len(self._backlog.blocks)):
                self._writer.place()
                await asyncio.sleep(0)

    async def read_back(self, name: str) -> int:
        def work() -> int:
            if frames := self._writer.in_memory(only_unwritten=True).get(name):
                return frames[-1].end
            intact = self._files.read_back(name)
            if name == self._files.being_written and intact < self._files.sizes[name]:
                self._writer.close()  # so that a copy can mend it
            return intact

        return await self._on_the_thread(work)

    async def keep(self, name: str, offset: int, content: bytes) -> int:
        def work() -> int:
            if frames := self._writer.in_memory(only_unwritten=True).get(name):
                return frames[-1].end
            held = self._files.sizes.get(name, 0)
            if (size := self._files.keep(name, offset, content)) > held:
                self._tables.forget(name)
            return size

        if not NAME.fullmatch(name):
            raise Unsure(f"{name[:80]!r} is not the name of a file of the history")
        return await self._on_the_thread(work)

    async def discard(self, name: str, size: int) -> None:
        await self._on_the_thread(lambda: None if name in self._files.unread else self._files.discard(name, size))

    def close(self) -> None:
        """Writes what is waiting, unless the disk hangs."""
        if self._timer:
            self._timer.cancel()
        self._batcher.seal()
        self._chores.put(None)
        self._thread.join(CLOSE_S)

    def _try_later(self, work: Callable[[], None]) -> None:
        def chore() -> None:
            with suppress(OSError):
                work()

        self._chores.put(chore)

    def _write_soon(self, peer: int) -> None:
        self._peer = peer
        if self._timer is None:
            self._timer = self._loop.call_later(until_tick(time.time(), WRITE_AFTER_S, 1.0), self._on_timer)

    def _on_timer(self) -> None:
        self._timer = None
        self._batcher.seal()
        self._wake_the_thread()

    def _wake_the_thread(self) -> None:
        if self._chores.empty():  # the thread writes before any chore
            self._chores.put(self._learn_version)

    def _on_full_segment(self) -> None:
        with suppress(RuntimeError):  # the loop has closed
            self._loop.call_soon_threadsafe(self._listener)

    def _learn_version(self) -> None:
        """Not at the start, which it would delay."""
        if self._version is None:
            with late.IMPORTING:
                import importlib.metadata

                self._version = ""
                with suppress(importlib.metadata.PackageNotFoundError, OSError):
                    self._version = importlib.metadata.version("evoring")

    async def _on_the_thread(self, work: Callable[[], T]) -> T:
        future: concurrent.futures.Future[T] = concurrent.futures.Future()

        def chore() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(work())
                except OSError as error:
                    future.set_exception(Unsure(f"the history's disk fails: {error}"))

        self._batcher.seal()
        self._chores.put(chore)
        return await asyncio.wrap_future(future)

    def _serve(self) -> None:
        while chore := self._next_chore():
            self._flush()
            chore()
        self._flush()
        with suppress(OSError):
            self._writer.close()
            self._files.write_aside()

    def _next_chore(self) -> Callable[[], None] | None:
        """An empty one if a sync is due first."""
        with suppress(queue.Empty):
            return self._chores.get(timeout=self._writer.sync_in_s)
        return lambda: None

    def _flush(self) -> None:
        self._was_refused = False
        for write in (self._writer.append, self._writer.sync_if_due, lambda: self._tables.write(self._peer)):
            try:
                write()
            except OSError:
                self._was_refused = True
