"""The History port over a folder; `model.history` has the format.

Rows gather in memory, and one thread does all that touches the disk. So a disk that is slow or full costs rows of the
history, whose numbers then show the gap, and never time or a result. Only finished segments are synced.
"""

import asyncio
import concurrent.futures
import functools
import gzip
import os
import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path
from typing import TypeVar

import msgspec

from evoring.model import causes
from evoring.model.candidate import Metrics, Origin
from evoring.model.errors import Unsure
from evoring.model.history import FAILURES, NAME, ROTATED, SEGMENT, Evaluation, Outcome, Purpose
from evoring.model.views import Failure
from evoring.model.vitals import Build, Gauge, Vitals
from evoring.peer.ports import Evaluate, Evaluated, Failed, History, until_tick

T = TypeVar("T")

HISTORY = "history"  # in the data folder
SEGMENT_BYTES = 2_000_000  # before it is compressed
BACKLOG_BYTES = 4_000_000
WRITE_AFTER_S = 2.0
CLOSE_S = 3.0
CAUSES = 32
EXAMPLE_BYTES = 16_000
OTHER_CAUSES = "rarer causes, which are not kept apart"
_OPEN = SEGMENT.removesuffix(".gz")


class _Weightless(msgspec.Struct, array_like=True):
    """A record's body, read without copying its weights."""

    structure: bytes
    metrics: Metrics
    parents: tuple[bytes, ...]
    weights: msgspec.Raw
    origin: Origin | None = None


def find(folder: Path, pattern: str, with_contents: bool) -> dict[str, bytes]:
    """As `History.find`. A segment that is not compressed yet appears as if it were. Raises OSError."""
    found = {}
    for file in sorted(os.listdir(folder)) if folder.exists() else ():
        is_open = file.endswith(_OPEN)
        if fnmatchcase(name := file + ".gz" * is_open, pattern) and NAME.fullmatch(name):
            content = (folder / file).read_bytes() if with_contents else b""
            found[name] = gzip.compress(content, 1) if is_open and with_contents else content
    return found


class Files:
    """Its methods block, and raise OSError."""

    def __init__(self, folder: Path, limit_bytes: float) -> None:
        self._folder = folder
        self._limit_bytes = limit_bytes
        self._segment_bytes = min(SEGMENT_BYTES, limit_bytes / 4)
        self._segment: int | None = None  # a descriptor
        self._writes_for = self._size_bytes = 0
        self._is_torn = False
        self._tables: dict[int, tuple[str, list[Failure]]] = {}  # by peer, with the file's name

    def append(self, peer: int, lines: deque[bytes]) -> None:
        """Takes lines as they are written, so what a full disk refuses is left for the next attempt."""
        while lines:
            if self._segment is None or self._writes_for != peer or self._size_bytes >= self._segment_bytes:
                self.close()
                self._compress_open_segments()
                path = self._folder / self._new_name(peer, _OPEN)
                self._segment = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
                self._writes_for, self._size_bytes = peer, 0
            self._write(self._segment, lines)

    def close(self) -> None:
        descriptor, self._segment = self._segment, None
        if descriptor is not None:
            os.close(descriptor)

    def count(self, peer: int, failures: list[Failure]) -> None:
        """Counts either all of them or, if it raises, none."""
        if peer not in self._tables:
            earlier = find(self._folder, f"{peer}-*{FAILURES}", with_contents=True)
            name = max(earlier, default=self._new_name(peer, FAILURES))
            self._tables[peer] = name, causes.decode_table(earlier.get(name, b""))
        name, table = self._tables[peer]
        table = _bounded(table + failures)
        self._put(name, msgspec.json.encode(table), sync=False)
        self._tables[peer] = name, table

    def keep(self, name: str, content: bytes) -> None:
        self._put(name, content, sync=True)
        self._rotate()

    def _write(self, descriptor: int, lines: deque[bytes]) -> None:
        batch = [lines[index] for index in range(min(len(lines), 256))]
        newline, self._is_torn = b"\n" * self._is_torn, True
        self._size_bytes += (written := os.write(descriptor, b"".join([newline, *batch])))
        written -= len(newline)
        for line in batch:
            if written < len(line) - 1:  # all but the newline is a whole row, which must not be repeated
                raise OSError("short write")
            written -= len(lines.popleft())
        self._is_torn = written < 0

    def _new_name(self, peer: int, suffix: str) -> str:
        """Later than any that is here, whatever the clock says, as the order of names is the order of rotation."""
        self._folder.mkdir(0o700, exist_ok=True)
        times = [_time_of(name) for name in find(self._folder, f"{peer}-*", with_contents=False)]
        return f"{peer}-{max([int(time.time() * 1000), *(each + 1 for each in times)])}{suffix}"

    def _compress_open_segments(self) -> None:
        for path in self._folder.glob(f"*{_OPEN}"):
            self._put(f"{path.name}.gz", gzip.compress(path.read_bytes(), 6), sync=True)
            path.unlink()
        self._rotate()

    def _rotate(self) -> None:
        names = sorted(find(self._folder, f"*{SEGMENT}", with_contents=False), key=_time_of, reverse=True)
        room = self._limit_bytes - self._segment_bytes
        for path in filter(Path.exists, map(self._folder.joinpath, names)):
            if (room := room - path.stat().st_size) < 0:
                (self._folder / f"{path.name.partition('-')[0]}-0{ROTATED}").touch(0o600)
                path.unlink()

    def _put(self, name: str, content: bytes, sync: bool) -> None:
        self._folder.mkdir(0o700, exist_ok=True)
        draft = self._folder / "draft"
        try:
            with open(draft, "wb", opener=functools.partial(os.open, mode=0o600)) as file:
                file.write(content)
                file.flush()
                if sync:
                    os.fsync(file.fileno())
            draft.replace(self._folder / name)
        finally:
            draft.unlink(missing_ok=True)


class HistoryLog(History):
    def __init__(self, folder: Path, limit_bytes: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._folder = folder
        self._files = Files(folder, limit_bytes)
        self._gauge = Gauge()
        self._version: str | None = None
        self._code: str | None = None
        self._peer = 0
        self._lines: deque[bytes] = deque()
        self._backlog_bytes = 0  # at most
        self._failures: list[Failure] = []
        self._failures_lock = threading.Lock()  # never held across a call to the disk
        self._timer: asyncio.TimerHandle | None = None
        self._chores: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name="history", daemon=True)
        self._thread.start()
        self._write_soon(0)

    def vitals(self) -> tuple[Vitals, Build]:
        build = Build(self._version, self._code)
        return self._gauge.read(build), build

    def add(self, job: Evaluate, output: Evaluated | Failed, number: int) -> None:
        is_import = job.urgent and bool(job.parents) and job.parents[0].id == job.id
        purpose: Purpose = "check" if job.claimed else "import" if is_import else "submit" if job.urgent else "search"
        ids = job.parents[0].open().parents if is_import else [parent.id for parent in job.parents]
        parents, cost_s = tuple(map(bytes.hex, ids)), int(output.seconds * 1e6) / 1e6
        body = _decode_body(output.record.body) if isinstance(output, Evaluated) else _NO_BODY
        origin = body.origin or Origin(job.peer, time.time() - cost_s, "")
        head = job.peer, number, job.id.hex(), int(origin.time * 1e3) / 1e3, cost_s, parents, msgspec.Raw(job.structure)
        if isinstance(output, Evaluated):
            row = Evaluation(*head, output.record.fitness, body.metrics, origin.lineage, purpose=purpose)
            self._code = origin.code
        else:
            outcome: Outcome = "infeasible" if output.infeasible else "failed"
            row = Evaluation(*head, outcome=outcome, error=output.error, purpose=purpose)
            if purpose == "check" and outcome == "failed":  # the peer reports its other failures itself
                self.add_failure(job.peer, job.id, job.structure, output)
        if purpose == "search" and row.outcome != "infeasible":
            self._gauge.note(row.outcome == "failed", cost_s)
        if not self._lines:
            self._backlog_bytes = 0
        if self._backlog_bytes < BACKLOG_BYTES:
            self._lines.append(line := _encode(row) + b"\n")
            self._backlog_bytes += len(line)
        self._write_soon(job.peer)

    def add_failure(self, peer: int, id: bytes | None, structure: bytes | None, failure: Failed) -> None:
        example = msgspec.json.decode(structure) if structure and len(structure) <= EXAMPLE_BYTES else None
        name = id.hex() if id else None
        one = Failure(failure.error, peer, time.time(), 1, {peer: 1}, failure.traceback, name, example)
        with self._failures_lock:
            self._failures.append(one)
            if len(self._failures) > 4 * CAUSES:
                self._failures = _bounded(self._failures)
        self._write_soon(peer)

    async def find(self, pattern: str, with_contents: bool) -> dict[str, bytes]:
        return await self._on_the_thread(lambda: find(self._folder, pattern, with_contents))

    async def keep(self, name: str, content: bytes) -> bool:
        if is_ours := NAME.fullmatch(name) is not None:
            await self._on_the_thread(lambda: self._files.keep(name, content))
        return is_ours

    def close(self) -> None:
        """Writes what is waiting, unless the disk hangs."""
        if self._timer:
            self._timer.cancel()
        self._chores.put(None)
        self._thread.join(CLOSE_S)

    def _write_soon(self, peer: int) -> None:
        self._peer = peer
        if self._timer is None:
            self._timer = self._loop.call_later(until_tick(time.time(), WRITE_AFTER_S), self._on_timer)

    def _on_timer(self) -> None:
        self._timer = None
        if self._chores.empty():
            self._chores.put(self._learn_version)

    def _learn_version(self) -> None:
        """Not at the start, which it would delay."""
        if self._version is None:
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

        self._chores.put(chore)
        return await asyncio.wrap_future(future)

    def _serve(self) -> None:
        while chore := self._chores.get():
            self._flush()
            chore()
        self._flush()
        with suppress(OSError):
            self._files.close()

    def _flush(self) -> None:
        with suppress(OSError):
            self._files.append(self._peer, self._lines)
        with self._failures_lock:
            failures, self._failures = self._failures, []
        try:
            if failures:
                self._files.count(self._peer, failures)
        except OSError:
            with self._failures_lock:
                self._failures += failures


def _bounded(failures: list[Failure]) -> list[Failure]:
    """The newest cause always has a place, or a full table would never show a new one."""
    table = causes.combined(failures)
    newest = max(table, key=lambda each: each.time)
    rare = [each for each in table[CAUSES:] if each is not newest]
    others = [Failure(OTHER_CAUSES, each.peer, each.time, each.count, each.peers) for each in rare]
    return causes.combined([each for each in table if each not in rare] + others)


def _time_of(name: str) -> int:
    return int(name.partition(".")[0].partition("-")[2])


_NO_BODY = _Weightless(b"", {}, (), msgspec.Raw())
_decode_body = msgspec.msgpack.Decoder(_Weightless).decode
_encode = msgspec.json.Encoder().encode
