"""The simulated disk: the peer's real storage code on an in-memory SQLite database.

A `Medium` outlives processes. What is committed in it counts as synced. The `Disk` of a process holds each batch of
writes for as long as a sync would take, and only then runs it. So reads do not see it early, and a crash can lose it.
"""

import asyncio
import contextlib
import sqlite3
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, TypeVar

from evoring.evaluate.checks.samples import Samples
from evoring.evaluate.checks.state import Passes, Tested
from evoring.host.disk import LOOK_S, STALLED_LOOKS
from evoring.peer.orders import Answer, Spooled
from evoring.peer.ports import DiskDamaged, DiskError
from evoring.peer.storage.errors import translate
from evoring.proving.faults import DiskFault, SlowDisk, StalledDisk, UnreadableDisk, disk_error
from evoring.proving.sim.cpu import COMMIT_S
from evoring.proving.sim.files import Files
from evoring.proving.sim.loop import Event, Loop

T = TypeVar("T")
Work = Callable[[sqlite3.Connection], Any]

HAND_OVER_S = 0.0001  # to the disk's thread and back
STALL_LOOK_S = 0.05
PAGE_BYTES = 4096
JOURNAL_MODE_BYTES = slice(18, 20)


class _InMemory(sqlite3.Connection):
    """A disk that is thrown away needs no closing. The collector may find it on any thread."""

    def __del__(self) -> None:
        self.close()


def _connect(image: bytes = b"") -> sqlite3.Connection:
    connection = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False, factory=_InMemory)
    if image:
        connection.deserialize(image)
    return connection


class Medium:
    """One peer's data folder: the database and bundles, the witness's note, and the unsynced spool and checks."""

    def __init__(self, image: bytes = b"", *, of_twin: bool = False, mark: str = "original") -> None:
        self.connection = _connect(image)
        self.files = Files()
        self.mark = mark
        self.of_twin = of_twin
        self.spool: list[Spooled] = []
        self.calls: dict[int, tuple[float, Answer]] = {}  # see `breeders`
        self.note: bytes | None = None
        self.checks, self.tested = (Passes(), Samples()), Tested()

    def keep_check(self, value: Passes | Samples | Tested) -> None:
        if isinstance(value, Tested):
            self.tested = value
            return
        self.checks = (value, self.checks[1]) if isinstance(value, Passes) else (self.checks[0], value)

    def image(self) -> bytes:
        """The database as a file."""
        try:
            return self.connection.serialize()
        except (sqlite3.DatabaseError, UnicodeDecodeError):  # it has no pages yet, or no readable header
            return b""

    def size_bytes(self) -> int | None:
        files_bytes = sum(file.size for file in self.files.values())
        with contextlib.suppress(sqlite3.DatabaseError, UnicodeDecodeError):
            return int(self.connection.execute("PRAGMA page_count").fetchone()[0]) * PAGE_BYTES + files_bytes
        return None

    def damage(self, rng: Random) -> None:
        """Harm the database in one of the ways that files come to harm."""
        image = bytearray(self.image())
        if len(image) < PAGE_BYTES:
            return
        how = rng.choice(("flipped bits", "flipped bits", "a zeroed page", "cut short", "garbled header"))
        page = rng.randrange(len(image) // PAGE_BYTES) * PAGE_BYTES
        if how == "flipped bits":
            for _ in range(rng.choice((1, 3, 30))):
                image[rng.randrange(len(image))] ^= 1 << rng.randrange(8)
        elif how == "a zeroed page":
            image[page : page + PAGE_BYTES] = bytes(PAGE_BYTES)
        elif how == "cut short":
            del image[page + rng.choice((0, 1000)) :]
        else:
            image[:100] = rng.randbytes(100)
        if image:
            image[JOURNAL_MODE_BYTES] = b"\x01\x01"  # only real files have journals; the real disk checks these
        self.connection.close()
        self.connection = _connect(bytes(image))


@dataclass
class Health:
    """How long a machine's disk takes for a sync, and the faults that it is under."""

    sync_s: float
    faults: list[DiskFault] = field(default_factory=list)


class Disk:
    """The Disk port of one process."""

    def __init__(self, medium: Medium, health: Health, loop: Loop, rng: Random) -> None:
        self._medium = medium
        self._health = health
        self._loop = loop
        self._rng = rng
        self._queue: list[tuple[Work, asyncio.Future[Any]]] = []
        self._syncing: list[tuple[Work | Exception, asyncio.Future[Any]]] = []  # each write, or why it fails
        self._flushes: list[tuple[int, asyncio.Future[None]]] = []  # each with the count of writes that it waits for
        self._writes_ended = 0
        self._due = float("inf")
        self._timer: Event | None = None
        self._busy_since = 0.0
        self._cut = False

    def read(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        future: asyncio.Future[T] = self._loop.create_future()
        self._loop.call_later(HAND_OVER_S, self._serve_read, work, future)
        return future

    def write(self, work: Callable[[sqlite3.Connection], T], *, commit_delay_s: float = 0.0) -> asyncio.Future[T]:
        future: asyncio.Future[T] = self._loop.create_future()
        if self._hangs() and self._loop.clock.now - self._busy_since > STALLED_LOOKS * LOOK_S:
            self._loop.call_later(HAND_OVER_S, _settle, future, (None, DiskError("the disk has not answered")))
        elif not self._cut:
            self._queue.append((work, future))
            self._hurry(commit_delay_s)
        return future

    async def flush(self) -> None:
        if pending := len(self._queue) + len(self._syncing):
            self._flushes.append((self._writes_ended + pending, flushed := self._loop.create_future()))
            self._hurry(0.0)
            await flushed

    async def rebuild(self, salvage: Callable[[sqlite3.Connection, sqlite3.Connection], None]) -> None:
        def replace(old: sqlite3.Connection) -> None:
            self._check(writes=True)
            new = _connect()
            new.execute("BEGIN")
            salvage(old, new)
            new.execute("COMMIT")
            self._medium.connection = new
            old.close()

        await self.flush()
        await self.read(replace)

    def note(self, content: bytes, is_saved: bool) -> None:
        """It needs no room. A stalled disk takes none, nor does one that fails writes."""
        faults = self._health.faults
        refuses = any(
            isinstance(it, StalledDisk) or (isinstance(it, UnreadableDisk) and it.writes_fail) for it in faults
        )
        if not (self._cut or refuses):
            self._medium.note = content

    async def last_note(self) -> bytes | None:
        return self._medium.note

    def cut(self, *, keep_unsynced: bool) -> None:
        """The process has died. A transaction that was being synced is there afterwards, or it is not."""
        self._cut = True
        self._queue.clear()
        syncing, self._syncing = self._syncing, []
        if keep_unsynced:
            self._transact([work for work, _ in syncing])

    def _hangs(self) -> bool:
        return bool(self._syncing) and any(isinstance(fault, StalledDisk) for fault in self._health.faults)

    def _hurry(self, commit_delay_s: float) -> None:
        if self._queue and (due := self._loop.clock.now + commit_delay_s + HAND_OVER_S) < self._due:
            self._due = due
            self._arm()

    def _arm(self) -> None:
        if self._queue and not self._syncing:
            if self._timer is not None:
                self._timer.cancel()
            self._timer = self._loop.call_later(self._due - self._loop.clock.now, self._begin_sync)

    def _begin_sync(self) -> None:
        self._syncing = [(self._fault(writes=True) or work, future) for work, future in self._queue]
        self._queue, self._timer, self._due, self._busy_since = [], None, float("inf"), self._loop.clock.now
        self._loop.spend(COMMIT_S)
        slow_s = (fault.sync_s for fault in self._health.faults if isinstance(fault, SlowDisk))
        self._loop.call_later(max([self._health.sync_s, *slow_s]) * (0.5 + self._rng.random()), self._end_sync)

    def _end_sync(self) -> None:
        if self._hangs():
            self._loop.call_later(STALL_LOOK_S, self._end_sync)
            return
        synced, self._syncing = self._syncing, []
        for (_, future), outcome in zip(synced, self._transact([work for work, _ in synced]), strict=True):
            _settle(future, outcome)
        self._writes_ended += len(synced)
        while self._flushes and self._flushes[0][0] <= self._writes_ended:
            _settle(self._flushes.pop(0)[1], (None, None))
        self._arm()

    def _transact(self, works: list[Work | Exception]) -> list[tuple[object, Exception | None]]:
        if not works:
            return []
        outcomes = [(None, it) if isinstance(it, Exception) else self._attempt(self._write, it) for it in works]
        commit = self._attempt(_commit)
        if self._medium.connection.in_transaction:
            self._medium.connection.execute("ROLLBACK")
        return [commit if commit[1] and not outcome[1] else outcome for outcome in outcomes]

    def _serve_read(self, work: Work, future: asyncio.Future[Any]) -> None:
        """No sync delays a read, however slow. But a device that hangs serves nothing."""
        if self._hangs():
            self._loop.call_later(STALL_LOOK_S, self._serve_read, work, future)
        elif not self._cut:
            _settle(future, self._attempt(self._read, work))

    def _read(self, connection: sqlite3.Connection, work: Work) -> object:
        self._check(writes=False)
        return work(connection)

    def _write(self, connection: sqlite3.Connection, work: Work) -> object:
        if not connection.in_transaction:
            connection.execute("BEGIN")
        connection.execute("SAVEPOINT work")
        try:
            return work(connection)
        except BaseException:
            if connection.in_transaction:
                connection.execute("ROLLBACK TO work")
            raise
        finally:
            if connection.in_transaction:
                connection.execute("RELEASE work")

    def _fault(self, *, writes: bool) -> DiskError | None:
        error = disk_error(self._health.faults, self._rng, writes=writes, of_twin=self._medium.of_twin)
        return DiskError(error) if error else None

    def _check(self, *, writes: bool) -> None:
        if fault := self._fault(writes=writes):
            raise fault

    def _attempt(self, work: Callable[..., object], *args: object) -> tuple[object, Exception | None]:
        try:
            return work(self._medium.connection, *args), None
        except sqlite3.Error as error:
            return None, translate(error)
        except UnicodeDecodeError as error:  # SQLite's complaint quotes a damaged schema
            return None, DiskDamaged(str(error))
        except Exception as error:
            return None, error


def _commit(connection: sqlite3.Connection) -> None:
    connection.execute("COMMIT")  # fails if SQLite has already rolled back after an error


def _settle(future: asyncio.Future[Any], outcome: tuple[object, Exception | None]) -> None:
    value, error = outcome
    if future.cancelled():
        return
    if error is None:
        future.set_result(value)
    else:
        future.set_exception(error)
