"""Ids in bulk. They travel and rest *packed*, end to end in one string, and are sorted to divide them by segment."""

import bisect
import functools
import struct
from collections.abc import Iterable, Sequence

from evoring.model.candidate import ID_BYTES
from evoring.peer.membership.config import Config, Span

AT_ONCE = 128

pack = b"".join


def unpack(packed: bytes, width: int = ID_BYTES) -> Sequence[bytes]:
    if len(packed) == width:
        return (packed,)
    if len(packed) <= (step := AT_ONCE * width):
        return _layout(len(packed) // width, width).unpack(packed)
    return [each for start in range(0, len(packed), step) for each in unpack(packed[start : start + step], width)]


def by_segment(config: Config, ids: Iterable[bytes]) -> Iterable[list[bytes]]:
    rest, start = sorted(ids), 0
    if len(rest) == 1:
        return (rest,)
    segments: dict[Span, list[bytes]] = {}
    while start < len(rest):
        span = config.span_of(rest[start])
        limit = span[1].to_bytes(8)
        end = bisect.bisect(rest, limit, start) if rest[start] < limit else len(rest)  # the last segment wraps round
        segments.setdefault(span, []).extend(rest[start:end])
        start = end
    return segments.values()


@functools.cache
def _layout(count: int, width: int) -> struct.Struct:
    return struct.Struct(f"{width}s" * count)
