"""The disk as the protocols use it: a write that fails is a result, and nothing is acknowledged on it."""

import asyncio
import sqlite3
from collections.abc import Callable
from typing import TypeVar

from evoring.peer.ports import Disk, DiskDamaged, DiskError, EventLog
from evoring.peer.storage import meta, schema
from evoring.peer.waiting import now

T = TypeVar("T")

RETRY_S = 2.0
READ_TRIES = 5
READ_RETRY_S = 0.5


class Store:
    def __init__(self, disk: Disk, log: EventLog) -> None:
        self.trouble: str | None = None  # why the last write failed
        self.damaged = asyncio.Event()  # ends the boot, so that the database can be rebuilt
        self.write_s = 0.0  # how long the last write took, beyond its patience
        self._disk = disk
        self._log = log
        self._has_tables = False
        self._failed_at = 0.0
        self._failures = 0

    @property
    def has_just_failed(self) -> bool:
        """If so, it is not worth fetching anything in order to write it."""
        return self.trouble is not None and now() - self._failed_at < RETRY_S

    async def open(self) -> None:
        """On a disk that is empty and full this fails, and is tried again with each write."""
        self._has_tables = bool(await self._read(schema.is_current))
        if not self._has_tables:
            await self.write(lambda connection: True)

    async def read(self, work: Callable[[sqlite3.Connection], T]) -> T | None:
        return await self._read(work) if self._has_tables else None

    async def write(self, work: Callable[[sqlite3.Connection], T], patience_s: float = 0.0) -> T | None:
        """What `work` gave, which must not be None, once that is synced. None if nothing was written."""
        if not self._has_tables:
            self._has_tables = bool(await self._outcome(self._disk.write(_create_tables)))
            if not self._has_tables:
                return None
        due = now() + patience_s
        result = await self._outcome(self._disk.write(work, patience_s=patience_s))
        if result is not None:
            self.trouble, self.write_s = None, max(0.0, now() - due)
        return result

    async def get(self, key: str, kind: type[T]) -> T | None:
        return await self.read(lambda connection: meta.get(connection, key, kind))

    async def put(self, key: str, value: object, patience_s: float = 0.0) -> bool:
        """`value` must not change afterwards."""

        def work(connection: sqlite3.Connection) -> bool:
            meta.put(connection, key, value)
            return True

        return bool(await self.write(work, patience_s))

    async def _read(self, work: Callable[[sqlite3.Connection], T]) -> T | None:
        """A failed read looks like an empty disk to the caller, so a passing fault is waited out."""
        for _ in range(READ_TRIES - 1):
            failures = self._failures
            result = await self._outcome(self._disk.read(work))
            if result is not None or failures == self._failures:
                return result
            await asyncio.sleep(READ_RETRY_S)
        return await self._outcome(self._disk.read(work))

    async def _outcome(self, future: asyncio.Future[T]) -> T | None:
        try:
            return await future
        except DiskError as error:
            self._failures += 1
            if self.trouble is None:
                self._log("disk_error", error=str(error))
            self.trouble, self._failed_at = str(error), now()
        except (DiskDamaged, UnicodeDecodeError) as error:  # SQLite's own message may quote a damaged schema
            if not self.damaged.is_set():
                self._log("disk_error", error=f"the database is damaged: {error}")
            self.damaged.set()
        return None


def _create_tables(connection: sqlite3.Connection) -> bool:
    schema.create(connection)
    return True
