"""Appends a peer's own rows to its latest segment.

A block first gets its place in a segment in memory, which needs no disk. So rows that a disk refuses, or on which it
hangs, can be copied under the names and offsets that they will have here, and no reader gets them twice.
"""

import contextlib
import errno
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from evoring.host.history.files import ASIDE_BYTES, Files, name_after
from evoring.model import segments
from evoring.model.history import SEGMENT

BACKLOG_BYTES = 64_000_000
SYNC_AFTER_S = 5.0  # a row may have no other copy, and a power cut is to cost at most 15 s of them
BEHIND_AT = 1 / 8  # of that; blocks are then written as they are
HASTY_BYTES_PER_S = 4_000_000  # beyond which the search for repeats would take over a tenth of a core


class Encoded(NamedTuple):
    """A `Block`."""

    peer: int
    rows: int
    content: bytes
    gathered_s: float  # how long its rows took to come


class Backlog:
    """Blocks are added and taken by different threads, so each side has its own count."""

    def __init__(self) -> None:
        self.blocks: deque[Encoded] = deque()
        self._added_bytes = self._taken_bytes = 0

    @property
    def fullness(self) -> float:
        return (self._added_bytes - self._taken_bytes) / BACKLOG_BYTES

    def add(self, block: Encoded) -> None:
        if self.fullness < 1:
            self._added_bytes += len(block.content)
            self.blocks.append(block)

    def take(self) -> Encoded:
        self._taken_bytes += len((block := self.blocks.popleft()).content)
        return block


@dataclass
class Segment:
    name: str
    peer: int
    frames: list[segments.Frame] = field(default_factory=list)
    size_bytes: int = 0
    written: int = 0  # frames
    is_spoilt: bool = False  # its file has failed, and is to be replaced


class Writer:
    """`place` and `in_memory` are for any thread. The other methods block, and raise OSError."""

    def __init__(self, files: Files, backlog: Backlog, on_full_segment: Callable[[], None] = lambda: None) -> None:
        self._files = files
        self._backlog = backlog
        self._on_full_segment = on_full_segment
        self._segments: list[Segment] = []  # the one that is being written, and any later ones
        self._last_name = ""
        self._was_refused = False  # the last write
        self._lock = threading.Lock()  # never held across a call to the disk
        self._descriptor: int | None = None  # of the first segment
        self._sync_at: float | None = None  # if some of it is not synced
        self._is_named = False  # its name is

    @property
    def sync_in_s(self) -> float | None:
        return None if self._sync_at is None else max(0.0, self._sync_at - time.monotonic())

    def sync_if_due(self) -> None:
        if self.sync_in_s == 0.0 and self._descriptor is not None:
            self._sync_at = time.monotonic() + SYNC_AFTER_S  # in case it fails
            self._sync(self._descriptor)
            self._sync_at = None

    def place(self) -> None:
        """Moves the oldest block of the backlog, if there is one, into a segment."""
        with self._lock:
            if not self._backlog.blocks:
                return
            effort, block, kept = self._effort(self._backlog.blocks[0]), self._backlog.take(), self._segments
            if not kept or kept[-1].peer != block.peer or kept[-1].size_bytes >= self._files.segment_bytes:
                self._last_name = name_after([self._last_name, *(self._files.known_sizes() or ())], block.peer, SEGMENT)
                kept.append(Segment(self._last_name, block.peer))
            frames = kept[-1].frames
            frames.append(segments.frame_of(block.content, frames[-1].end if frames else 0, block.rows, effort))
            kept[-1].size_bytes += len(frames[-1].whole)
            while len(kept) > 2 and sum(each.size_bytes for each in kept) > ASIDE_BYTES:
                del kept[1]  # of those that wait, it has had the most time to get its copies

    def in_memory(self, only_unwritten: bool) -> dict[str, list[segments.Frame]]:
        with self._lock:
            wanted = (each for each in self._segments if each.written < len(each.frames) or not only_unwritten)
            return {each.name: list(each.frames) for each in wanted}

    def append(self) -> None:
        """Writes the blocks that wait now. What the disk refuses is left for the next try."""
        if self._descriptor is not None and not os.fstat(self._descriptor).st_nlink:  # perhaps the rest is deleted too
            self._files.list_again()
            self.close()
        if blocks := len(self._backlog.blocks):
            self._files.read_sizes()  # new names must be later than those on the disk
        try:
            self._write_segments(self._was_refused)  # a segment that may have torn frames takes no more
        finally:
            for _ in range(blocks):
                self.place()
        self._write_segments(ends_the_last=False)

    def close(self) -> None:
        """Later rows go into a new segment, unless this one still lacks some."""
        descriptor, self._descriptor, self._files.being_written = self._descriptor, None, ""
        self._sync_at = None
        if descriptor is None:
            return
        try:
            self._sync(descriptor)
        finally:
            with self._lock:
                if (first := self._segments[0]).written == len(first.frames):
                    del self._segments[0]
                first.is_spoilt = True
            os.close(descriptor)

    def _write_segments(self, ends_the_last: bool) -> None:
        self._was_refused = True
        while self._segments:
            is_complete = ends_the_last or len(self._segments) > 1
            self._write(segment := self._segments[0])
            if not is_complete:
                break
            self.close()
            self._on_full_segment()
            self._files.make_room(segment.name)
        self._was_refused = False

    def _write(self, segment: Segment) -> None:
        if self._descriptor is None:
            self._descriptor = self._open(segment)
        for frame in segment.frames[segment.written :]:
            try:
                if os.write(self._descriptor, frame.whole) < len(frame.whole):  # readers skip the torn frame
                    raise OSError(errno.ENOSPC, "short write")
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    with contextlib.suppress(OSError):
                        self.close()
                raise
            segment.written += 1
            self._sync_at = self._sync_at or time.monotonic() + SYNC_AFTER_S
            self._files.note_growth(segment.name, [frame])

    def _sync(self, descriptor: int) -> None:
        os.fsync(descriptor)
        if not self._is_named and os.fstat(descriptor).st_nlink:
            self._files.sync_names()
            self._is_named = True

    def _open(self, segment: Segment) -> int:
        files, name = self._files, segment.name
        files.make_room()
        files.path.mkdir(0o700, exist_ok=True)
        if segment.is_spoilt:
            files.put(name, segments.joined(frames := list(segment.frames)))
            segment.written, files.sizes[name] = len(frames), frames[-1].end
        descriptor = os.open(files.path / name, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        files.sizes.setdefault(name, 0)
        files.being_written, self._is_named = name, False
        return descriptor

    def _effort(self, block: Encoded) -> segments.Effort:
        if self._backlog.fullness >= BEHIND_AT:
            return segments.NO_EFFORT
        is_a_flood = len(block.content) > max(HASTY_BYTES_PER_S * block.gathered_s, segments.LOOSE_BYTES)
        return segments.HASTY if is_a_flood else segments.QUICK
