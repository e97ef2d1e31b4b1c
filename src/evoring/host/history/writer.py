"""Appends a peer's own rows to its latest segment."""

import contextlib
import os
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from evoring.host.history.files import Files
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
    """One thread adds blocks and another takes them, and each has its own count."""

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


class Writer:
    """Its methods block, and raise OSError."""

    def __init__(self, files: Files, backlog: Backlog, on_full_segment: Callable[[], None] = lambda: None) -> None:
        self._files = files
        self._backlog = backlog
        self._on_full_segment = on_full_segment
        self._segment: int | None = None  # a descriptor
        self._peer = self._rows = self._bytes = 0  # of that segment
        self._sync_at: float | None = None  # if some of it is not synced
        self._is_named = False  # its name is

    @property
    def sync_in_s(self) -> float | None:
        return None if self._sync_at is None else max(0.0, self._sync_at - time.monotonic())

    def sync_if_due(self) -> None:
        if self.sync_in_s == 0.0 and self._segment is not None:
            self._sync_at = time.monotonic() + SYNC_AFTER_S  # in case it fails
            self._sync(self._segment)
            self._sync_at = None

    def append(self) -> None:
        """Writes the blocks that wait now. What a full disk refuses is left for the next try."""
        if self._segment is not None and not os.fstat(self._segment).st_nlink:  # deleted, and perhaps the rest too
            self._files.list_again()
            self.close()
        for _ in range(len(self._backlog.blocks)):
            block = self._backlog.blocks[0]
            if self._segment is None or self._peer != block.peer or self._bytes >= self._files.segment_bytes:
                self._segment = self._begin(block.peer)
            frame = segments.frame_of(block.content, self._rows, block.rows, self._effort(block))
            self._bytes += (written := os.write(self._segment, frame.whole))
            if written < len(frame.whole):  # readers skip the torn frame
                raise OSError("short write")
            self._files.note_growth(self._files.being_written, [frame])
            self._rows, self._sync_at = frame.end, self._sync_at or time.monotonic() + SYNC_AFTER_S
            self._backlog.take()

    def close(self) -> None:
        descriptor, self._segment, self._files.being_written = self._segment, None, ""
        self._sync_at = None
        if descriptor is not None:
            try:
                self._sync(descriptor)
            finally:
                os.close(descriptor)

    def set_aside(self, peer: int) -> None:
        """Adds the backlog to a segment in memory."""
        name, content = self._files.latest_aside(peer, SEGMENT)
        frames, rows = list[segments.Frame](), self._files.sizes.get(name, 0)
        for _ in range(len(self._backlog.blocks)):
            block = self._backlog.take()
            frames.append(segments.frame_of(block.content, rows, block.rows, segments.QUICK))
            rows += block.rows
        if frames:
            self._files.set_aside(name, content + segments.joined(frames))
            if not content:  # later rows need a later name
                with contextlib.suppress(OSError):
                    self.close()

    def _sync(self, descriptor: int) -> None:
        os.fsync(descriptor)
        if not self._is_named and os.fstat(descriptor).st_nlink:
            self._files.sync_names()
            self._is_named = True

    def _begin(self, peer: int) -> int:
        files, finished = self._files, self._files.being_written
        self.close()
        if finished:
            self._on_full_segment()
        files.make_room(finished)
        files.path.mkdir(0o700, exist_ok=True)
        name = files.new_name(peer, SEGMENT)
        descriptor = os.open(files.path / name, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        self._peer, self._rows, self._bytes, files.being_written, files.sizes[name] = peer, 0, 0, name, 0
        self._is_named = False
        return descriptor

    def _effort(self, block: Encoded) -> segments.Effort:
        if self._backlog.fullness >= BEHIND_AT:
            return segments.NO_EFFORT
        is_a_flood = len(block.content) > max(HASTY_BYTES_PER_S * block.gathered_s, segments.LOOSE_BYTES)
        return segments.HASTY if is_a_flood else segments.QUICK
