"""The parents that orders name. The ring process writes each to the arena once, and a worker decodes it once."""

import itertools
import re
import struct
from collections import OrderedDict
from collections.abc import Iterable, Sequence

from evoring.evaluate.problem import Parent
from evoring.evaluate.workers.arena import Arena, Block, Segments
from evoring.model.record import Record

SPARE_BYTES = 2 * 1024 * 1024  # of parents that no order names, for each worker
SPARE_WORKERS = 16
CACHE_BYTES = 4 * 1024 * 1024  # in each worker
OVERHEAD_BYTES = 768
_NAME = struct.Struct("=16s16sIdiii")  # a record's id, digest, checksum and fitness, and the block of its body
_CONTENT_BYTES = 36  # of a name: those that tell one record from another
NAME_BYTES = _NAME.size
_keys_in = re.compile(b"(.{%d}).{%d}" % (_CONTENT_BYTES, NAME_BYTES - _CONTENT_BYTES), re.DOTALL).findall


class ParentStore:
    """The ring process's end. Records are known by their digests, or else by their refs."""

    def __init__(self, arena: Arena, workers: int) -> None:
        self._arena = arena
        self._names: dict[bytes, bytes] = {}
        self._blocks: dict[bytes, Block] = {}
        self._spare_bytes = self._room_bytes = SPARE_BYTES * min(workers, SPARE_WORKERS)

    @property
    def is_full(self) -> bool:
        return self._room_bytes < 0

    def names_of(self, families: Sequence[Sequence[Record]]) -> bytes:
        """Behind their first two, the children of an island have the same parents."""
        if len(families[0]) <= 2:
            return self.names(itertools.chain.from_iterable(families))
        parts, best, names = list[bytes](), families[0][:0], b""
        for family in families:
            if (rest := family[2:]) != best:
                best, names = rest, self.names(rest)
            parts += self.names(family[:2]), names
        return b"".join(parts)

    def names(self, records: Iterable[Record]) -> bytes:
        known = self._names.get
        return b"".join([known(record.digest or record.ref) or self._add(record) for record in records])

    def _add(self, record: Record) -> bytes:
        key = record.digest or record.ref
        block = self._blocks[key] = self._arena.put(record.body)
        self._room_bytes -= len(record.body) + OVERHEAD_BYTES
        name = self._names[key] = _NAME.pack(record.id, record.digest, record.checksum, record.fitness, *block)
        return name

    def keep_only(self, named: Iterable[Record]) -> None:
        for key in self._names.keys() - {record.digest or record.ref for record in named}:
            del self._names[key]
            self._arena.free(self._blocks.pop(key))
        self._room_bytes = max(self._spare_bytes, OVERHEAD_BYTES * len(self._names))


class ParentCache:
    """A worker's end. The oldest goes first, since keeping them in order of use costs more than it saves."""

    def __init__(self, segments: Segments) -> None:
        self._segments = segments
        self._cache: OrderedDict[bytes, Parent] = OrderedDict()
        self._cached, self._room_bytes = self._cache.get, CACHE_BYTES
        self._last = b"", 0, 0
        self._best: tuple[bytes, list[Parent]] = b"", []  # the names behind the first two, in the last long family

    def get(self, names: bytes, start: int, stop: int) -> list[Parent]:
        """Those whose names lie between two offsets."""
        self._last = names, start, stop
        if stop <= (middle := start + 2 * NAME_BYTES):
            return self._named(names, start, stop)
        if (rest := names[middle:stop]) != self._best[0]:
            self._best = rest, self._named(names, middle, stop)
        return self._named(names, start, middle) + self._best[1]

    def _named(self, names: bytes, start: int, stop: int) -> list[Parent]:
        found = list(map(self._cached, keys := _keys_in(names, start, stop)))
        if None in found:
            fields = _NAME.iter_unpack(names[start:stop])
            return [self._cached(key) or self._add(key, *each) for key, each in zip(keys, fields, strict=True)]
        return found  # type: ignore[return-value]

    def last_records(self) -> tuple[Record, ...]:
        """Those of the last `get`, whose job must still lack an outcome."""
        names, start, stop = self._last
        return tuple(
            Record(id, fitness, checksum, bytes(self._segments[segment][begin:end]), digest)
            for id, digest, checksum, fitness, segment, begin, end in _NAME.iter_unpack(names[start:stop])
        )

    def _add(self, key: bytes, id: bytes, digest: bytes, checksum: int, fitness: float, *block: int) -> Parent:
        segment, begin, end = block
        body: bytes = self._segments[segment][begin:end]  # type: ignore[assignment]  # decoded, not kept
        parent = self._cache[key] = Parent(Record(id, fitness, checksum, body, digest))
        self._room_bytes -= parent.size + OVERHEAD_BYTES
        while self._room_bytes < 0 and len(self._cache) > 2:
            self._room_bytes += self._cache.popitem(last=False)[1].size + OVERHEAD_BYTES
        return parent
