"""Notices when an evaluation has changed an object of the space, so that no later evaluation gets the changed object.

The function gets the very objects of the space, because programs compare them by identity and they may be large. The
worker compares each object's pickle before and after an evaluation, and is replaced by a fresh fork if they differ.

Reading a large array after every evaluation would be slow. A fork shares its pages with its parent until it writes to
them, so the kernel can vouch for an array: a first write causes a page fault, and leaves a page that is not shared.
That no longer holds once the worker has made a fork of its own.
"""

import io
import mmap
import os
import pickle  # noqa: TID251 (nothing is ever loaded from these pickles)
import resource
import sys
import zlib
from collections.abc import Iterable
from contextlib import suppress
from types import FunctionType, MethodType, ModuleType
from typing import Any

from evoring.evaluate.checks.stateless import hides_a_state
from evoring.optimize.resuming.digests import is_opaque
from evoring.optimize.space import Array, Choice, Float, Int, List, Space

SMALL_BYTES = 4 * mmap.PAGESIZE  # a buffer of at most this size is always read
_PRESENT, _SHARED_MEMORY, _EXCLUSIVE = 1 << 63, 1 << 61, 1 << 56  # bits of /proc/self/pagemap
_State = tuple[bytes, list[int]]

_forked: set[int] = set()  # the processes that have made a fork
os.register_at_fork(after_in_parent=lambda: _forked.add(os.getpid()), after_in_child=_forked.clear)


class _Describer(pickle.Pickler):
    """Code, and whatever cannot be pickled, is described by its address."""

    is_unsure = False  # it has met an object whose state it could not read

    def reducer_override(self, value: Any) -> Any:
        if value is int:
            return NotImplemented
        if (numpy := sys.modules.get("numpy")) and type(value) is numpy.memmap:
            value = numpy.asarray(value)  # a subclass of arrays would copy its contents into the pickle
        try:
            reduced = None if isinstance(value, type | FunctionType | ModuleType) else value.__reduce_ex__(5)
        except Exception:
            reduced, self.is_unsure = None, self.is_unsure or is_opaque(value) or hides_a_state(value)
        return reduced if isinstance(reduced, tuple) else (int, (id(value),))


class Mutations:
    def __init__(self) -> None:
        self._first: dict[int, _State] = {}  # by address
        self._pickled, self._buffers = io.BytesIO(), list[pickle.PickleBuffer]()
        self._describer = _Describer(self._pickled, 5, buffer_callback=self._buffers.append)
        self._shared_at: dict[tuple[int, int], int] = {}  # by address and size: the count of page faults at the time

    def watch(self, objects: Iterable[object]) -> None:
        for each in objects:
            if id(each) not in self._first:
                self._first[id(each)] = self._state(each)

    def has_changed(self, objects: Iterable[object]) -> bool:
        return any(self._state(each) != self._first[id(each)] for each in objects)

    def _state(self, value: object) -> _State:
        self._pickled.truncate(self._pickled.seek(0))
        try:
            self._describer.is_unsure = False
            self._describer.dump(value)
            if self._describer.is_unsure:
                return os.urandom(16), []
            return self._pickled.getvalue(), [self._digest(each.raw()) for each in self._buffers]
        except RecursionError:
            return os.urandom(16), []  # what cannot be compared counts as changed
        finally:
            self._describer.clear_memo()
            self._buffers.clear()

    def _digest(self, data: memoryview) -> int:
        """The first and last pages of a buffer also hold other things, so they are read in any case."""
        if data.readonly:
            return len(data)
        if len(data) > SMALL_BYTES and os.getpid() not in _forked and self._is_unwritten(data):
            return zlib.crc32(data[-mmap.PAGESIZE :], zlib.crc32(data[: mmap.PAGESIZE]))
        return zlib.crc32(data)

    def _is_unwritten(self, data: memoryview) -> bool:
        import numpy  # the caller of `minimize` may not have imported it

        address = numpy.frombuffer(data, numpy.uint8).__array_interface__["data"][0]
        faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        if self._shared_at.get((address, len(data))) != faults:
            first, end = address // mmap.PAGESIZE + 1, (address + len(data)) // mmap.PAGESIZE
            with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
                pagemap.seek(8 * first)
                pages = numpy.frombuffer(pagemap.read(8 * (end - first)), numpy.uint64)
            if (pages & (_PRESENT | _SHARED_MEMORY | _EXCLUSIVE) != _PRESENT).any():
                return False
            self._shared_at[address, len(data)] = faults
        return True


def parameter_within(value: object, whole: Space) -> Space | None:
    """A `Float` or its like that this value holds, other than by a reference to the whole space."""
    found: list[Space] = []

    class Finder(_Describer):
        def persistent_id(self, part: Any) -> int | None:
            if part is not value and (part is whole or isinstance(part, MethodType)):
                return 0
            if isinstance(part, Float | Int | Choice | List | Array):
                found.append(part)
            return 0 if found else None

    with suppress(RecursionError):
        Finder(io.BytesIO(), 5, buffer_callback=lambda buffer: None).dump(value)
    return found[0] if found else None
