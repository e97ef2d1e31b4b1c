"""Which rows of the history were deleted for room. A mark lists them, so that no lost row passes for one."""

import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

import msgspec

from evoring.model.rows import Block
from evoring.model.segments import Frame


class Rotated(NamedTuple):
    """Consecutive rows of one session."""

    session: int
    shift: int  # a row's number, less its place
    first: int  # these two are numbers
    last: int


def rows_of(frames: Iterable[Frame]) -> Iterator[Rotated]:
    for frame in frames:
        with suppress(msgspec.DecodeError, UnicodeError, zlib.error):
            for each in Block.decode(frame.encoded()).stretches:
                if first := each.number:
                    yield Rotated(each.session, each.place and first - each.place, first, first + each.rows - 1)


def encode(rows: Iterable[Rotated]) -> bytes:
    return msgspec.json.encode(_joined(rows))


def decode(mark: bytes) -> list[Rotated]:
    """One that is empty or damaged vouches for no row."""
    with suppress(msgspec.DecodeError, UnicodeError):
        return _joined(msgspec.json.decode(mark, type=list[Rotated]))
    return []


def size_of(mark: bytes) -> int:
    return 1 + sum(each.last - each.first + 1 for each in decode(mark))


def _joined(rows: Iterable[Rotated]) -> list[Rotated]:
    joined: list[Rotated] = []
    for each in sorted(each for each in rows if each.first <= each.last):
        if joined and joined[-1][:2] == each[:2] and each.first <= joined[-1].last + 1:
            joined[-1] = joined[-1]._replace(last=max(joined[-1].last, each.last))
        else:
            joined.append(each)
    return joined
