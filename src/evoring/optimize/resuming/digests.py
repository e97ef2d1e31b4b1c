"""Hashes a graph of objects alike in every process, which a serialisation would not. It may be of any depth."""

import copyreg
import hashlib
import sys
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

DIGITS = 16
DEPTH = 1_000_000  # an object may make new ones whenever it is asked for its state


class _Bytes(NamedTuple):
    view: memoryview


@dataclass(slots=True)
class _Visit:
    value: object
    parts: list[object]
    digests: list[bytes] = field(default_factory=list)


class Digester(ABC):
    def __init__(self) -> None:
        self.seen: dict[int, tuple[object, bytes]] = {}  # the object is held so that its id is not used again

    @abstractmethod
    def parts(self, value: Any) -> list[object] | None:
        """All that the value counts by, or None if that cannot be read."""

    def cycle(self, depth: int) -> bytes:
        """What stands for a reference back to the object that is being hashed at this depth."""
        return b"a cycle"

    def plain(self, value: object) -> object:
        """What is hashed in the value's place."""
        return value

    def note_unread(self, value: object) -> None:  # noqa: B027
        """The value counts by its type alone."""

    def note_whole(self, value: object, parts: list[object]) -> None:  # noqa: B027
        """All of the value's parts have been hashed."""

    def hash(self, value: object) -> str:
        stack = [_Visit(None, [value])]
        while True:
            visit = stack[-1]
            if len(visit.digests) < len(visit.parts):
                if digest := self._enter(visit.parts[len(visit.digests)], stack):
                    visit.digests.append(digest)
            elif len(stack) == 1:
                return visit.digests[0].hex()[:DIGITS]
            else:
                stack.pop()
                stack[-1].digests.append(self._leave(visit))

    def _enter(self, value: object, stack: list[_Visit]) -> bytes | None:
        """Gives the digest, or else begins a visit."""
        if (value := self.plain(value)) is None or type(value) in (bool, int, float, complex, str):
            is_huge = type(value) is int and value.bit_length() > 14_284  # Python refuses to write it in decimals
            return hashlib.sha256((f"{value:x}" if is_huge else ascii(value)).encode()).digest()
        if known := self.seen.get(id(value)):
            return known[1]
        if is_opaque(value) or len(stack) > DEPTH:
            self.note_unread(value)
            self.seen[id(value)] = value, hashlib.sha256(ascii(type(value).__name__).encode()).digest()
            return self.seen[id(value)][1]
        if isinstance(value, bytes | bytearray | _Bytes):
            return hashlib.sha256(value.view if isinstance(value, _Bytes) else value).digest()
        self.seen[id(value)] = value, self.cycle(len(stack))
        if (parts := self.parts(value)) is None:
            self.note_unread(value)
        stack.append(_Visit(value, parts or []))
        return None

    def _leave(self, visit: _Visit) -> bytes:
        value = visit.value
        self.note_whole(value, visit.parts)
        whole = b"".join(sorted(visit.digests) if isinstance(value, set | frozenset) else visit.digests)
        self.seen[id(value)] = value, hashlib.sha256(type(value).__name__.encode() + whole).digest()
        return self.seen[id(value)][1]


def is_opaque(value: object) -> bool:
    """Whether it is a proxy that raises even when asked for its class, as `isinstance` does."""
    with suppress(Exception):
        return not isinstance(value.__class__, type)
    return True


def reduced(value: Any) -> list[object] | None:
    """What a pickle would hold, or None if there can be none."""
    if isinstance(value, list | tuple | set | frozenset):
        return list(value)
    if isinstance(value, dict):
        return list(value.items())
    if parts := _of_array(value):
        return parts
    with suppress(Exception):  # any object may refuse, with any error
        reducer = copyreg.dispatch_table.get(type(value))
        found = reducer(value) if reducer else value.__reduce_ex__(4)
        return [list(part) if isinstance(part, Iterator) else part for part in found]
    return None


def _of_array(value: Any) -> list[object]:
    """What a numpy array reduces to, but without a copy of its data."""
    numpy = sys.modules.get("numpy")
    if not (numpy and type(value) is numpy.ndarray and value.dtype.kind in "biufc" and value.flags.forc and value.size):
        return []
    make, arguments, _ = numpy.empty(0).__reduce__()
    data = _Bytes(value.ravel(order="K").data)
    return [make, arguments, (1, value.shape, value.dtype, value.flags.fnc, data)]
