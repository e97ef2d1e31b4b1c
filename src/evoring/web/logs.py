"""Reads the file that a peer prints to. Its launcher moves a full one to NAME.1, so the two bound its size."""

import itertools
import os
import re
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace

from evoring.model.errors import NotFound
from evoring.system.taps import TIME_FORMAT

MOST_LINES = 10_000
ANSWER_BYTES = 2 * 1024 * 1024
SEARCHED_BYTES = 32 * 1024 * 1024  # of each file
BLOCK_BYTES = 1024 * 1024  # the peer's loop waits for one at most

_LINE = re.compile(r"(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d) (?:peer(?: \d+)?|(evaluator)|evaluation (\w+)): (.*)", re.DOTALL)


class Wanted(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    lines: Annotated[int, msgspec.Meta(ge=1, le=MOST_LINES)] = 100  # the last
    id: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{0,32}\Z")] = ""  # or its beginning
    after: Annotated[int, msgspec.Meta(ge=0, le=2**53)] | None = None  # the `end` of an earlier answer
    before: Annotated[int, msgspec.Meta(ge=0, le=2**53)] | None = None  # that of an answer which was cut
    skip: Annotated[int, msgspec.Meta(ge=0, le=MOST_LINES)] = 0  # so many of the last lines before it


class Line(msgspec.Struct, frozen=True):
    time: float
    source: str  # "peer", "evaluation", or "evaluator" while that loads or breeds
    id: str | None
    text: str


class Log(msgspec.Struct, frozen=True):
    lines: list[Line]
    end: int
    is_cut: bool = False  # there are earlier lines that were wanted too


def read_own(wanted: Wanted) -> Log:
    """Raises NotFound."""
    if not os.path.isfile(path := os.readlink("/proc/self/fd/2")):
        raise NotFound("this peer prints to no file; look where its standard error goes")
    return read(Path(path), wanted)


def read(path: Path, wanted: Wanted) -> Log:
    end = _end_of(path)
    if wanted.before is not None and end < (end := wanted.before):  # it has been moved since
        return Log([], end, is_cut=True)
    spans = [(path, wanted.after or 0, end)]
    if wanted.after is None or wanted.after > end:
        spans = [(path, 0, end), (older := path.with_name(f"{path.name}.1"), wanted.after or 0, _end_of(older))]
    label = f" evaluation {wanted.id}".encode() * bool(wanted.id)
    found, size, is_cut = list[bytes](), 0, False
    for line in itertools.islice((line for span in spans for line in _backwards(*span, label)), wanted.skip, None):
        if is_cut := len(found) >= wanted.lines or (size := size + len(line)) > ANSWER_BYTES:
            break
        found.append(line)
    return Log(list(_parsed(found[::-1])), end, is_cut)


def in_full(ask: Callable[[Wanted], Log], wanted: Wanted) -> Log:
    """Asks again for what an answer had no room for."""
    lines = (log := ask(wanted)).lines
    while log.is_cut and log.lines and len(lines) < wanted.lines:
        log = ask(replace(wanted, lines=wanted.lines - len(lines), before=log.end, skip=len(lines)))
        lines = log.lines + lines
    at = 0.0  # an answer may begin with a line that has no time
    return replace(log, lines=[replace(each, time=(at := each.time or at)) for each in lines])


def _end_of(path: Path) -> int:
    """Of its last whole line."""
    with suppress(OSError), path.open("rb") as file:
        start = file.seek(max(0, file.seek(0, os.SEEK_END) - BLOCK_BYTES // 8))
        return start + file.read(BLOCK_BYTES // 8).rfind(b"\n") + 1
    return 0


def _backwards(path: Path, start: int, end: int, label: bytes) -> Iterator[bytes]:
    start, rest = max(start, end - SEARCHED_BYTES), b""
    with suppress(OSError), path.open("rb") as file:
        while end > start:
            size = min(BLOCK_BYTES, end - start)
            block, rest = os.pread(file.fileno(), size, end := end - size) + rest, b""
            if end > start:
                rest, _, block = block.partition(b"\n")
            if label in block:
                yield from (
                    line for line in reversed(block.split(b"\n")) if line and line.startswith(label, 19 * bool(label))
                )


def _parsed(lines: list[bytes]) -> Iterator[Line]:
    """A line without a label is the peer's own, such as one of a traceback, and has the time of the last."""
    at, stamp = 0.0, ""
    for line in (each.decode(errors="replace") for each in lines):
        if not (match := _LINE.fullmatch(line)):
            yield Line(at, "peer", None, line)
            continue
        if stamp != (stamp := match[1]):
            with suppress(ValueError, OverflowError):
                at = time.mktime(time.strptime(stamp, TIME_FORMAT))
        yield Line(at, "evaluation" if match[3] else match[2] or "peer", match[3], match[4])
