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

from evoring.host.database import NO_HOOKS, Database, Hooks, Outcome, Salvage
from evoring.host.witness import Note, Witness
from evoring.model.errors import Unsure
from evoring.peer.ports import DiskDamaged, DiskError

T = TypeVar("T")

CLOSE_TIMEOUT_S = 5.0
LOOK_S = 1.0
STALLED_LOOKS = 15
STALLED_READ_LOOKS = 120  # checking a large database takes long
MOST_WAITING = 10_000


class _Request(NamedTuple):
    kind: Literal["read", "write", "rebuild", "note"]
    work: Any
    future: asyncio.Future[Any]


class ThreadedDisk:
    """Patient writes wait on the loop's side, and leave with the next request that cannot wait.

    A read therefore commits the writes before it. It could run inside their transaction instead, but would then report
    what a power cut can still take away.

    A disk that has stalled counts as failing: further writes are refused, so that they do not pile up in memory.
    """

    def __init__(
        self,
        path: Path,
        prepare: Callable[[], None] = lambda: None,
        before_writing: Callable[[], None] = lambda: None,
        row_bytes: int = 0,
        hooks: Hooks = NO_HOOKS,
    ) -> None:
        """The functions are called on the disk's thread: `prepare` before each attempt to open the file."""
        self._before_writing = before_writing
        self._loop = asyncio.get_running_loop()
        self._database = Database(path, prepare, row_bytes, hooks)
        self._witness = Witness(path.parent)
        self._held: list[_Request] = []
        self._release: asyncio.Handle | None = None
        self._release_at = float("inf")
        self._waiting = 0  # requests that the thread has been given, and has not answered
        self._looks = 0  # since it last answered one. Unlike a clock, these stand still while the process is paused
        self._watch: asyncio.Handle | None = None
        self._is_reading = False
        self._batches: queue.SimpleQueue[list[_Request] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name="disk", daemon=True)
        self._thread.start()

    def read(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        return self._hold(_Request("read", work, self._loop.create_future()), 0.0)

    def write(self, work: Callable[[sqlite3.Connection], T], *, commit_delay_s: float = 0.0) -> asyncio.Future[T]:
        return self._hold(_Request("write", work, self._loop.create_future()), commit_delay_s)

    async def rebuild(self, salvage: Salvage) -> None:
        await self._hold(_Request("rebuild", salvage, self._loop.create_future()), 0.0)

    def note(self, content: bytes, is_saved: bool) -> None:
        self._hold(_Request("note", Note(is_saved, content), self._loop.create_future()), 0.0)

    async def last_note(self) -> bytes | None:
        note = await self.read(lambda connection: self._witness.read())
        return note.content if note else None

    def require_in_place(self) -> None:
        """Before an exit, at which a database that has been deleted goes for good."""
        if loss := self._database.loss:
            raise Unsure(f"{loss}, and could not be written again, so what this peer had saved may be lost")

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
        if refusal := self._refusal(request):
            self._loop.call_soon(_settle, [request], [Outcome(error=DiskError(refusal))])
            return request.future
        self._held.append(request)
        due = self._loop.time() + commit_delay_s if commit_delay_s > 0 else 0.0
        if due < self._release_at:
            if self._release is not None:
                self._release.cancel()
            self._release_at = due
            # Even a request that cannot wait leaves only after this turn of the loop, which may bring it company.
            self._release = self._loop.call_at(due, self._hand_over) if due else self._loop.call_soon(self._hand_over)
        return request.future

    def _refusal(self, request: _Request) -> str | None:
        is_stalled = self._looks >= (STALLED_READ_LOOKS if self._is_reading else STALLED_LOOKS)
        if self._waiting >= MOST_WAITING or (is_stalled and request.kind == "write"):
            return f"the disk has not answered for {self._looks * LOOK_S:g} s"
        return None

    def _look(self) -> None:
        self._looks += 1
        self._watch = self._loop.call_later(LOOK_S, self._look)

    def _count(self, change: int) -> None:
        self._waiting += change
        if change < 0 and self._watch:
            self._watch.cancel()
            self._watch, self._looks = None, 0
        if self._waiting and not self._watch:
            self._watch = self._loop.call_later(LOOK_S, self._look)

    def _on_answers(self, requests: list[_Request], outcomes: list[Outcome]) -> None:
        self._count(-len(requests))
        _settle(requests, outcomes)

    def _hand_over(self) -> None:
        self._release, self._release_at = None, float("inf")
        held, self._held = self._held, []
        self._count(len(held))
        self._batches.put(held)

    def _serve(self) -> None:
        is_open = True
        while is_open:
            batches = [self._batches.get()]
            while not self._batches.empty():
                batches.append(self._batches.get())
            is_open = None not in batches
            self._run([request for batch in batches for request in batch or ()])
        self._database.close_for_good()

    def _run(self, requests: list[_Request]) -> None:
        if notes := [request for request in requests if request.kind == "note"]:
            self._witness.write(notes[-1].work)
            self._answer(notes, [Outcome()] * len(notes))
            requests = [request for request in requests if request.kind != "note"]
        # Reads between writes wait for them all. With a sync before each, a slow disk would fall behind for good.
        first = next((at for at, request in enumerate(requests) if request.kind != "read"), 0)
        if all(request.kind != "rebuild" for request in requests):
            requests[first:] = sorted(requests[first:], key=lambda request: request.kind == "read")
        for kind, group in groupby(requests, key=lambda request: request.kind):
            alike = list(group)
            works = [request.work for request in alike]
            self._is_reading = kind == "read"
            if kind == "write":
                self._before_writing()
                outcomes = self._database.write(works)
            else:
                outcomes = list(map(self._database.read if kind == "read" else self._database.rebuild, works))
            self._answer(alike, outcomes)

    def _answer(self, requests: list[_Request], outcomes: list[Outcome]) -> None:
        self._is_reading = False
        with contextlib.suppress(RuntimeError):  # the loop gave up on a hung disk and has closed
            self._loop.call_soon_threadsafe(self._on_answers, requests, outcomes)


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
