"""The Disk port: one thread groups writes into shared commits, and another reads, so that no read waits for a sync."""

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
    kind: Literal["read", "write", "rebuild", "after"]
    work: Any
    future: asyncio.Future[Any]


class _Worker:
    """A thread that takes all the requests that have gathered, and runs them as one batch."""

    def __init__(self, name: str, run: Callable[[list[_Request]], None]) -> None:
        self.waiting = 0  # requests that the thread has been given, and has not answered
        self.looks = 0  # since it last answered one. Unlike a clock, these stand still while the process is paused
        self._loop = asyncio.get_running_loop()
        self._run = run
        self._watch: asyncio.Handle | None = None
        self._batches: queue.SimpleQueue[list[_Request] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name=name, daemon=True)
        self._thread.start()

    def give(self, requests: list[_Request]) -> None:
        self._count(len(requests))
        self._batches.put(requests)

    def nudge(self) -> None:
        """Has the thread run a batch, be it an empty one."""
        if self._batches.empty():
            self._batches.put([])

    def answer(self, requests: list[_Request], outcomes: list[Outcome]) -> None:
        """The thread calls this."""
        with contextlib.suppress(RuntimeError):  # the loop gave up on a hung disk and has closed
            self._loop.call_soon_threadsafe(self._on_answers, requests, outcomes)

    def finish(self) -> None:
        """Blocks until the thread has run all that it was given, unless the disk hangs."""
        self._batches.put(None)
        self._thread.join(CLOSE_TIMEOUT_S)

    def _serve(self) -> None:
        is_open = True
        while is_open:
            batches = [self._batches.get()]
            while not self._batches.empty():
                batches.append(self._batches.get())
            is_open = None not in batches
            self._run([request for batch in batches for request in batch or ()])

    def _on_answers(self, requests: list[_Request], outcomes: list[Outcome]) -> None:
        self._count(-len(requests))
        _settle(requests, outcomes)

    def _count(self, change: int) -> None:
        self.waiting += change
        if change < 0 and self._watch:
            self._watch.cancel()
            self._watch, self.looks = None, 0
        if self.waiting and not self._watch:
            self._watch = self._loop.call_later(LOOK_S, self._look)

    def _look(self) -> None:
        self.looks += 1
        self._watch = self._loop.call_later(LOOK_S, self._look)


class ThreadedDisk:
    """Patient writes wait on the loop's side, and leave with the next write that cannot wait.

    A disk that has stalled counts as failing: further writes are refused, so that they do not pile up in memory.
    """

    def __init__(
        self,
        path: Path,
        prepare: Callable[[], None] = lambda: None,
        before_writing: Callable[[], None] = lambda: None,
        row_bytes: int = 0,
        hooks: Hooks = NO_HOOKS,
        after_writing: Callable[[], None] | None = None,
    ) -> None:
        """The functions are called on the disk's threads: `prepare` before each attempt to open the file."""
        self._before_writing, self._after_writing = before_writing, after_writing
        self._loop = asyncio.get_running_loop()
        self._database = Database(path, prepare, row_bytes, hooks)
        self._witness = Witness(path.parent)
        self._note: Note | None = None  # the latest
        self._noted: Note | None = None  # the last that the thread has taken
        self._held: list[_Request] = []
        self._release: asyncio.Handle | None = None
        self._release_at = float("inf")
        self._writer = _Worker("disk", self._run_writes)
        self._reader = _Worker("disk reads", self._run_reads)

    def read(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        request = _Request("read", work, self._loop.create_future())
        if self._reader.waiting >= MOST_WAITING:
            self._refuse(request)
        else:
            self._reader.give([request])
        return request.future

    def write(self, work: Callable[[sqlite3.Connection], T], *, commit_delay_s: float = 0.0) -> asyncio.Future[T]:
        return self._hold(_Request("write", work, self._loop.create_future()), commit_delay_s)

    async def flush(self) -> None:
        await self._after_the_writes(lambda: None)

    async def rebuild(self, salvage: Salvage) -> None:
        await self._hold(_Request("rebuild", salvage, self._loop.create_future()), 0.0)

    def note(self, content: bytes, is_saved: bool) -> None:
        """Nobody waits for a note, so the thread does not wake the loop for it. Only the latest is written."""
        if (note := Note(is_saved, content)) != self._note:
            self._note = note
            self._writer.nudge()

    async def last_note(self) -> bytes | None:
        note = await self._after_the_writes(self._witness.read)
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
        self._after_the_writes(self._reader.finish)
        self._after_the_writes(self._database.close_for_good)
        self._hand_over()
        await asyncio.to_thread(self._writer.finish)

    def _after_the_writes(self, action: Callable[[], T]) -> asyncio.Future[T]:
        return self._hold(_Request("after", action, self._loop.create_future()), 0.0)

    def _hold(self, request: _Request, commit_delay_s: float) -> asyncio.Future[Any]:
        is_stalled = self._writer.looks >= STALLED_LOOKS or self._reader.looks >= STALLED_READ_LOOKS
        is_full = self._writer.waiting >= MOST_WAITING
        if (is_stalled and request.kind == "write") or (is_full and request.kind != "after"):
            self._refuse(request)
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

    def _refuse(self, request: _Request) -> None:
        error = DiskError(f"the disk has not answered for {max(self._writer.looks, self._reader.looks) * LOOK_S:g} s")
        self._loop.call_soon(_settle, [request], [Outcome(error=error)])

    def _hand_over(self) -> None:
        self._release, self._release_at = None, float("inf")
        held, self._held = self._held, []
        self._writer.give(held)

    def _run_reads(self, requests: list[_Request]) -> None:
        for request in requests:
            self._reader.answer([request], [self._database.read(request.work)])

    def _run_writes(self, requests: list[_Request]) -> None:
        if (note := self._note) and note is not self._noted:
            self._witness.write(note)
            self._noted = note
        for kind, group in groupby(requests, key=lambda each: each.kind):
            alike = list(group)
            works = [request.work for request in alike]
            if kind == "write":
                self._before_writing()
                outcomes = self._database.write(works)
                if self._after_writing:
                    self._after_writing()
            elif kind == "rebuild":
                outcomes = list(map(self._database.rebuild, works))
            else:
                outcomes = [Outcome(action()) for action in works]
            self._writer.answer(alike, outcomes)
        if requests:
            self._database.checkpoint_if_due()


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
