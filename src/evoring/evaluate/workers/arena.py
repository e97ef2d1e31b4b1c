"""Memory that the ring process writes once and all its workers read: orders, and the parents that they name.

It is System V memory, which no limit on files or on /dev/shm touches. A segment is marked for removal as soon as it is
made, so it goes with the last process that has it, and only the pages that were written take room.
"""

import ctypes
import os
from collections import defaultdict

SEGMENT_BYTES = 32 * 1024 * 1024  # over the largest record
_PRIVATE, _REMOVE, _OWNER_ONLY, _NO_RESERVE = 0, 0, 0o600, 0o10000
_libc = ctypes.CDLL(None, use_errno=True)
_libc.shmget.argtypes = ctypes.c_int, ctypes.c_size_t, ctypes.c_int
_libc.shmat.restype = ctypes.c_ssize_t

Block = tuple[int, int, int]  # its segment, and where its content begins and ends


class Segments(dict[int, memoryview]):
    """By id. Each is attached at first use."""

    def __missing__(self, id: int) -> memoryview:
        address = _checked(_libc.shmat(id, None, 0))
        view = self[id] = memoryview((ctypes.c_char * SEGMENT_BYTES).from_address(address)).cast("B")
        return view

    def view(self, block: Block) -> memoryview:
        return self[block[0]][block[1] : block[2]]


class Arena:
    """The writer's end. Blocks come in powers of two, and a freed one serves the next of its size."""

    def __init__(self) -> None:
        self.segments = Segments()
        self._free: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        self._segment, self._used = 0, SEGMENT_BYTES

    def put(self, content: bytes) -> Block:
        size = len(content)
        free = self._free[bits := (size | 64).bit_length()]
        segment, start = free.pop() if free else self._carve(1 << bits)
        self.segments[segment][start : start + size] = content
        return segment, start, start + size

    def free(self, block: Block) -> None:
        segment, start, end = block
        self._free[(end - start | 64).bit_length()].append((segment, start))

    def close(self) -> None:
        """No view of a segment may be used after this."""
        while self.segments:
            _libc.shmdt(ctypes.byref(ctypes.c_char.from_buffer(self.segments.popitem()[1])))

    def _carve(self, size: int) -> tuple[int, int]:
        if self._used + size > SEGMENT_BYTES:
            self._segment, self._used = _checked(_libc.shmget(_PRIVATE, SEGMENT_BYTES, _OWNER_ONLY | _NO_RESERVE)), 0
            try:
                self.segments[self._segment]
            finally:
                _libc.shmctl(self._segment, _REMOVE, None)
        self._used += size
        return self._segment, self._used - size


def _checked(result: int) -> int:
    if result == -1:
        raise OSError(ctypes.get_errno(), f"no shared memory for the evaluators: {os.strerror(ctypes.get_errno())}")
    return result
