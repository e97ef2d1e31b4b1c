"""The Disk port: queues work for the one thread that owns the database, and groups writes into shared commits."""

import asyncio
import contextlib
import queue
import sqlite3
import threading
from collections.abc import Callable
from itertools import groupby
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeVar

from evoring.host.database import Database, Outcome, Salvage
from evoring.peer.ports import DiskDamaged, DiskError

T = TypeVar("T")

CLOSE_TIMEOUT_S = 5.0


class _Request(NamedTuple):
    kind: Literal["read", "write", "rebuild"]
    work: Any
    future: asyncio.Future[Any]


class ThreadedDisk:
    """Patient writes wait on the loop's side, and leave with the next request that cannot wait.

    A read therefore commits the writes before it. It could run inside their transaction instead, but would then report
    what a power cut can still take away.
    """

    def __init__(
        self,
        path: Path,
        prepare: Callable[[], None] = lambda: None,
        before_writing: Callable[[], None] = lambda: None,
        row_bytes: int = 0,
    ) -> None:
        """Both functions are called on the disk's thread: `prepare` before each attempt to open the file."""
        self._before_writing = before_writing
        self._loop = asyncio.get_running_loop()
        self._database = Database(path, prepare, row_bytes)
        self._held: list[_Request] = []
        self._release: asyncio.Handle | None = None
        self._release_at = float("inf")
        self._batches: queue.SimpleQueue[list[_Request] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name="disk", daemon=True)
        self._thread.start()

    def read(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        return self._hold(_Request("read", work, self._loop.create_future()), 0.0)

    def write(self, work: Callable[[sqlite3.Connection], T], *, commit_delay_s: float = 0.0) -> asyncio.Future[T]:
        return self._hold(_Request("write", work, self._loop.create_future()), commit_delay_s)

    async def rebuild(self, salvage: Salvage) -> None:
        await self._hold(_Request("rebuild", salvage, self._loop.create_future()), 0.0)

    async def is_locked_by_another(self) -> bool:
        try:
            await self.read(lambda connection: None)
        except (DiskError, DiskDamaged) as error:
            return getattr(error.__cause__, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY
        return False

    async def close(self) -> None:
        """Finishes the work that was asked for, unless the disk hangs."""
        self._hand_over()
        self._batches.put(None)
        await asyncio.to_thread(self._thread.join, CLOSE_TIMEOUT_S)

    def _hold(self, request: _Request, commit_delay_s: float) -> asyncio.Future[Any]:
        self._held.append(request)
        due = self._loop.time() + commit_delay_s if commit_delay_s > 0 else 0.0
        if due < self._release_at:
            if self._release is not None:
                self._release.cancel()
            self._release_at = due
            # Even a request that cannot wait leaves only after this turn of the loop, which may bring it company.
            self._release = self._loop.call_at(due, self._hand_over) if due else self._loop.call_soon(self._hand_over)
        return request.future

    def _hand_over(self) -> None:
        self._release, self._release_at = None, float("inf")
        held, self._held = self._held, []
        self._batches.put(held)

    def _serve(self) -> None:
        is_open = True
        while is_open:
            batches = [self._batches.get()]
            while not self._batches.empty():
                batches.append(self._batches.get())
            is_open = None not in batches
            self._run([request for batch in batches for request in batch or ()])
        self._database.close()

    def _run(self, requests: list[_Request]) -> None:
        # Reads between writes wait for them all. With a sync before each, a slow disk would fall behind for good.
        first = next((at for at, request in enumerate(requests) if request.kind != "read"), 0)
        if all(request.kind != "rebuild" for request in requests):
            requests[first:] = sorted(requests[first:], key=lambda request: request.kind == "read")
        for kind, group in groupby(requests, key=lambda request: request.kind):
            alike = list(group)
            works = [request.work for request in alike]
            if kind == "write":
                self._before_writing()
                outcomes = self._database.write(works)
            else:
                outcomes = list(map(self._database.read if kind == "read" else self._database.rebuild, works))
            with contextlib.suppress(RuntimeError):  # the loop gave up on a hung disk and has closed
                self._loop.call_soon_threadsafe(_settle, alike, outcomes)


def _settle(requests: list[_Request], outcomes: list[Outcome]) -> None:
    for (_, _, future), (value, error) in zip(requests, outcomes, strict=True):
        if future.cancelled():
            continue
        if error is None:
            future.set_result(value)
            continue
        future.set_exception(RuntimeError(repr(error)) if isinstance(error, StopIteration) else error)
        if isinstance(error, DiskError | DiskDamaged):
            future.exception()  # a caller need not await a write, and asyncio should not then complain
