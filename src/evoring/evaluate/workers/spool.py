"""Keeps recent results where a SIGKILL of the peer cannot take them.

A result waits a moment for the ring process to pick it up, and another for its commit. The worker therefore first
writes it to a file, unsynced: the page cache outlives the process. Only the next process on this disk reads that file,
so a write that fails, on a full disk say, costs only this protection. So does one that hangs: the worker goes on, and
says by a mark in memory that the spool lacks its latest results.

Each worker overwrites two files in turn, and changes over once the one in use is KEEP_S old. An entry is a header and
an encoded `Scored` or `Raised`, or a `Doubted` for a result whose inputs have yet to pass. Entries of an earlier lap
may follow those of the current one; the lap number tells them apart.

A write is made on a thread, for which the worker waits, since a disk may hang. That costs more than a quick evaluation.
So for a moment after a write that was prompt, the worker makes the next ones itself. If one of those hangs, its slot
replaces the worker.
"""

import contextlib
import errno
import hashlib
import os
import queue
import re
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from evoring.evaluate.protocol import Doubted, Raised, Scored, decode_reply

VERSION = 1
KEEP_S = 5.0
FILE_BYTES = 32 * 1024 * 1024  # change over early at this size; the last entry may stick out
STALLED_S = 2.0
DIRECT_S = 0.5
MARKS = Path("/dev/shm")
_HEADER = struct.Struct(">BIQI")  # version, lap, monotonic nanoseconds, length
_NAME = re.compile(r"(\d+)-\d+\.[01]", re.ASCII)  # process, worker, file

observer: Callable[[], None] | None = None  # a drill sets this in a worker, to learn of each write

Entry = Scored | Raised | Doubted
Position = tuple[int, int, int]  # the lap, when it began, and the offset in its file


class Stalled(OSError):
    """The spool has gaps, so reading it again would not help."""


class Spooler:
    """The worker's end. It waits for each write, unless the disk has stalled."""

    def __init__(self, stem: bytes, position: Position | None = None) -> None:
        self._writer = SpoolWriter(stem, position)
        self._mark = _mark_of(Path(os.fsdecode(stem)))
        self._entries: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()  # None: the mark has been set
        self._written = threading.Lock()  # released once for each entry
        self._written.acquire()
        self._is_stalled = False
        self._direct_until_ns = 0
        threading.Thread(target=self._write_all, name="spool", daemon=True).start()

    @property
    def position(self) -> Position | None:
        """None if a write may still be under way."""
        return None if self._is_stalled else self._writer.position

    def append(self, entry: bytes) -> None:
        if (now_ns := time.monotonic_ns()) > self._direct_until_ns or not self._writer.write(entry, now_ns):
            self._append_on_the_thread(entry)
            self._direct_until_ns = 0 if self._is_stalled else now_ns + int(DIRECT_S * 1e9)
        if observer:
            observer()

    def _append_on_the_thread(self, entry: bytes) -> None:
        if self._is_stalled and not self._written.acquire(blocking=False):
            return
        self._entries.put(entry)
        was_stalled, self._is_stalled = self._is_stalled, not self._written.acquire(timeout=STALLED_S)
        if self._is_stalled:
            with contextlib.suppress(OSError):
                self._mark.touch(0o600, exist_ok=False)
            self._entries.put(None)
        elif was_stalled:  # from here on, the entries themselves show the gap
            _remove([self._mark])

    def _write_all(self) -> None:
        """It has a timeout only while there is a mark, as `minimize` takes no process with one for deadlocked."""
        is_marked = False
        while True:
            try:
                entry = self._entries.get(timeout=KEEP_S if is_marked else None)
            except queue.Empty:  # the disk has worked for long enough to save what the spool lacks
                _remove([self._mark])
                is_marked = False
                continue
            if entry is None:
                is_marked = True
            else:
                self._writer.append(entry)
                self._written.release()


class SpoolWriter:
    """One worker's files. Everything here blocks."""

    def __init__(self, stem: bytes, position: Position | None = None) -> None:
        self._stem = stem
        self._descriptors: dict[int, int] = {}
        self._lap, self._lap_began_ns, self._offset = position or (0, time.monotonic_ns(), 0)

    @property
    def position(self) -> Position:
        """Where another writer can go on."""
        return self._lap, self._lap_began_ns, self._offset

    def append(self, entry: bytes) -> None:
        now_ns = time.monotonic_ns()
        if self._offset >= FILE_BYTES or (self._offset and now_ns - self._lap_began_ns >= KEEP_S * 1e9):
            self._lap, self._lap_began_ns, self._offset = self._lap + 1, now_ns, 0
        side = self._lap & 1
        try:
            if side in self._descriptors and not os.fstat(self._descriptors[side]).st_nlink:  # it has been deleted
                os.close(self._descriptors.pop(side))
                self._offset = 0
            if side not in self._descriptors:
                self._descriptors[side] = self._create(side)
                self._offset = min(self._offset, os.fstat(self._descriptors[side]).st_size)
        except OSError:
            return
        self.write(entry, now_ns)

    def write(self, entry: bytes, now_ns: int) -> bool:
        """To the file of the last `append`. False if that is full, or the write fails."""
        size, offset = len(entry), self._offset
        header = _HEADER.pack(VERSION, self._lap, now_ns, size)
        size += _HEADER.size
        try:
            if offset >= FILE_BYTES or os.pwrite(self._descriptors[self._lap & 1], header + entry, offset) != size:
                return False
        except (OSError, KeyError):
            return False
        self._offset = offset + size
        return True

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _create(self, side: int) -> int:
        with contextlib.suppress(FileExistsError):
            os.mkdir(os.path.dirname(self._stem), 0o700)
        return os.open(b"%s.%d" % (self._stem, side), os.O_WRONLY | os.O_CREAT, 0o600)


class Spool:
    """The ring process's end: names the files of its workers, and reads those that the previous process left."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder.absolute()
        self._error: OSError | None = None
        try:
            paths = list(self._folder.iterdir())
        except OSError as error:
            paths, self._error = [], None if isinstance(error, FileNotFoundError) else error
        named = ((path, _NAME.fullmatch(path.name)) for path in paths)
        self._earlier = {path: int(match[1]) for path, match in named if match}
        self._process = max(self._earlier.values(), default=0) + 1
        self._workers = 0
        self.doubted: list[tuple[Scored, Doubted]] = []  # results whose inputs the previous process was still checking
        self._marks = list(MARKS.glob(_mark_of(self._folder / "*").name))

    def new_stem(self) -> Path:
        self._workers += 1
        return self._folder / f"{self._process}-{self._workers}"

    def salvage(self) -> list[Scored | Raised]:
        """It also finds the `doubted`. Raises OSError."""
        entries: list[tuple[int, str, Entry]] = []
        for path, process in list(self._earlier.items()):
            if process == self._process - 1:
                try:
                    entries += ((at, path.stem, each) for at, each in read_entries(path.read_bytes()))
                except OSError as error:
                    self._error = error
        if self._marks:
            raise Stalled(errno.EIO, "the disk had stalled")
        if self._error is not None:
            raise self._error
        entries.sort(key=lambda entry: entry[0])
        ordered = [each for _, _, each in entries if not isinstance(each, Doubted)]
        ended, last = {each.job for each in ordered}, {stem: each for _, stem, each in entries}
        doubted = {each.outcome.job: each for each in last.values() if isinstance(each, Doubted)}
        self.doubted = [
            (each.outcome, each)
            for job, each in doubted.items()
            if isinstance(each.outcome, Scored) and job not in ended
        ]
        # A failure may be taken back after another worker has given the same job a score.
        scored = {each.job for each in ordered if isinstance(each, Scored)}
        return [
            each for each in ordered if not (isinstance(each, Raised) and each.blames_machine and each.job in scored)
        ]

    def last_result(self, stem: Path) -> Scored | None:
        """That of a worker which has died. It leaves a disk that hangs."""
        entries: list[tuple[int, Entry]] = []

        def read() -> None:
            for side in (".0", ".1"):
                with contextlib.suppress(OSError):
                    entries.extend(deque(read_entries(stem.with_suffix(side).read_bytes()), maxlen=1))

        _attempt(read)
        _, last = max(entries, key=lambda entry: entry[0], default=(0, None))
        return last if isinstance(last, Scored) else None

    def add_last(self, entries: list[Raised]) -> None:
        """For a process that is ending, and has no worker left to write them. It leaves a disk that hangs."""
        writer = SpoolWriter(os.fsencode(self.new_stem()))

        def write() -> None:
            for entry in entries:
                writer.append(msgspec.msgpack.encode(entry))
            writer.close()

        _attempt(write)

    def forget_earlier(self) -> None:
        _remove_soon([*self._marks, *self._earlier])
        self._marks, self._earlier = [], {}

    def forget(self, stem: Path) -> None:
        _remove_soon([_mark_of(stem), stem.with_suffix(".0"), stem.with_suffix(".1")])


def read_entries(content: bytes) -> Iterator[tuple[int, Entry]]:
    """The intact results of one file's latest lap, each with the time at which it was written."""
    offset = 0
    first_lap = None
    while offset + _HEADER.size <= len(content):
        version, lap, written_ns, length = _HEADER.unpack_from(content, offset)
        if version != VERSION or first_lap not in (None, lap):
            return
        first_lap = lap
        offset += _HEADER.size + length
        try:
            entry = decode_reply(content[offset - length : offset])
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return
        if isinstance(entry, Entry):
            outcome = entry.outcome if isinstance(entry, Doubted) else entry
            if isinstance(outcome, Raised) or (outcome.record.is_intact() if outcome.record else outcome.is_loser):
                yield written_ns, entry


def _mark_of(stem: Path) -> Path:
    return MARKS / f"evoring-stalled-{hashlib.sha256(bytes(stem.parent)).hexdigest()[:16]}-{stem.name}"


def _attempt(work: Callable[[], None]) -> None:
    (thread := threading.Thread(target=work, daemon=True)).start()
    thread.join(STALLED_S)


def _remove_soon(paths: list[Path]) -> None:
    """On a thread, as the disk may hang."""
    threading.Thread(target=_remove, args=(paths,), daemon=True).start()


def _remove(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()
