"""The History port over a folder; `model.history` has the format.

Rows gather in memory, and one thread does all that touches the disk. So a disk that hangs or is full costs rows of the
history, whose numbers then show the gap, and never time or a result. A healthy disk costs none: many rows wake the
thread, and it stops compressing if it falls behind. A peer syncs a segment of its own when it closes it, and its copies
of others' files at once.
"""

import asyncio
import concurrent.futures
import functools
import gzip
import itertools
import os
import queue
import threading
import time
import zlib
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
from evoring.model.gaps import NO_SESSION, Descent
from evoring.model.history import (
    DESCENT,
    FAILURES,
    NAME,
    ROTATED,
    SEGMENT,
    Evaluation,
    Outcome,
    Purpose,
    order_of,
    table_size,
)
from evoring.model.views import Failure
from evoring.model.vitals import Build, Gauge, Vitals
from evoring.peer.orders import Evaluate, Evaluated, Failed
from evoring.peer.ports import History, until_tick
from evoring.web import late

T = TypeVar("T")

HISTORY = "history"  # in the data folder
SEGMENT_BYTES = 2_000_000  # before it is compressed
BACKLOG_BYTES = 32_000_000
WRITE_AT = 1 / 32  # of that
BEHIND_AT = 1 / 8
WRITE_AFTER_S = 2.0
CLOSE_S = 3.0
IDLE_S = 15.0  # a copy that has not grown for so long is compressed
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


def sizes(folder: Path) -> dict[str, int]:
    """As `History.sizes`. A segment that is not compressed yet appears as if it were. Raises OSError."""
    return {name: _size_of(path) for name, path in _paths(folder, "*").items()}


def find(folder: Path, pattern: str, offset: int = 0) -> dict[str, bytes]:
    """As `History.find`. Raises OSError."""
    return {name: _content(path, offset) for name, path in _paths(folder, pattern).items()}


def _paths(folder: Path, pattern: str) -> dict[str, Path]:
    """A crash may leave a segment in both forms. The uncompressed one then has every row."""
    if NAME.fullmatch(pattern):
        files = [file for file in (pattern, pattern.removesuffix(".gz")) if (folder / file).exists()]
    else:
        files = sorted(os.listdir(folder), reverse=True) if folder.exists() else []
    named = {file + ".gz" * file.endswith(_OPEN): file for file in files}
    return {name: folder / named[name] for name in sorted(named) if _matches(name, pattern) and NAME.fullmatch(name)}


def _matches(name: str, pattern: str) -> bool:
    """`fnmatch` would keep a compiled pattern for each of the last 32,768 files that were asked for by name."""
    return name == pattern if NAME.fullmatch(pattern) else fnmatchcase(name, pattern)


def _size_of(path: Path) -> int:
    if path.name.endswith(SEGMENT):
        with path.open("rb") as file:  # gzip ends with the length of what it holds
            size = int.from_bytes(os.pread(file.fileno(), 4, max(0, path.stat().st_size - 4)), "little")
            # One that is cut short ends with anything. Any whole copy is then larger, and takes its place.
            return size if size <= 2 * SEGMENT_BYTES else len(_rows_in(file.read())) or 1
    if path.name.endswith(FAILURES):
        return table_size(path.read_bytes())
    return path.stat().st_size if path.name.endswith(_OPEN) else 1


def _content(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        if path.name.endswith(_OPEN):
            file.seek(offset)
            return gzip.compress(file.read(), 1)
        if path.name.endswith(SEGMENT) and offset:
            return gzip.compress(_rows_in(file.read())[offset:], 1)
        return file.read() or b"\n"


def _rows_in(content: bytes) -> bytes:
    """Empty if it is damaged."""
    with suppress(gzip.BadGzipFile, EOFError, zlib.error):
        return gzip.decompress(content)
    return b""


class Backlog:
    """Lines that wait, each with its peer. One thread adds them and another takes them, and each has its own count."""

    def __init__(self) -> None:
        self.lines: deque[tuple[int, bytes]] = deque()
        self._added_bytes = self._taken_bytes = 0

    @property
    def fullness(self) -> float:
        return (self._added_bytes - self._taken_bytes) / BACKLOG_BYTES

    def add(self, peer: int, line: bytes) -> None:
        if self.fullness < 1:
            self._added_bytes += len(line)
            self.lines.append((peer, line))

    def take(self) -> bytes:
        self._taken_bytes += len(line := self.lines.popleft()[1])
        return line


class Files:
    """Its methods block, and raise OSError."""

    def __init__(self, folder: Path, limit_bytes: float, backlog: Backlog) -> None:
        self._folder = folder
        self._limit_bytes = limit_bytes
        self._backlog = backlog
        self._aside: dict[str, bytes] = {}  # files that are only in memory
        self._segment_bytes = min(SEGMENT_BYTES, limit_bytes / 4)
        self._segment: int | None = None  # a descriptor
        self._segment_name = ""
        self._writes_for = 0
        self._is_torn = False
        self._tables: dict[int, tuple[str, list[Failure]]] = {}  # by peer, with the file's name

    @functools.cached_property
    def sizes(self) -> dict[str, int]:
        return sizes(self._folder)

    def append(self) -> None:
        """Takes the backlog's lines as they are written. What a full disk refuses is left for the next try."""
        if self._segment is not None and not os.fstat(self._segment).st_nlink:  # deleted, and perhaps the rest too
            self.close()
            self.sizes = {name: self.sizes[name] for name in self._aside} | sizes(self._folder)
        while lines := self._backlog.lines:
            peer, is_full = lines[0][0], self.sizes.get(self._segment_name, 0) >= self._segment_bytes
            if self._segment is None or self._writes_for != peer or is_full:
                self.close()
                self._make_room(compress_all=True)
                self._folder.mkdir(0o700, exist_ok=True)
                name = self._new_name(peer, SEGMENT)
                self._segment = os.open(self._open_path(name), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
                self._writes_for, self._segment_name, self.sizes[name] = peer, name, 0
            self._write(self._segment)

    def close(self) -> None:
        descriptor, self._segment = self._segment, None
        if descriptor is not None:
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def set_aside(self, peer: int, failures: list[Failure]) -> None:
        """Makes files in memory of these and of the backlog."""
        if rows := b"".join([self._backlog.take() for _ in range(len(self._backlog.lines))]):
            self._aside[name := self._new_name(peer, SEGMENT)], self.sizes[name] = rows, len(rows)
        if failures:
            table = msgspec.json.encode(_bounded(failures))
            self._aside[name := self._new_name(peer, FAILURES)], self.sizes[name] = table, table_size(table)

    def add_descent(self, peer: int, content: bytes) -> None:
        """If the disk refuses it, its copies are made from memory."""
        name = self._new_name(peer, DESCENT)
        try:
            self._put(name, content)
        except OSError:
            self._aside[name] = content
        self.sizes[name] = 1

    def find(self, pattern: str, offset: int) -> dict[str, bytes]:
        return find(self._folder, pattern, offset) | {
            name: gzip.compress(content[offset:], 1) if name.endswith(SEGMENT) else content
            for name, content in self._aside.items()
            if _matches(name, pattern)
        }

    def count(self, peer: int, failures: list[Failure]) -> None:
        """Counts either all of them or, if it raises, none."""
        if peer not in self._tables:
            earlier = find(self._folder, f"{peer}-*{FAILURES}")
            name = max(earlier, default=self._new_name(peer, FAILURES))
            self._tables[peer] = name, causes.decode_table(earlier.get(name, b""))
        name, table = self._tables[peer]
        table = _bounded(table + failures)
        self._put(name, msgspec.json.encode(table))
        self._tables[peer], self.sizes[name] = (name, table), sum(each.count + each.vain_tries for each in table)

    def count_apart(self, peer: int) -> None:
        """An empty table keeps the next process from going back to an earlier one."""
        self._tables[peer] = (name := self._new_name(peer, FAILURES)), []
        if any(fnmatchcase(each, f"{peer}-*{FAILURES}") for each in self.sizes):
            self._put(name, msgspec.json.encode([]))
            self.sizes[name] = 0

    def keep(self, name: str, offset: int, content: bytes) -> int:
        held, is_segment = self.sizes.get(name, 0), name.endswith(SEGMENT)
        if not content or name == self._segment_name:
            return held
        rows = _rows_in(content) if is_segment else b""
        size = offset + len(rows) if is_segment else table_size(content) if name.endswith(FAILURES) else 1
        if size <= held or (is_segment and offset > held):
            return held
        if is_segment and offset:
            self._extend(name, offset, rows)
        else:
            self._put(name, content)
            if is_segment:
                self._open_path(name).unlink(missing_ok=True)
            self._tables = {peer: table for peer, table in self._tables.items() if table[0] != name}
        self.sizes[name] = size
        if not offset:
            self._make_room()
        return size

    def discard(self, name: str, size: int) -> None:
        if self.sizes.get(name) == size and name != self._segment_name:
            for path in (self._folder / name, self._open_path(name)):
                path.unlink(missing_ok=True)
            del self.sizes[name]
            self._aside.pop(name, None)

    def _extend(self, name: str, offset: int, rows: bytes) -> None:
        if not (path := self._open_path(name)).exists():
            self._put(path.name, earlier := _rows_in((self._folder / name).read_bytes()))
            (self._folder / name).unlink()
            if len(earlier) < offset:
                self.sizes[name] = len(earlier)
                raise OSError("the copy was damaged")
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(rows)
            file.flush()
            os.fsync(file.fileno())

    def _open_path(self, name: str) -> Path:
        return self._folder / name.removesuffix(".gz")

    def _write(self, descriptor: int) -> None:
        lines = self._backlog.lines
        first = [lines[index] for index in range(min(len(lines), 256))]
        batch = [line for _, line in itertools.takewhile(lambda each: each[0] == self._writes_for, first)]
        newline, self._is_torn = b"\n" * self._is_torn, True
        self.sizes[self._segment_name] += (written := os.write(descriptor, b"".join([newline, *batch])))
        written -= len(newline)
        for line in batch:
            if written < len(line) - 1:  # all but the newline is a whole row, which must not be repeated
                raise OSError("short write")
            written -= len(self._backlog.take())
        self._is_torn = written < 0

    def _new_name(self, peer: int, suffix: str) -> str:
        """Later than any that is here, whatever the clock says, as the order of names is the order of rotation."""
        times = [time for time, writer in map(order_of, self.sizes) if writer == peer]
        return f"{peer}-{max([int(time.time() * 1000), *(each + 1 for each in times)])}{suffix}"

    def _make_room(self, compress_all: bool = False) -> None:
        """Compresses the segments that do not grow any more, and deletes the oldest that pass the limit."""
        for path in self._folder.glob(f"*{_OPEN}"):
            is_idle = path != self._open_path(self._segment_name) and time.time() - path.stat().st_mtime > IDLE_S
            if compress_all or is_idle:
                level = 6 if self._backlog.fullness < BEHIND_AT else 0
                self._put(f"{path.name}.gz", gzip.compress(path.read_bytes(), level))
                path.unlink()
        room = self._limit_bytes - self._segment_bytes
        for name in sorted((name for name in self.sizes if name.endswith(SEGMENT)), key=order_of, reverse=True):
            if (path := self._folder / name).exists() and (room := room - path.stat().st_size) < 0:
                (self._folder / (marker := f"{order_of(name)[1]}-0{ROTATED}")).touch(0o600)
                self.sizes[marker] = 1
                path.unlink()
                del self.sizes[name]
                self._drop_descents_before(*order_of(name))

    def _drop_descents_before(self, time: int, peer: int) -> None:
        """That peer's, and those of peers that have no rows here, with which they would go."""
        with_rows = {order_of(name)[1] for name in self.sizes if name.endswith(SEGMENT)} - {peer}
        for name in [name for name in self.sizes if name.endswith(DESCENT)]:
            if order_of(name)[0] < time and order_of(name)[1] not in with_rows:
                self.discard(name, 1)

    def _put(self, name: str, content: bytes) -> None:
        self._folder.mkdir(0o700, exist_ok=True)
        draft = self._folder / "draft"
        try:
            with open(draft, "wb", opener=functools.partial(os.open, mode=0o600)) as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(self._folder / name)
        finally:
            draft.unlink(missing_ok=True)


class HistoryLog(History):
    def __init__(self, folder: Path, limit_bytes: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._backlog = Backlog()
        self._files = Files(folder, limit_bytes, self._backlog)
        self._gauge = Gauge()
        self._version: str | None = None
        self._code: str | None = None
        self._peer = 0
        self._was_refused = False  # the last write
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

    def add(
        self, job: Evaluate, output: Evaluated | Failed, number: int, session: int = NO_SESSION, place: int = 0
    ) -> None:
        is_import = job.urgent and bool(job.parents) and job.parents[0].id == job.id
        purpose: Purpose = "check" if not number else "import" if is_import else "submit" if job.urgent else "search"
        ids = job.parents[0].open().parents if is_import else [parent.id for parent in job.parents]
        parents, cost_s = tuple(map(bytes.hex, ids)), int(output.seconds * 1e6) / 1e6
        body = _decode_body(output.record.body) if isinstance(output, Evaluated) else _NO_BODY
        origin = body.origin or Origin(job.peer, time.time() - cost_s, "")
        head = job.peer, number, job.id.hex(), int(origin.time * 1e3) / 1e3, cost_s, parents, msgspec.Raw(job.structure)
        if isinstance(output, Evaluated):
            row = Evaluation(*head, output.record.fitness, body.metrics, origin.lineage, purpose=purpose)
            self._code = origin.code
        else:
            outcome: Outcome = (
                "pruned" if output.pruned is not None else "infeasible" if output.infeasible else "failed"
            )
            row = Evaluation(*head, metrics=output.pruned or {}, outcome=outcome, error=output.error, purpose=purpose)
        row = msgspec.structs.replace(row, session=session, place=place)
        if purpose == "search" and row.outcome in ("ok", "failed"):
            self._gauge.note(row.outcome == "failed", cost_s)
        before = self._backlog.fullness
        self._backlog.add(job.peer, _encode(row) + b"\n")
        self._write_soon(job.peer)
        if before < WRITE_AT <= self._backlog.fullness:
            self._chores.put(self._flush)

    def add_descent(self, peer: int, descent: Descent) -> None:
        self._try_later(lambda: self._files.add_descent(peer, _encode(descent)))

    def count_apart(self, peer: int) -> None:
        self._try_later(lambda: self._files.count_apart(peer))

    def add_failure(self, peer: int, id: bytes | None, structure: bytes | None, failure: Failed) -> None:
        example = msgspec.json.decode(structure) if structure and len(structure) <= EXAMPLE_BYTES else None
        name = id.hex() if id else None
        count = int(failure.began)
        one = Failure(
            failure.error, peer, time.time(), count, {peer: count}, failure.traceback, name, example, 1 - count
        )
        with self._failures_lock:
            self._failures.append(one)
            if len(self._failures) > 4 * CAUSES:
                self._failures = _bounded(self._failures)
        self._write_soon(peer)

    async def sizes(self) -> dict[str, int]:
        return await self._on_the_thread(lambda: dict(self._files.sizes))

    async def find(self, pattern: str, offset: int = 0) -> dict[str, bytes]:
        return await self._on_the_thread(lambda: self._files.find(pattern, offset))

    async def set_aside(self) -> None:
        def work() -> None:
            if self._was_refused:  # or they have only just come
                self._files.set_aside(self._peer, self._take_failures())

        await self._on_the_thread(work)

    async def keep(self, name: str, offset: int, content: bytes) -> int:
        if not NAME.fullmatch(name):
            raise Unsure(f"{name[:80]!r} is not the name of a file of the history")
        return await self._on_the_thread(lambda: self._files.keep(name, offset, content))

    async def discard(self, name: str, size: int) -> None:
        await self._on_the_thread(lambda: self._files.discard(name, size))

    def close(self) -> None:
        """Writes what is waiting, unless the disk hangs."""
        if self._timer:
            self._timer.cancel()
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
        if self._chores.empty():
            self._chores.put(self._learn_version)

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
        self._was_refused = True
        with suppress(OSError):
            self._files.append()
            self._was_refused = False
        failures = self._take_failures()
        try:
            if failures:
                self._files.count(self._peer, failures)
        except OSError:
            self._was_refused = True
            with self._failures_lock:
                self._failures += failures

    def _take_failures(self) -> list[Failure]:
        with self._failures_lock:
            failures, self._failures = self._failures, []
        return failures


def _bounded(failures: list[Failure]) -> list[Failure]:
    """The newest cause always has a place, or a full table would never show a new one."""
    table = causes.combined(failures)
    newest = max(table, key=lambda each: each.time)
    rare = [each for each in table[CAUSES:] if each is not newest]
    others = [
        Failure(OTHER_CAUSES, each.peer, each.time, each.count, each.peers, vain_tries=each.vain_tries) for each in rare
    ]
    return causes.combined([each for each in table if each not in rare] + others)


_NO_BODY = _Weightless(b"", {}, (), msgspec.Raw())
_decode_body = msgspec.msgpack.Decoder(_Weightless).decode
_encode = msgspec.json.Encoder().encode
