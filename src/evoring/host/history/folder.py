"""Reads a folder of the history. Every function raises OSError."""

import gzip
import os
from fnmatch import fnmatchcase
from pathlib import Path

from evoring.host.absence import exists
from evoring.migrate.history_lines import LINES, OPEN_LINES, size_on_disk
from evoring.model import history, segments
from evoring.model.history import FAILURES, NAME, ROTATED, SEGMENT

HISTORY = "history"  # in the data folder
TAIL_BYTES = 8_000


def sizes(folder: Path) -> dict[str, int]:
    """As `History.sizes`."""
    return {name: size_of(path) for name, path in paths(folder, "*").items()}


def find(folder: Path, pattern: str, offset: int = 0) -> dict[str, bytes]:
    """As `History.find`."""
    return {name: _content(path, offset) for name, path in paths(folder, pattern).items()}


def paths(folder: Path, pattern: str) -> dict[str, Path]:
    """A crash may have left a segment of lines in both forms. The uncompressed one then has every row."""
    if NAME.fullmatch(pattern):
        files = [file for file in forms_of(pattern) if exists(folder / file)]
    else:
        files = sorted(os.listdir(folder), reverse=True) if exists(folder) else []
    named = {file + ".gz" * file.endswith(OPEN_LINES): file for file in files}
    return {name: folder / named[name] for name in sorted(named) if matches(name, pattern) and NAME.fullmatch(name)}


def forms_of(name: str) -> list[str]:
    return [name, name.removesuffix(".gz")] if name.endswith(LINES) else [name]


def matches(name: str, pattern: str) -> bool:
    """`fnmatch` would keep a compiled pattern for each of the last 32,768 files that were asked for by name."""
    return name == pattern if NAME.fullmatch(pattern) else fnmatchcase(name, pattern)


def size_of(path: Path) -> int:
    if path.name.endswith(SEGMENT):
        return end_of(path)[0]
    if path.name.endswith((FAILURES, ROTATED)):
        return history.size_of(path.name, path.read_bytes())
    return size_on_disk(path) if path.name.endswith((LINES, OPEN_LINES)) else 1


def end_of(segment: Path) -> tuple[int, bool]:
    """How many rows it has, and whether it needs packing."""
    with segment.open("rb", buffering=0) as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - segments.TRAILER_BYTES))
        return segments.read_trailer(file.read()) or (intact_end_of(segment), True)


def intact_end_of(segment: Path) -> int:
    return max((frame.end for frame in segments.frames_in(segment.read_bytes())), default=0)


def _content(path: Path, offset: int) -> bytes:
    if offset and path.name.endswith(SEGMENT):
        return _tail(path, offset)
    return gzip.compress(path.read_bytes(), 1) if path.name.endswith(OPEN_LINES) else path.read_bytes() or b"\n"


def _tail(segment: Path, offset: int) -> bytes:
    """It reads little more than it gives, since a slow peer's segment has thousands of frames."""
    with segment.open("rb", buffering=0) as file:
        size, wanted = file.seek(0, os.SEEK_END), TAIL_BYTES
        while True:
            frames = segments.frames_in(os.pread(file.fileno(), wanted, max(0, size - wanted)))
            if wanted >= size or (frames and frames[0].first <= offset):
                return segments.joined(segments.in_order(frames, offset))
            wanted *= 8
