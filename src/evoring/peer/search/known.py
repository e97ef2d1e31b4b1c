"""The ids that a peer knows to have been evaluated: the recent ones in memory, and the rest on disk.

An id's first two bytes are its *bucket*, so a range of the ring is a range of buckets whoever owns it. A bucket is a
string of marks, each the last six bytes of an id, oldest first. Its count says how many it has ever taken. Two replicas
take the same ids in nearly the same order, so the one with the lower count lacks only the other's tail.

The disk's work is rationed. In a *flood*, ids come faster than buckets are moved, so each move carries more of them.
Look-ups on disk are rationed too, but each that finds its id earns more. So all are made while they prevent repeats.
If the ids in memory prevent none either, only a *sample* of the buckets takes new ids and is searched. Its finds stand
for those of the rest, so all ids are remembered again as soon as that would prevent repeats.
"""

import asyncio
import itertools
import math
import sqlite3
import struct
from collections.abc import Iterator, Sequence

from evoring.model.candidate import ID_BYTES
from evoring.peer.search.packed import pack, unpack
from evoring.peer.storage import meta
from evoring.peer.storage.store import Store
from evoring.peer.waiting import now

KEY = "known"
SINCE = "known/since"  # the ids that have come since the table was saved, packed
WHOLE_EVERY = 12  # the table is saved whole once they are one in so many of the ids in memory
BUCKETS = 1 << 16
MARK_BYTES = 6  # a new id is taken for a known one in 1 of 25 runs of a billion
IN_MEMORY = 200_000  # twice as many are a flood
IN_A_FLOOD = 4_000_000  # beyond these, moves do not pause; beyond twice as many, new ids are not taken
REMEMBERED = 16_000_000  # three replicas of 5 million a peer, in about 150 MB
MOVE_IDS = 20_000  # to disk, in one transaction, and at most so many buckets:
MOVE_BUCKETS = 250
MOVED_BUCKETS_PER_S = 1500
LOOK_UPS_PER_S = 2000
LOOK_UPS_PER_FIND = 2000  # so look-ups are left out only while under 0.05% of them would find their id
LOOK_UPS_SAVED_UP = 100_000
LEFT_OUT_SHOWS_S = 60.0
SAMPLED = 16  # one bucket in so many
SAMPLES_FOR_S = 1.0  # after the account was last empty, unless an id is found

Tails = dict[int, tuple[int, bytes]]  # by bucket: its count, and its last marks

_ENTRY = struct.Struct(f">H{ID_BYTES - 2 - MARK_BYTES}x{MARK_BYTES}s")
_IS_SAMPLED = bytes([byte % SAMPLED == 0 for byte in range(256)])


def entries(packed: bytes) -> Iterator[tuple[int, bytes]]:
    """The bucket and the mark of each id."""
    return _ENTRY.iter_unpack(packed)


def _sample_of(packed: bytes) -> list[bytes]:
    starts = itertools.compress(range(0, len(packed), ID_BYTES), packed[1::ID_BYTES].translate(_IS_SAMPLED))
    return [packed[start : start + ID_BYTES] for start in starts]


def key_of(bucket: int) -> str:
    return f"{KEY}/{bucket:04x}"


class KnownIds:
    def __init__(self, store: Store) -> None:
        self.has_forgotten = self._had_forgotten = False  # the latter is as saved
        self._store = store
        self._recent: dict[int, bytes] = {}
        self._recent_ids = 0
        self._older: dict[int, int] = {}  # by bucket: its count, less the marks in memory
        self._changed = False
        self._since: bytearray | None = None  # None if the table is to be saved whole
        self._moving = asyncio.Lock()
        self._look_ups: float = LOOK_UPS_SAVED_UP
        self._worth: float = LOOK_UPS_SAVED_UP  # the same account for all ids that are claimed
        self._looked_at = self._left_out_at = self._claimed_at = self._samples_until = -math.inf
        self._has_sampled = False

    @property
    def forgetting(self) -> bool:
        return self.has_forgotten or now() < self._left_out_at + LEFT_OUT_SHOWS_S

    @property
    def is_sampling(self) -> bool:
        """Only while claims outrun the ration, and under 0.05% of them are for a known id."""
        return -math.inf < self._samples_until > now()

    @property
    def is_flooded(self) -> bool:
        return self._recent_ids > 2 * IN_MEMORY

    async def load(self) -> None:
        if saved := await self._store.get(KEY, tuple[dict[int, int], dict[int, bytes], bool]):
            counts, self._recent, self.has_forgotten = saved
            self._recent_ids = sum(map(len, self._recent.values())) // MARK_BYTES
            for bucket, count in counts.items():
                self._set_count(bucket, count)
            self._since = bytearray()
            self.add(await self._store.get(SINCE, bytes) or b"")

    async def save(self, commit_delay_s: float, is_last: bool) -> None:
        """A flood is soon moved to disk anyway, so only an exit is worth saving it for.

        A move needs no save: the ids are then both on disk and in the saved table.
        """
        if not (self._changed or (is_last and self.is_flooded)):
            return
        values: dict[str, object] = {SINCE: bytes(self._since or b"")}
        if self._since is None or self.is_flooded or self.has_forgotten != self._had_forgotten:
            is_whole = is_last or not self.is_flooded
            recent, counts = dict(self._recent) if is_whole else {}, dict(self._older)
            counts |= {bucket: counts.get(bucket, 0) + len(marks) // MARK_BYTES for bucket, marks in recent.items()}
            values = {KEY: (counts, recent, self.has_forgotten), SINCE: b""}
            self._since, self._had_forgotten = bytearray() if is_whole else None, self.has_forgotten

        def write(connection: sqlite3.Connection) -> bool:
            for key, value in values.items():
                meta.put(connection, key, value)
            return True

        self._changed = False
        if not await self._store.write(write, commit_delay_s):
            self._changed, self._since = True, None

    def counts_from(self, first_bucket: int, buckets: int) -> list[int]:
        span = range(first_bucket, first_bucket + buckets)
        counts = list(map(self._older.get, span, itertools.repeat(0))) if self._older else [0] * buckets
        for bucket in filter(self._recent.__contains__, span) if self._recent else ():
            counts[bucket - first_bucket] += len(self._recent[bucket]) // MARK_BYTES
        return counts

    def note_claim(self, ids: int) -> None:
        time = now()
        self._worth = min(self._worth + (time - self._claimed_at) * LOOK_UPS_PER_S, LOOK_UPS_SAVED_UP) - ids
        self._claimed_at = time
        if self._worth <= 0:
            self._worth, self._samples_until = 0.0, time + SAMPLES_FOR_S

    def recent_among(self, ids: Sequence[bytes]) -> list[bytes]:
        ids, marks_of = _sample_of(pack(ids)) if self.is_sampling else ids, self._recent.get
        is_held = [marks_of(bucket, b"").rfind(mark) % MARK_BYTES == 0 for bucket, mark in entries(pack(ids))]
        self._earn(found := list(itertools.compress(ids, is_held)))
        return found

    def _earn(self, found: list[bytes]) -> int:
        if not found:
            return 0
        earned = LOOK_UPS_PER_FIND * (len(found) + self._has_sampled * (SAMPLED - 1) * len(_sample_of(pack(found))))
        self._worth, self._samples_until = self._worth + earned, -math.inf
        return earned

    def to_look_up(self, ids: Sequence[bytes]) -> list[bytes]:
        """Those that may be on disk, or none if the ration is used up."""
        if not self._older:
            return []
        time, older = now(), self._older.get
        self._look_ups = min(self._look_ups + (time - self._looked_at) * LOOK_UPS_PER_S, LOOK_UPS_SAVED_UP)
        self._looked_at = time
        if self._look_ups <= 0:
            self._left_out_at = time
            return []
        weight, ids = (SAMPLED, _sample_of(pack(ids))) if self.is_sampling else (1, ids)
        wanted = list(itertools.compress(ids, [older(bucket, 0) > 0 for bucket, _ in entries(pack(ids))]))
        self._look_ups -= weight * len(wanted)
        return wanted

    async def older_among(self, ids: Sequence[bytes]) -> list[bytes]:
        def read(connection: sqlite3.Connection) -> list[bool]:
            return [_row(connection, bucket).rfind(mark) % MARK_BYTES == 0 for bucket, mark in entries(pack(ids))]

        found = list(itertools.compress(ids, await self._store.read(read) or ()))
        self._look_ups += self._earn(found)
        return found

    def add(self, packed: bytes) -> None:
        """An id that is held twice only skews a count, so a flood is not searched for those that are here."""
        if self.is_sampling and packed:
            packed, self._has_sampled, self.has_forgotten = pack(_sample_of(packed)), True, True
        recent, marks_of, added = self._recent, self._recent.get, len(packed) // ID_BYTES
        if self._recent_ids > 2 * IN_A_FLOOD:
            self.has_forgotten, added = True, 0
        elif self.is_flooded:
            for bucket, mark in entries(packed):
                recent[bucket] = marks_of(bucket, b"") + mark
        else:
            for bucket, mark in entries(packed):
                if (marks := marks_of(bucket, b"")).rfind(mark) % MARK_BYTES:
                    recent[bucket] = marks + mark
                else:
                    added -= 1
        self._recent_ids += added
        self._changed |= added > 0
        if added and self._since is not None:
            self._since += packed
            if WHOLE_EVERY * len(self._since) > ID_BYTES * min(self._recent_ids, IN_MEMORY):
                self._since = None

    def merge(self, tails: Tails) -> int:
        """Gives the number of ids that it has added to those in memory."""
        before = self._recent_ids
        for bucket, (count, marks) in tails.items():
            mine = self._recent.get(bucket, b"")
            self._recent[bucket] = joined = _join(mine, marks)
            self._recent_ids += (len(joined) - len(mine)) // MARK_BYTES
            self._set_count(bucket, max(self._older.get(bucket, 0) + len(mine) // MARK_BYTES, count))
            self._changed, self._since = True, None
        return self._recent_ids - before

    async def tail(self, bucket: int, lacking: int) -> bytes:
        """Twice what they lack, since the order differs a little."""
        size, recent = 2 * lacking * MARK_BYTES, self._recent.get(bucket, b"")
        if size > len(recent) and self._older.get(bucket, 0) > 0:
            recent = (await self._store.read(lambda connection: _row(connection, bucket)) or b"") + recent
        return recent[-size:]

    async def move_to_disk(self, for_s: float) -> None:
        """At the rationed pace, until the rest fit in memory or the time is up."""
        ends = now() + for_s
        while (began := now()) < ends and await self._move():
            if self._recent_ids < IN_A_FLOOD:
                await asyncio.sleep(began + MOVE_BUCKETS / MOVED_BUCKETS_PER_S - now())

    async def make_room(self, ids: int) -> None:
        """Move as many to disk at once, unless fewer leave the rest fitting in memory."""
        while ids > 0 and (moved := await self._move()):
            ids -= moved

    def _set_count(self, bucket: int, count: int) -> None:
        if (older := count - len(self._recent.get(bucket, b"")) // MARK_BYTES) or bucket in self._older:
            self._older[bucket] = older

    async def _move(self) -> int:
        """Buckets take turns, and ids leave memory only once they are written. Gives how many have left."""
        async with self._moving:
            if self._recent_ids <= IN_MEMORY:
                return 0
            is_full = sum(self._older.values()) + self._recent_ids > REMEMBERED
            moving, moved = {}, 0
            for bucket, marks in itertools.islice(self._recent.items(), MOVE_BUCKETS):
                moving[bucket] = marks
                if (moved := moved + len(marks) // MARK_BYTES) >= MOVE_IDS:
                    break
            written = await self._write(moving, is_full)
            if not written and not self.is_flooded:
                return 0
            self.has_forgotten |= is_full or not written
            for bucket, marks in moving.items():
                self._older[bucket] = self._older.get(bucket, 0) + len(marks) // MARK_BYTES
                if later := self._recent.pop(bucket)[len(marks) :]:
                    self._recent[bucket] = later
            self._recent_ids, self._changed = self._recent_ids - moved, True
            return moved

    async def _write(self, moving: dict[int, bytes], is_full: bool) -> bool:
        def work(connection: sqlite3.Connection) -> bool:
            for bucket, marks in moving.items():
                older = _row(connection, bucket)
                keep = max(len(older), len(marks)) if is_full else 0
                overlaps = marks[:MARK_BYTES] in older  # after a crash or a merge
                meta.put(connection, key_of(bucket), (_join(older, marks) if overlaps else older + marks)[-keep:])
            return True

        return bool(await self._store.write(work))


def _row(connection: sqlite3.Connection, bucket: int) -> bytes:
    return meta.get(connection, key_of(bucket), bytes) or b""


def _join(older: bytes, newer: bytes) -> bytes:
    if not older:
        return newer
    return older + pack(itertools.filterfalse(set(unpack(older, MARK_BYTES)).__contains__, unpack(newer, MARK_BYTES)))
