"""A peer's folder of the history: its own files and its copies of others', within a limit."""

import functools
import math
import os
import shutil
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from evoring.host.absence import exists
from evoring.host.history import folder
from evoring.migrate.history_lines import LINES, lines_in
from evoring.model import rotation, segments
from evoring.model.history import DESCENT, ROTATED, SEGMENT, WITH_ROWS, order_of, size_of
from evoring.model.syncing import sync

SEGMENT_BYTES = 2_000_000
IDLE_S = 15.0  # a copy that has not grown for so long is packed
FREE_BYTES = 10e9  # that a history leaves on its disk, once it has its least size
ASIDE_BYTES = 64_000_000
UNWANTED = 2**62  # the size that a full folder claims of a segment which it would delete at once


class Files:
    """Its methods block, and raise OSError."""

    def __init__(self, path: Path, limit_bytes: float, least_bytes: float = math.inf) -> None:
        self.path = path
        self.segment_bytes = min(SEGMENT_BYTES, limit_bytes / 4)
        self.being_written = ""
        self.times = 1.0  # the limit, for a peer that holds more than its share of others' rows
        self.unread: dict[str, Path] = {}  # the files whose sizes are not known
        self._is_named = False  # the folder's own name is synced
        self._limit_bytes, self._least_bytes = limit_bytes, least_bytes
        self._stopped_at = math.inf  # its size when the disk became short of room
        self._aside: dict[str, bytes] = {}  # files that are only in memory
        self._on_disk: dict[str, int] = {}  # the bytes of each segment
        self._loose: dict[str, float] = {}  # the segments that need packing, and when each last grew

    @property
    def _room_bytes(self) -> float:
        """It stops growing on a disk that fills. It does not shrink, since whatever has filled that may soon go."""
        limit_bytes, least_bytes = self.times * self._limit_bytes, self.times * self._least_bytes
        if (used := sum(self._on_disk.values())) >= least_bytes - 2 * self.segment_bytes:
            with suppress(OSError):
                is_short = shutil.disk_usage(self.path).free < FREE_BYTES
                self._stopped_at = min(self._stopped_at, used + self.segment_bytes) if is_short else math.inf
        return min(limit_bytes, max(least_bytes, self._stopped_at)) - self.segment_bytes

    @functools.cached_property
    def sizes(self) -> dict[str, int]:
        paths, self._on_disk, self._loose, self.unread = folder.paths(self.path, "*"), {}, {}, {}
        on_disk = {name: self._size(name, path) for name, path in paths.items()}
        return {name: size_of(name, content) for name, content in self._aside.items()} | on_disk

    def _size(self, name: str, path: Path) -> int:
        """A file that cannot be read holds up no other, and is listed with the least size."""
        try:
            size, is_loose = folder.end_of(path) if name.endswith(SEGMENT) else (folder.size_of(path), False)
            self._on_disk |= {name: path.stat().st_size} if name.endswith(WITH_ROWS) else {}
        except OSError:
            self.unread[name] = path
            return 1
        self._loose |= {name: time.monotonic()} if is_loose else {}
        self.unread.pop(name, None)
        return size

    def known_sizes(self) -> dict[str, int] | None:
        """For any thread, since it asks no disk. None if the folder has yet to be listed."""
        return None if (sizes := vars(self).get("sizes")) is None else dict(sizes)

    def read_sizes(self) -> None:
        """Those that are not known yet."""
        self.sizes.update({name: self._size(name, path) for name, path in list(self.unread.items())})

    def list_again(self) -> None:
        vars(self).pop("sizes", None)

    def new_name(self, peer: int, suffix: str) -> str:
        return name_after(self.sizes, peer, suffix)

    def find(self, pattern: str, offset: int) -> dict[str, bytes]:
        found = folder.find(self.path, pattern, offset)
        for name in [name for name in found if not found[name] and name != self.being_written]:
            if offset < self.sizes.get(name, 0):  # its end is damaged, and a larger copy can now mend that
                self.sizes[name] = folder.intact_end_of(self.path / name)
        return found | {name: content for name, content in self._aside.items() if folder.matches(name, pattern)}

    def latest_aside(self, peer: int, suffix: str) -> tuple[str, bytes]:
        """A file in memory that may still grow, or else a new one."""
        for name, content in reversed(self._aside.items()):
            if folder.matches(name, f"{peer}-*{suffix}") and len(content) < self.segment_bytes:
                return name, content
        return self.new_name(peer, suffix), b""

    def set_aside(self, name: str, content: bytes) -> None:
        """The oldest make room, which have had the most time to get their copies."""
        self._aside[name], self.sizes[name] = content, size_of(name, content)
        while len(self._aside) > 1 and sum(map(len, self._aside.values())) > ASIDE_BYTES:
            oldest = next(iter(self._aside))
            del self._aside[oldest], self.sizes[oldest]

    def write_aside(self) -> None:
        for name, content in list(self._aside.items()):
            self.put(name, content)
            del self._aside[name]

    def add(self, name: str, content: bytes) -> None:
        """If the disk refuses it, its copies are made from memory."""
        try:
            self.put(name, content)
            self.sizes[name] = size_of(name, content)
            self._aside.pop(name, None)
        except OSError:
            self.set_aside(name, content)

    def read_back(self, name: str) -> int:
        """As `History.read_back`."""
        if not (held := self.sizes.get(name, 0)) or not name.endswith(SEGMENT) or name in self._aside:
            return held or self.keep(name, 0, b"")
        intact = 0
        for frame in self._frames(name):
            intact = frame.end if frame.first <= intact else intact
        return intact

    def keep(self, name: str, offset: int, content: bytes) -> int:
        """As `History.keep`."""
        held = self.sizes.get(name, 0)
        if name in self.unread:
            raise OSError(f"{name} cannot be read")
        if not held and self._would_rotate(name):
            self._note_rotated(name, [])
            return UNWANTED
        if name.endswith(ROTATED) and any(0 < order_of(name)[0] < each for each in self._marks_of(order_of(name)[1])):
            return UNWANTED
        if not content or name == self.being_written:
            return held
        if name.endswith(SEGMENT):
            if offset < held and name not in self._aside:
                return self._merge(name, segments.frames_in(content))
            if offset > held or not (frames := segments.in_order(segments.frames_in(content), held)):
                return held
            self._extend(name, frames)
        elif name.endswith(ROTATED) and (rows := rotation.decode(content)):
            self._note_rotated(name, rows)
        else:
            size = len(lines_in(content) or b"") if name.endswith(LINES) else size_of(name, content)
            if size <= held:
                return held
            self.put(name, content)
            for other in folder.forms_of(name)[1:]:
                (self.path / other).unlink(missing_ok=True)
            self.sizes[name] = size
        size = self.sizes[name]
        if not held:
            self.make_room()
        return size

    def discard(self, name: str, size: int) -> None:
        if self.sizes.get(name) == size and name != self.being_written:
            for form in folder.forms_of(name):
                (self.path / form).unlink(missing_ok=True)
            for by_name in (self.sizes, self.unread, self._aside, self._on_disk, self._loose):
                by_name.pop(name, None)

    def note_growth(self, name: str, frames: list[segments.Frame]) -> None:
        self.sizes[name] = frames[-1].end
        self._on_disk[name] = self._on_disk.get(name, 0) + sum(len(frame.whole) for frame in frames)
        if name in self._loose or any(frame.is_loose for frame in frames):
            self._loose[name] = time.monotonic()

    def make_room(self, finished: str = "") -> None:
        """Packs the segments that do not grow any more, and deletes the oldest that pass the limit."""
        sizes = self.sizes
        for name, grew_at in list(self._loose.items()):
            if name == finished or (name != self.being_written and time.monotonic() - grew_at > IDLE_S):
                self._pack(name)
        closed = {name: size for name, size in self._on_disk.items() if name != self.being_written}
        excess = sum(closed.values()) - self._room_bytes
        for name in sorted(closed, key=order_of) if excess > 0 else ():
            self._note_rotated(name, self._rows_in(name))
            self.discard(name, sizes[name])
            self._drop_descents_before(*order_of(name))
            if (excess := excess - closed[name]) <= 0:
                break

    def put(self, name: str, content: bytes) -> None:
        self.path.mkdir(0o700, exist_ok=True)
        draft = self.path / "draft"
        try:
            _write_synced(draft, "wb", content)
            draft.replace(self.path / name)
        finally:
            draft.unlink(missing_ok=True)
        self.sync_names()
        if name.endswith(WITH_ROWS):
            self._on_disk[name] = len(content)

    def sync_names(self) -> None:
        sync(self.path)
        if not self._is_named:
            sync(self.path.parent)
            self._is_named = True

    def _frames(self, name: str) -> list[segments.Frame]:
        return segments.in_order(segments.frames_in(folder.find(self.path, name).get(name, b"")))

    def _merge(self, name: str, given: list[segments.Frame]) -> int:
        """Fills the gaps that damage has left. Gives the size."""
        merged = segments.in_order([*(here := self._frames(name)), *given])
        if segments.count_rows(merged) > segments.count_rows(here):
            self.put(name, segments.joined(merged))
            self._loose[name] = time.monotonic()
        self.sizes[name] = merged[-1].end if merged else 0
        return self.sizes[name]

    def _extend(self, name: str, frames: list[segments.Frame]) -> None:
        path, held = self.path / name, self.sizes.get(name, 0)
        if held and (found := folder.size_of(path) if exists(path) else 0) < held:
            self.sizes[name] = found
            raise OSError("the copy was damaged")
        self.path.mkdir(0o700, exist_ok=True)
        _write_synced(path, "ab", segments.joined(frames))
        if not held:
            self.sync_names()
        self.note_growth(name, frames)

    def _pack(self, name: str) -> None:
        """A disk that is too full for that must still get to rotate. A torn file stays so, for readers to report."""
        del self._loose[name]
        try:
            frames = segments.in_order(segments.frames_in(content := (self.path / name).read_bytes()))
            if frames and segments.read_trailer(content) == (frames[-1].end, frames[-1].is_loose):
                self.put(name, segments.joined(segments.packed(frames)))
        except OSError:
            return

    def _would_rotate(self, name: str) -> bool:
        """Whether the folder has no room for another segment, and has only later ones."""
        if not name.endswith(WITH_ROWS) or name == self.being_written:
            return False
        is_full = sum(self._on_disk.values()) - self._on_disk.get(self.being_written, 0) > self._room_bytes * 0.99
        return is_full and order_of(name) < min(map(order_of, self._on_disk))

    def _rows_in(self, name: str) -> list[rotation.Rotated]:
        """A segment's or a mark's. One that cannot be read must not keep the folder from making room."""
        with suppress(OSError):
            if name.endswith(ROTATED):
                return rotation.decode(self.find(name, 0).get(name, b""))
            return list(rotation.rows_of(self._frames(name)))
        return []

    def _note_rotated(self, name: str, rows: list[rotation.Rotated]) -> None:
        """One mark takes the place of that peer's others."""
        time, peer = order_of(name)
        if f"{peer}-0{ROTATED}" not in self.sizes:
            self.add(f"{peer}-0{ROTATED}", b"\n")
        if rows and time:
            marks = [f"{peer}-{each}{ROTATED}" for each in sorted({time, *self._marks_of(peer)})]
            self.add(marks[-1], rotation.encode(rows + [each for mark in marks for each in self._rows_in(mark)]))
            for mark in marks[:-1]:
                self.discard(mark, self.sizes.get(mark, 0))

    def _marks_of(self, peer: int) -> list[int]:
        """The times of its rotated segments."""
        marks = (order_of(name) for name in self.sizes if name.endswith(ROTATED))
        return [time for time, of in marks if time and of == peer]

    def _drop_descents_before(self, time: int, peer: int) -> None:
        """That peer's, and those of peers that have no rows here, with which they would go."""
        if earlier := [name for name in self.sizes if name.endswith(DESCENT) and order_of(name)[0] < time]:
            with_rows = {order_of(name)[1] for name in self.sizes if name.endswith(WITH_ROWS)} - {peer}
            for name in earlier:
                if order_of(name)[1] not in with_rows:
                    self.discard(name, 1)


def name_after(names: Iterable[str], peer: int, suffix: str, time_ms: int = 0) -> str:
    """Later than any of these, whatever the clock says, as the order of names is the order of rotation.

    The time of a segment is odd only if it is given, so that no segment which goes by the clock takes such a name.
    """
    times = [order_of(name)[0] + 1 for name in names if name.startswith(f"{peer}-")]
    least = max([time_ms or int(time.time() * 1000), *times])
    return f"{peer}-{least + (suffix == SEGMENT and least % 2 != bool(time_ms))}{suffix}"


def _write_synced(path: Path, mode: str, content: bytes) -> None:
    with open(path, mode, opener=functools.partial(os.open, mode=0o600)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
