"""The disk as the protocols use it.

A write that fails is a result, and nothing is acknowledged on it. A read that fails raises, so that it is never taken
for the absence of what was sought: a client then gets a 503, and another peer gets no reply.
"""

import asyncio
import sqlite3
from collections.abc import Awaitable, Callable
from typing import TypeVar

from evoring.model.errors import Unsure
from evoring.peer.ports import Disk, DiskDamaged, DiskError, EventLog
from evoring.peer.storage import meta, schema
from evoring.peer.waiting import now

T = TypeVar("T")

RETRY_S = 2.0
READ_RETRY_S = 0.5
LONGEST_PATIENCE_S = 20.0
SLOW_S = 4.0


class Unreadable(Unsure):
    """A read failed. If nothing catches this, the peer starts afresh once its disk can be read."""


class Store:
    def __init__(self, disk: Disk, log: EventLog) -> None:
        self.trouble: str | None = None  # why the disk last failed, until a write succeeds
        self.damaged = asyncio.Event()  # ends the incarnation, so that the database can be rebuilt
        self.write_s = 0.0  # how long the last write took, beyond its patience
        self.patience_s = 0.0  # what a wait for a write allows beyond the usual. This disk stands for the others'
        self._disk = disk
        self._log = log
        self._has_tables = False
        self._failed_at = self._slow_until = float("-inf")
        self._writes_due: list[float] = []  # of those under way

    @property
    def has_just_failed(self) -> bool:
        """If so, it is not worth fetching anything in order to write it."""
        return self.trouble is not None and self.keeps_failing

    @property
    def keeps_failing(self) -> bool:
        """Even if a write has succeeded since: it may be only the reads that fail."""
        return now() - self._failed_at < RETRY_S

    @property
    def is_slow(self) -> bool:
        """A write is taking seconds, or one has just done so."""
        return now() < self._slow_until or any(now() - due > SLOW_S for due in self._writes_due)

    @property
    def delay_s(self) -> float:
        """Of the last write, or of one that is taking longer."""
        return max([self.write_s, *(now() - due for due in self._writes_due)])

    @property
    def is_blank(self) -> bool:
        """It has never taken a write."""
        return not self._has_tables

    async def open(self) -> None:
        """Raises Unreadable. On a disk that is empty and full, each later write tries to create the tables."""
        await self._disk.flush()  # an earlier incarnation in this process may have left writes under way
        self._has_tables = await self._read(schema.is_current)
        if not self._has_tables and not await self.write(lambda connection: True) and await self._read(_is_in_use):
            raise Unreadable(f"this peer cannot bring its database to the present format: {self.trouble}")

    async def read(self, work: Callable[[sqlite3.Connection], T]) -> T | None:
        """Raises Unreadable. `work` is skipped, for None, only if nothing has ever been written to this disk."""
        return await self._read(work) if self._has_tables else None

    async def write(self, work: Callable[[sqlite3.Connection], T], commit_delay_s: float = 0.0) -> T | None:
        """What `work` gave, which must not be None, once that is synced. None if nothing was written."""
        try:
            if not self._has_tables:
                await self._disk.write(schema.create)
                self._has_tables = True
            self._writes_due.append(due := now() + commit_delay_s)
            try:
                result = await self._disk.write(work, commit_delay_s=commit_delay_s)
            finally:
                if (took_s := now() - due) > SLOW_S:  # other disks may be as long in getting over it
                    self._slow_until = max(self._slow_until, now() + min(2 * took_s, LONGEST_PATIENCE_S))
                self._writes_due.remove(due)
        except (DiskError, DiskDamaged) as error:
            self.note_failure(error)
            return None
        self.trouble, self.write_s = None, max(0.0, now() - due)
        self.patience_s = min(max(2 * self.write_s, 0.9 * self.patience_s), LONGEST_PATIENCE_S)
        return result

    async def get(self, key: str, kind: type[T]) -> T | None:
        """None if there is no such key. Raises Unreadable."""
        return await self.read(lambda connection: meta.get(connection, key, kind))

    async def put(self, key: str, value: object, commit_delay_s: float = 0.0) -> bool:
        """`value` must not change afterwards."""

        def work(connection: sqlite3.Connection) -> bool:
            meta.put(connection, key, value)
            return True

        return bool(await self.write(work, commit_delay_s))

    def note(self, content: bytes, is_saved: bool) -> None:
        self._disk.note(content, is_saved)

    async def last_note(self) -> bytes | None:
        """Empty if it cannot be read."""
        try:
            return await self._disk.last_note()
        except (DiskError, DiskDamaged):
            return b""

    async def _read(self, work: Callable[[sqlite3.Connection], T]) -> T:
        try:
            return await self._disk.read(work)
        except (DiskError, DiskDamaged) as error:
            self.note_failure(error)
            raise Unreadable(f"this peer cannot read its disk: {self.trouble}") from None

    def note_failure(self, error: DiskError | DiskDamaged) -> None:
        is_damage = isinstance(error, DiskDamaged)
        trouble = f"the database is damaged: {error}" if is_damage else str(error)
        if self.trouble is None or (is_damage and not self.damaged.is_set()):
            self._log("disk_error", error=trouble)
        self.trouble, self._failed_at = trouble, now()
        if is_damage:
            self.damaged.set()


async def until_readable(read: Callable[[], Awaitable[T]]) -> T:
    """For a read without which the caller cannot go on."""
    while True:
        try:
            return await read()
        except Unreadable:
            await asyncio.sleep(READ_RETRY_S)


def _is_in_use(connection: sqlite3.Connection) -> bool:
    return connection.execute("SELECT 1 FROM sqlite_master").fetchone() is not None
