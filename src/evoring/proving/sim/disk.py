"""The simulated disk: the peer's real storage code on an in-memory SQLite database.

A `Medium` outlives processes. What is committed in it counts as synced. The `Disk` of a process runs its work in
order and keeps the transaction open for as long as a sync would take, so a crash finds work that is not yet safe.
"""

import asyncio
import contextlib
import sqlite3
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, TypeVar

from evoring.evaluate.check import Passes
from evoring.evaluate.samples import Samples
from evoring.host.disk import LOOK_S, STALLED_LOOKS
from evoring.peer.ports import DiskDamaged, DiskError, Spooled
from evoring.peer.storage.errors import translate
from evoring.proving.faults import DiskFault, SlowDisk, StalledDisk, UnreadableDisk, disk_error
from evoring.proving.sim.cpu import COMMIT_S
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
    """One peer's data folder: the database, the witness's note, and the evaluator's unsynced spool and checks."""

    def __init__(self, image: bytes = b"", *, of_twin: bool = False, mark: str = "original") -> None:
        self.connection = _connect(image)
        self.mark = mark
        self.of_twin = of_twin
        self.spool: list[Spooled] = []
        self.note: bytes | None = None
        self.checks = Passes(), Samples()

    def keep_check(self, value: Passes | Samples) -> None:
        self.checks = (value, self.checks[1]) if isinstance(value, Passes) else (self.checks[0], value)

    def image(self) -> bytes:
        """The database as a file. With a transaction open, as it will be once that is synced."""
        try:
            return self.connection.serialize()
        except (sqlite3.DatabaseError, UnicodeDecodeError):  # it has no pages yet, or no readable header
            return b""

    def size_bytes(self) -> int | None:
        with contextlib.suppress(sqlite3.DatabaseError, UnicodeDecodeError):
            return int(self.connection.execute("PRAGMA page_count").fetchone()[0]) * PAGE_BYTES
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
        self._queue: deque[tuple[Work, bool, asyncio.Future[Any]]] = deque()
        self._due = float("inf")
        self._timer: Event | None = None
        self._busy = False
        self._busy_since = 0.0
        self._cut = False

    def read(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        return self._enqueue(work, False, 0.0)

    def write(self, work: Callable[[sqlite3.Connection], T], *, commit_delay_s: float = 0.0) -> asyncio.Future[T]:
        return self._enqueue(work, True, commit_delay_s)

    async def rebuild(self, salvage: Callable[[sqlite3.Connection, sqlite3.Connection], None]) -> None:
        def replace(old: sqlite3.Connection) -> None:
            self._check(writes=True)
            new = _connect()
            new.execute("BEGIN")
            salvage(old, new)
            new.execute("COMMIT")
            self._medium.connection = new
            old.close()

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
        if self._medium.connection.in_transaction:
            with contextlib.suppress(sqlite3.Error):
                self._medium.connection.execute("COMMIT" if keep_unsynced else "ROLLBACK")

    def _enqueue(self, work: Work, writes: bool, commit_delay_s: float) -> asyncio.Future[Any]:
        future = self._loop.create_future()
        if writes and self._has_stalled():
            self._loop.call_later(HAND_OVER_S, _settle, future, (None, DiskError("the disk has not answered")))
        elif not self._cut:
            self._queue.append((work, writes, future))
            if (due := self._loop.clock.now + commit_delay_s + HAND_OVER_S) < self._due:
                self._due = due
                self._arm()
        return future

    def _has_stalled(self) -> bool:
        is_stalled = self._busy and any(isinstance(fault, StalledDisk) for fault in self._health.faults)
        return is_stalled and not self._cut and self._loop.clock.now - self._busy_since > STALLED_LOOKS * LOOK_S

    def _arm(self) -> None:
        if self._queue and not self._busy:
            if self._timer is not None:
                self._timer.cancel()
            self._timer = self._loop.call_later(self._due - self._loop.clock.now, self._work)

    def _work(self) -> None:
        """Serve the reads at the head of the queue, and begin one transaction for all the writes behind them."""
        queue, self._timer = self._queue, None
        while queue and not queue[0][1]:
            work, _, future = queue.popleft()
            _settle(future, self._attempt(self._read, work))
        batch = [each for each in queue if each[1]]
        self._queue = deque(each for each in queue if not each[1])
        if not self._queue:
            self._due = float("inf")
        if batch:
            self._busy, self._busy_since = True, self._loop.clock.now
            self._loop.spend(COMMIT_S)
            outcomes = [(future, self._attempt(self._write, work)) for work, _, future in batch]
            slow_s = (fault.sync_s for fault in self._health.faults if isinstance(fault, SlowDisk))
            sync_s = max([self._health.sync_s, *slow_s]) * (0.5 + self._rng.random())
            self._loop.call_later(sync_s, self._synced, outcomes)

    def _read(self, connection: sqlite3.Connection, work: Work) -> object:
        self._check(writes=False)
        return work(connection)

    def _write(self, connection: sqlite3.Connection, work: Work) -> object:
        self._check(writes=True)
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

    def _synced(self, outcomes: list[tuple[asyncio.Future[Any], tuple[object, Exception | None]]]) -> None:
        if any(isinstance(fault, StalledDisk) for fault in self._health.faults):
            self._loop.call_later(STALL_LOOK_S, self._synced, outcomes)
            return
        connection = self._medium.connection
        commit = self._attempt(_commit)
        if connection.in_transaction:
            connection.execute("ROLLBACK")
        for future, outcome in outcomes:
            _settle(future, commit if commit[1] and not outcome[1] else outcome)
        self._busy = False
        self._arm()

    def _check(self, *, writes: bool) -> None:
        if error := disk_error(self._health.faults, self._rng, writes=writes, of_twin=self._medium.of_twin):
            raise DiskError(error)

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
