"""The ids that are granted and not yet known, kept and settled by batch.

Only a replica that is asked needs to find a grant by its id. So the grants that others pass on stay packed, at no cost
for each id, until a claim arrives for their segment.
"""

import itertools
import math
from collections.abc import Collection, Container, Iterator, Sequence

from evoring.peer.membership.config import Config, Span
from evoring.peer.search.packed import by_segment, pack, unpack

MEMORY_BYTES = 40_000_000  # a peer that is alone has no other to make its results safe
BATCH_BYTES = 300
INDEXED_ID_BYTES = 100

Grant = tuple[int, int, int]  # the breeder, its incarnation, and the number of its claim
Batch = tuple[Grant, bytes]  # with the packed ids, which are of one segment


class Grants:
    def __init__(self) -> None:
        self.holders: dict[bytes, Grant] = {}  # the latest grant of each id that is indexed
        self._indexed: dict[Grant, list[bytes]] = {}
        self._packed: dict[Span, dict[Grant, bytes]] = {}

    def add(self, grant: Grant, ids: Sequence[bytes]) -> None:
        self._indexed.setdefault(grant, []).extend(ids)
        self.holders.update(zip(ids, itertools.repeat(grant)))

    def add_packed(self, span: Span, grant: Grant, ids: bytes) -> None:
        batches = self._packed.setdefault(span, {})
        if ids not in (held := batches.get(grant, b"")):
            batches[grant] = held + ids

    def index(self, span: Span, spans: Container[Span]) -> None:
        """Call before deciding on a segment. `spans` are the ring's present ones: an earlier one may overlap it."""
        for each in [each for each in self._packed if each == span or each not in spans]:
            for grant, ids in self._packed.pop(each).items():
                self.add(grant, unpack(ids))

    def ids_of(self, grant: Grant) -> Sequence[bytes]:
        """Those that are indexed."""
        return self._indexed.get(grant, ())

    def batches(self, config: Config) -> Iterator[Batch]:
        for batches in self._packed.values():
            yield from batches.items()
        for grant, ids in self._indexed.items():
            yield from ((grant, pack(part)) for part in by_segment(config, ids))

    def all(self) -> set[Grant]:
        return set(self._indexed).union(*self._packed.values())

    def pop(self, grant: Grant) -> bytes:
        """Its ids, packed. Another grant of the same id stays."""
        ids, holders = self._indexed.pop(grant, ()), self.holders
        for id in ids:
            if (holder := holders.pop(id, grant)) != grant:
                holders[id] = holder
        return pack(ids) + pack([batches.pop(grant) for batches in self._packed.values() if grant in batches])

    def excess(self) -> list[Grant]:
        """The oldest of each table, in proportion, if they take too much memory."""
        size_bytes = BATCH_BYTES * len(self._indexed) + INDEXED_ID_BYTES * len(self.holders)
        size_bytes += sum(BATCH_BYTES * len(each) + sum(map(len, each.values())) for each in self._packed.values())
        share = max(0.0, 1 - MEMORY_BYTES / max(size_bytes, 1))
        tables: list[Collection[Grant]] = [self._indexed, *self._packed.values()]
        return [grant for table in tables for grant in itertools.islice(table, math.ceil(share * len(table)))]
