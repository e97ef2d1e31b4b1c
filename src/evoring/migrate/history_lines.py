"""Up to format 3, a segment of the history was JSON lines in gzip, and its size was the bytes of those lines.

The segment that was being written had no .gz. None grows any more, so they stay as they are and are copied whole.
"""

import gzip
import os
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

Row = TypeVar("Row")

LINES, OPEN_LINES = ".jsonl.gz", ".jsonl"
USUAL_BYTES = 4_000_000  # at most


def lines_in(content: bytes) -> bytes | None:
    """None if it is damaged."""
    with suppress(gzip.BadGzipFile, EOFError, zlib.error):
        return gzip.decompress(content)
    return None


def rows_in(lines: bytes, row: type[Row]) -> list[Row]:
    """A crash or a full disk may have torn a line."""
    rows, decode = [], msgspec.json.Decoder(row).decode
    for line in lines.splitlines():
        try:
            rows.append(decode(line))
        except (msgspec.DecodeError, UnicodeError):
            continue
    return rows


def rewritten(content: bytes, row: type[Row], change: Callable[[Row], Row]) -> bytes:
    lines = [msgspec.json.encode(change(each)) + b"\n" for each in rows_in(lines_in(content) or b"", row)]
    return gzip.compress(b"".join(lines), 6, mtime=0)


def size_on_disk(path: Path) -> int:
    if path.name.endswith(OPEN_LINES):
        return path.stat().st_size
    with path.open("rb") as file:  # gzip ends with the length of what it holds
        size = int.from_bytes(os.pread(file.fileno(), 4, max(0, path.stat().st_size - 4)), "little")
        # One that is cut short ends with anything. Any whole copy is then larger, and takes its place.
        return size if size <= USUAL_BYTES else len(lines_in(file.read()) or b"") or 1
