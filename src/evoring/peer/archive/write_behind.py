"""A transfer goes on while its writes wait for a slow disk, so that many batches share one sync (P1).

A quick disk is waited for after each batch. Nothing counts as stored before `end` has said so.
"""

import asyncio
from collections.abc import Coroutine
from typing import Any

from evoring.peer.context import Context
from evoring.peer.storage.store import QUICK_PATIENCE_S, QUICK_S
from evoring.peer.waiting import now

MOST_BYTES = 32_000_000  # of all transfers. Beyond that each has one batch under way


class WriteBehind:
    """The writes of one transfer."""

    def __init__(self, ctx: Context) -> None:
        self.begun = self.ended = 0
        self._ctx = ctx
        self._unsynced: dict[asyncio.Task[bool], int] = {}  # and their sizes
        self._waits_until = 0.0
        self._has_failed = False

    async def add(self, write: Coroutine[Any, Any, bool], size_bytes: int) -> bool:
        """Ends when there is room for the next batch. False once any write has failed."""
        if not self._unsynced:
            self._waits_until = now() + QUICK_S * (self._ctx.store.present_patience_s <= QUICK_PATIENCE_S)
        task = self._ctx.spawn(write)
        task.add_done_callback(self._on_done)
        self._unsynced[task] = size_bytes
        self._ctx.store.behind_bytes += size_bytes
        self.begun += 1
        await asyncio.wait([task], timeout=max(0.0, self._waits_until - now()))
        while self._unsynced and self._ctx.store.behind_bytes > MOST_BYTES:
            await asyncio.wait([next(iter(self._unsynced))])
        return not self._has_failed

    async def end(self) -> bool:
        """Whether all are synced."""
        while self._unsynced:
            await asyncio.wait([next(iter(self._unsynced))])
        return not self._has_failed

    def _on_done(self, task: asyncio.Task[bool]) -> None:
        self._ctx.store.behind_bytes -= self._unsynced.pop(task)
        self._has_failed |= task.cancelled() or task.exception() is not None or not task.result()
        self.ended += 1
