"""The archive entries on this peer's disk, with an index in memory. The index shows only what is synced."""

import asyncio
import bisect
import contextlib
import sqlite3
import struct
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.ring.placement import segment_of
from evoring.peer.storage import archive, schema

Rank = tuple[float, bytes]  # score, id

BUCKETS = 16
LEAST_CHARGE_BYTES = 4096  # so that the disk budget also bounds the index of tiny candidates
SCRUB_AFTER_S = 3.0  # the restart comes first
SCRUB_BATCH = 32
SCRUB_PAUSE_S = 0.1
SCRUB_EVERY_S = 6 * 3600.0


def bucket_of(id: bytes) -> int:
    return id[-1] % BUCKETS


class Segment:
    """The entries of one segment of the key space, which all belong on the same peers."""

    def __init__(self) -> None:
        self.entries: dict[bytes, tuple[float, int]] = {}  # score and size
        self.digests = [0] * BUCKETS
        self.size_bytes = 0

    def toggle(self, id: bytes, score: float) -> None:
        odd_score = int.from_bytes(struct.pack("<d", score + 0.0)) * 2 + 1
        self.digests[bucket_of(id)] ^= int.from_bytes(id[7:15]) * odd_score % (2**61 - 1)

    def ranks(self) -> list[Rank]:
        return [(score, id) for id, (score, _) in self.entries.items()]


class Shelf:
    def __init__(self, ctx: Context) -> None:
        self.segments: dict[int, Segment] = {}
        self.ranking: list[Rank] = []  # worst first
        self.arriving: Counter[bytes] = Counter()  # being fetched or synced, so not to be asked for again
        self.on_added: Callable[[Rank], None] = lambda rank: None
        self.on_damaged: Callable[[bytes], object] = lambda id: None
        self._ctx = ctx

    @property
    def size_bytes(self) -> int:
        return sum(segment.size_bytes for segment in self.segments.values())

    def score(self, id: bytes) -> float | None:
        entry = self._entry(id)
        return entry[0] if entry else None

    def first_that_fit(self, ids: Sequence[bytes], room_bytes: int) -> list[bytes]:
        """At least one, if any is here."""
        chosen = []
        for id in ids:
            if room_bytes > 0 and (entry := self._entry(id)):
                chosen.append(id)
                room_bytes -= entry[1]
        return chosen

    def lacks(self, rank: Rank) -> bool:
        held = self.score(rank[1])
        return held is None or held < rank[0]

    def top(self, count: int) -> list[Rank]:
        return self.ranking[: -count - 1 : -1]

    @contextlib.contextmanager
    def expecting(self, ids: Sequence[bytes]) -> Iterator[None]:
        self.arriving.update(ids)
        yield
        self.arriving -= Counter(ids)

    async def load(self) -> None:
        labels = await self._ctx.store.read(archive.labels) or []
        for label in sorted(labels, key=lambda label: label[1] * self._ctx.sign):
            self._add(*label)

    async def put(self, records: Sequence[Record], patience_s: float = 0.0) -> bool:
        """Whether each, or a better evaluation of it, is now synced here."""
        if not all(record.is_intact() for record in records):
            return False
        sign = self._ctx.sign
        with self.expecting([record.id for record in records]):
            stored = await self._ctx.store.write(lambda connection: archive.put(connection, records, sign), patience_s)
        for label in stored or ():
            self._add(*label)
        return stored is not None

    async def get(self, ids: Sequence[bytes]) -> list[Record]:
        """Those that are here and intact. A damaged one is forgotten, so that it is fetched again."""
        held = [id for id in ids if self.score(id) is not None]

        def work(connection: sqlite3.Connection) -> list[Record | None]:
            return [archive.get(connection, id) for id in held]

        records = await self._ctx.store.read(work) if held else []
        for id, record in zip(held, records or (), strict=False):
            if record is None and self._forget(id):
                self.on_damaged(id)
        return [record for record in records or () if record]

    async def drop(self, ranks: Sequence[Rank]) -> None:
        """Forgets before it deletes, so that nothing is confirmed on a copy that is about to go."""
        dropped = [(id, score * self._ctx.sign) for score, id in ranks if self.score(id) == score and self._forget(id)]
        await self._ctx.store.write(lambda connection: archive.delete(connection, dropped))

    async def scrub(self) -> None:
        """Read everything, best first, so that damage is found while other copies exist."""
        await asyncio.sleep(SCRUB_AFTER_S)
        while True:
            ids = [id for _, id in reversed(self.ranking)]
            for start in range(0, len(ids), SCRUB_BATCH):
                await self.get(ids[start : start + SCRUB_BATCH])
                await asyncio.sleep(SCRUB_PAUSE_S)
            await self._ctx.store.read(schema.verify)
            await asyncio.sleep(SCRUB_EVERY_S)

    def _entry(self, id: bytes) -> tuple[float, int] | None:
        segment = self.segments.get(segment_of(id, self._ctx.run.peers))
        return segment.entries.get(id) if segment else None

    def _add(self, id: bytes, fitness: float, size: int) -> None:
        score = fitness * self._ctx.sign + 0.0
        if self.score(id) == score:
            return
        self._forget(id)
        index = segment_of(id, self._ctx.run.peers)
        segment = self.segments.get(index) or self.segments.setdefault(index, Segment())
        size = max(size, LEAST_CHARGE_BYTES)
        segment.entries[id] = (score, size)
        segment.size_bytes += size
        segment.toggle(id, score)
        bisect.insort(self.ranking, (score, id))
        self.on_added((score, id))

    def _forget(self, id: bytes) -> bool:
        index = segment_of(id, self._ctx.run.peers)
        segment = self.segments.get(index)
        if segment is None or id not in segment.entries:
            return False
        score, size = segment.entries.pop(id)
        segment.size_bytes -= size
        segment.toggle(id, score)
        del self.ranking[bisect.bisect_left(self.ranking, (score, id))]
        if not segment.entries:
            del self.segments[index]
        return True
