"""Ends every wait for work on a bundle's file, since a disk may hang for ever while its peer goes on answering.

The work itself goes on, and counts if it ends. Whoever asks for the same work again joins it, so none piles up.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, TypeVar

from evoring.peer.ports import DiskError
from evoring.peer.storage.store import Store
from evoring.peer.waiting import now

T = TypeVar("T")

HANGS_S = 15.0  # as for the database
SYNC_BYTES_PER_S = 5e6  # the least that is expected of a disk that reads or syncs a bundle
LEAST_WAIT_S = 0.5


class DiskHangs(DiskError):
    def __init__(self) -> None:
        super().__init__("the disk has not answered in time")


class Deadlines:
    def __init__(self, store: Store, tasks: asyncio.TaskGroup) -> None:
        self._store = store
        self._spawn = tasks.create_task
        self._begun: dict[Hashable, tuple[asyncio.Task[Any], float]] = {}  # with the deadline on a quick disk
        self._synced_at = -math.inf
        self._first_due: float | None = None  # of those, since thousands may each ask whether the disk hangs

    @property
    def hangs(self) -> bool:
        """Some work is overdue, and no sync has ended lately."""
        if now() - self._synced_at <= HANGS_S:
            return False
        if self._first_due is None:
            self._first_due = min((due for _, due in self._begun.values()), default=math.inf)
        return self.left_s(self._first_due) < 0

    def left_s(self, due: float) -> float:
        """A file takes up to three syncs, and the disk may prove slow only after the work has begun."""
        return due + 2 * self._store.patience_s - now()

    def watch(self, key: Hashable, task: asyncio.Task[Any], size_bytes: int, is_sync: bool) -> float:
        """Gives its deadline, for `left_s`."""

        def end(_: object) -> None:
            if self._begun.pop(key)[1] == self._first_due:
                self._first_due = None
            self._synced_at = task.get_loop().time() if is_sync else self._synced_at

        due = now() + HANGS_S + size_bytes / SYNC_BYTES_PER_S
        self._begun[key], self._first_due = (task, due), self._first_due and min(self._first_due, due)
        task.add_done_callback(end)
        return due

    async def wait(
        self, key: Hashable, work: Callable[[], Awaitable[T]], size_bytes: int = 0, is_sync: bool = False
    ) -> T:
        """Raises DiskHangs, or the work's own DiskError."""

        async def attempt() -> T | DiskError:
            try:
                return await work()
            except DiskError as error:
                return error

        if key not in self._begun:
            self.watch(key, self._spawn(attempt()), size_bytes, is_sync)
        task, due = self._begun[key]
        while not task.done() and (wait_s := self.left_s(due)) > 0:
            await asyncio.wait([task], timeout=max(wait_s, LEAST_WAIT_S))
        if not (task.done() or (await asyncio.wait([task], timeout=LEAST_WAIT_S))[0]):  # the process may have paused
            raise DiskHangs
        outcome: T | DiskError = task.result()
        if isinstance(outcome, DiskError):
            raise outcome
        return outcome
