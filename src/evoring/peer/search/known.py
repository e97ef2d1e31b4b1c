"""The ids that a peer knows to have been evaluated: the recent ones in memory, and the rest on disk.

An id's first two bytes are its *bucket*, so a range of the ring is a range of buckets whoever owns it. A bucket is a
string of marks, each the last six bytes of an id, oldest first. Its count says how many it has ever taken. Two replicas
take the same ids in nearly the same order, so the one with the lower count lacks only the other's tail.
"""

import itertools
import sqlite3
from collections.abc import Iterator

from evoring.peer.storage import meta
from evoring.peer.storage.store import Store

KEY = "known"
BUCKETS = 1 << 16
MARK_BYTES = 6  # a new id is taken for a known one in 1 of 25 runs of a billion
IN_MEMORY = 200_000
REMEMBERED = 16_000_000  # three replicas of 5 million a peer, in 100 MB
MOVE_IDS = 2000  # to disk, in one transaction

Tails = dict[int, tuple[int, bytes]]  # by bucket: its count, and its last marks


def bucket_of(id: bytes) -> int:
    return int.from_bytes(id[:2]) * BUCKETS >> 16


def key_of(bucket: int) -> str:
    return f"{KEY}/{bucket:04x}"


class KnownIds:
    def __init__(self, store: Store) -> None:
        self.counts: dict[int, int] = {}
        self.forgetting = False
        self._store = store
        self._recent: dict[int, bytes] = {}
        self._recent_ids = 0
        self._changed = False

    async def load(self) -> None:
        if saved := await self._store.get(KEY, tuple[dict[int, int], dict[int, bytes], bool]):
            self.counts, self._recent, self.forgetting = saved
            self._recent_ids = sum(map(len, self._recent.values())) // MARK_BYTES

    async def save(self, commit_delay_s: float) -> None:
        if self._changed:
            self._changed = False
            if not await self._store.put(KEY, (dict(self.counts), dict(self._recent), self.forgetting), commit_delay_s):
                self._changed = True

    def counts_from(self, first_bucket: int, buckets: int) -> list[int]:
        return list(map(self.counts.get, range(first_bucket, first_bucket + buckets), itertools.repeat(0)))

    def is_recent(self, id: bytes) -> bool:
        return _holds(self._recent.get(bucket_of(id), b""), id[-MARK_BYTES:])

    def has_older(self, bucket: int) -> bool:
        return self.counts.get(bucket, 0) * MARK_BYTES > len(self._recent.get(bucket, b""))

    async def is_older(self, id: bytes) -> bool:
        return bool(
            await self._store.read(lambda connection: _holds(_row(connection, bucket_of(id)), id[-MARK_BYTES:]))
        )

    def add(self, id: bytes) -> None:
        bucket, mark = bucket_of(id), id[-MARK_BYTES:]
        if not _holds(marks := self._recent.get(bucket, b""), mark):
            self._recent[bucket], self.counts[bucket] = marks + mark, self.counts.get(bucket, 0) + 1
            self._recent_ids, self._changed = self._recent_ids + 1, True

    def merge(self, tails: Tails) -> None:
        for bucket, (count, marks) in tails.items():
            mine = self._recent.get(bucket, b"")
            self._recent[bucket] = joined = _join(mine, marks)
            self._recent_ids += (len(joined) - len(mine)) // MARK_BYTES
            self.counts[bucket] = max(self.counts.get(bucket, 0), count)
            self._changed = True

    async def tail(self, bucket: int, their_count: int) -> bytes:
        """Twice what they lack, since the order differs a little."""
        size, recent = 2 * (self.counts[bucket] - their_count) * MARK_BYTES, self._recent.get(bucket, b"")
        if size > len(recent) and self.has_older(bucket):
            recent = (await self._store.read(lambda connection: _row(connection, bucket)) or b"") + recent
        return recent[-size:]

    async def move_to_disk(self) -> None:
        """Until the rest fit in memory. Buckets take turns, and ids leave memory only once they are written."""
        while self._recent_ids > IN_MEMORY:
            is_full = sum(self.counts.values()) > REMEMBERED
            moving, size = {}, 0
            for bucket, marks in self._recent.items():
                moving[bucket] = marks
                if (size := size + len(marks)) >= MOVE_IDS * MARK_BYTES:
                    break
            written = await self._write(moving, is_full)
            if not written and self._recent_ids < 2 * IN_MEMORY:
                return
            self.forgetting |= is_full or not written
            for bucket, marks in moving.items():
                later = self._recent.pop(bucket, b"")
                if later.startswith(marks):  # unless another call has moved them
                    later, self._recent_ids = later[len(marks) :], self._recent_ids - len(marks) // MARK_BYTES
                if later:
                    self._recent[bucket] = later

    async def _write(self, moving: dict[int, bytes], is_full: bool) -> bool:
        def work(connection: sqlite3.Connection) -> bool:
            for bucket, marks in moving.items():
                older = _row(connection, bucket)
                keep = max(len(older), len(marks)) if is_full else 0
                meta.put(connection, key_of(bucket), _join(older, marks)[-keep:])
            return True

        return bool(await self._store.write(work))


def _row(connection: sqlite3.Connection, bucket: int) -> bytes:
    return meta.get(connection, key_of(bucket), bytes) or b""


def _holds(marks: bytes, mark: bytes) -> bool:
    return marks.rfind(mark) % MARK_BYTES == 0


def _split(marks: bytes) -> Iterator[bytes]:
    return (marks[start : start + MARK_BYTES] for start in range(0, len(marks), MARK_BYTES))


def _join(older: bytes, newer: bytes) -> bytes:
    if not older:
        return newer
    held = set(_split(older))
    return older + b"".join([mark for mark in _split(newer) if mark not in held])
