"""A ring of shared memory through which one worker hands its results over, with no system call.

A *row* is an encoded `Scored`. A *position* holds the bytes of all rows so far, and in its low bits their count, so
that one word tells both. A row that finds no room goes through the worker's stream, and so nobody waits for the ring.
"""

import struct

from evoring.evaluate.protocol import NO_PROGRESS, ROWS_READ, ROWS_WRITTEN, Scored, decode_rows, progress_in

RING_BYTES = 60_000  # fewer rows than the low bits can count
BLOCK_BYTES = len(NO_PROGRESS) + RING_BYTES
LARGEST_BYTES = RING_BYTES // 8
_COUNT_BITS = 16
_ARRAY = struct.Struct(">BH")  # begins an array in MessagePack


class RowWriter:
    def __init__(self, block: memoryview) -> None:
        self._ring, self._words = block[len(NO_PROGRESS) :], progress_in(block)
        self._position = self._offset = 0

    def put(self, row: bytes) -> bool:
        """Whether there was room."""
        size, start = len(row), self._offset
        position = self._position + (size << _COUNT_BITS) + 1
        if size > LARGEST_BYTES or (position - self._words[ROWS_READ]) >> _COUNT_BITS > RING_BYTES:
            return False
        if (end := start + size) <= RING_BYTES:
            self._ring[start:end] = row
        else:
            end -= RING_BYTES
            self._ring[start:], self._ring[:end] = row[:-end], row[-end:]
        self._offset = end
        self._words[ROWS_WRITTEN] = self._position = position
        return True


class RowReader:
    def __init__(self, block: memoryview) -> None:
        self._ring, self._words = block[len(NO_PROGRESS) :], progress_in(block)
        self.position = self._offset = 0

    def read(self, up_to: int) -> list[Scored]:
        if up_to <= self.position:
            return []
        size, count = divmod(up_to - self.position, 1 << _COUNT_BITS)
        start, end = self._offset, self._offset + size
        rows = b"".join((_ARRAY.pack(0xDC, count), self._ring[start:end], self._ring[: max(0, end - RING_BYTES)]))
        self._offset = end % RING_BYTES
        self._words[ROWS_READ] = self.position = up_to
        return decode_rows(rows)
