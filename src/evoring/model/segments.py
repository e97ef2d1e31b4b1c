"""A segment of the history is a series of *frames*, each with one compressed `Block` of rows.

A frame has a checksum, and says which of the segment's rows it holds. So damage costs only the frames that it touches,
copies fill each other's gaps, and each holder may merge small frames without the others knowing. A frame ends with a
*trailer*, by which the end of a file shows how many rows the file has.
"""

import itertools
import struct
import zlib
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

from evoring.model.rows import Block, Evaluation

MAGIC = b"\xffrw\xfe"  # which no UTF-8 text contains
_HEAD = struct.Struct("<III?")  # after the magic and the checksum: the first row, the rows, the length, is it loose
_END = struct.Struct("<I?")  # the trailer, before its own checksum: the rows so far, is it loose
_BEFORE_HEAD = len(MAGIC) + 4
TRAILER_BYTES = _END.size + 4
LOOSE_BYTES = 64_000  # a smaller block compresses badly by itself
PACKED_BYTES = 256_000  # before compression

Effort = tuple[int, int]  # zlib's level and strategy
THOROUGH, QUICK = (6, zlib.Z_DEFAULT_STRATEGY), (1, zlib.Z_DEFAULT_STRATEGY)
HASTY, NO_EFFORT = (1, zlib.Z_HUFFMAN_ONLY), (0, zlib.Z_DEFAULT_STRATEGY)


class Frame(NamedTuple):
    first: int
    end: int  # one past its last row
    is_loose: bool  # it should be merged with its neighbours once the segment has stopped growing
    whole: bytes  # as it is stored

    def encoded(self) -> bytes:
        return zlib.decompress(self.whole[_BEFORE_HEAD + _HEAD.size : -TRAILER_BYTES], -zlib.MAX_WBITS)


def frame_of(encoded: bytes, first: int, rows: int, effort: Effort) -> Frame:
    compressor = zlib.compressobj(effort[0], wbits=-zlib.MAX_WBITS, strategy=effort[1])
    payload = compressor.compress(encoded) + compressor.flush()
    is_loose = len(encoded) < LOOSE_BYTES and effort != THOROUGH
    head = _HEAD.pack(first, rows, len(payload), is_loose)
    checksum = zlib.crc32(payload, zlib.crc32(head)).to_bytes(4, "little")
    whole = b"".join([MAGIC, checksum, head, payload, _trailer(first + rows, is_loose)])
    return Frame(first, first + rows, is_loose, whole)


def frames_in(content: bytes) -> list[Frame]:
    """The intact ones, in any part of a segment."""
    frames, view, at = [], memoryview(content), content.find(MAGIC)
    while 0 <= at <= len(content) - _BEFORE_HEAD - _HEAD.size:
        first, rows, length, is_loose = _HEAD.unpack_from(content, head := at + _BEFORE_HEAD)
        stop = head + _HEAD.size + length
        is_intact = zlib.crc32(view[head:stop]).to_bytes(4, "little") == content[head - 4 : head]
        if is_intact:
            whole = b"".join([view[at:stop], _trailer(first + rows, is_loose)])
            frames.append(Frame(first, first + rows, is_loose, whole))
        at = content.find(MAGIC, stop if is_intact else at + 1)
    return frames


def read_trailer(end_of_file: bytes) -> tuple[int, bool] | None:
    """How many rows the file has, and whether its last frame is loose. None if it is torn."""
    if len(trailer := end_of_file[-TRAILER_BYTES:]) < TRAILER_BYTES:
        return None
    end, is_loose = _END.unpack_from(trailer)
    return (end, is_loose) if trailer == _trailer(end, is_loose) else None


def in_order(frames: Iterable[Frame], held: int = 0) -> list[Frame]:
    """Sorts frames by their first row, and drops those that add nothing to the others or to the first `held` rows."""
    needed = []
    for frame in sorted(frames, key=lambda each: (each.first, -each.end)):
        if frame.end > held:
            needed.append(frame)
            held = frame.end
    return needed


def joined(frames: Iterable[Frame]) -> bytes:
    return b"".join(map(attrgetter("whole"), frames))


def count_rows(frames: list[Frame]) -> int:
    """How many distinct rows the frames hold. This function and the next two take frames that are `in_order`."""
    return sum(frame.end - frame.first - repeated for frame, repeated in _overlaps(frames))


def rows_in(frames: list[Frame]) -> Iterator[Evaluation]:
    """A frame is decoded only when its turn comes."""
    blocks = (Block.decode(frame.encoded()).rows()[repeated:] for frame, repeated in _overlaps(frames))
    return itertools.chain.from_iterable(blocks)


def packed(frames: list[Frame]) -> Iterator[Frame]:
    """Merges the loose ones that are next to each other."""
    block, first, size_bytes = Block(), 0, 0
    for frame in [*frames, None]:
        goes_on = frame and frame.is_loose and frame.first == first + len(block.ids) and size_bytes < PACKED_BYTES
        if block.ids and not goes_on:
            yield frame_of(block.encode(), first, len(block.ids), THOROUGH)
            block, size_bytes = Block(), 0
        if frame and frame.is_loose:
            first = first if block.ids else frame.first
            block.extend(Block.decode(encoded := frame.encoded()))
            size_bytes += len(encoded)
        elif frame:
            yield frame


def _overlaps(frames: list[Frame]) -> Iterator[tuple[Frame, int]]:
    reached = 0
    for frame in frames:
        yield frame, max(0, reached - frame.first)
        reached = frame.end


def _trailer(end: int, is_loose: bool) -> bytes:
    return (fields := _END.pack(end, is_loose)) + zlib.crc32(fields).to_bytes(4, "little")
