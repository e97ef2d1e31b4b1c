"""A read waits for the syncs before it. So a peer with a slow disk reads many batches of a transfer at once (P1).

They are still sent one at a time, when the receiver asks, so the link sets the pace. What is here is never taken as a
sign of what the disk has: whatever is not here is read as usual.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.storage.store import Unreadable
from evoring.peer.waiting import now

WINDOW_BYTES = 32_000_000
MOST_BYTES = 2 * WINDOW_BYTES
KEPT_S = 10.0  # since it was last used

Read = Callable[[list[bytes], int], Awaitable[dict[bytes, Record]]]


@dataclass
class _Window:
    records: dict[bytes, Record]
    room_bytes: int  # for the read that is under way
    reading: asyncio.Task[None] | None = None
    used_at: float = 0.0

    @property
    def size_bytes(self) -> int:
        return self.room_bytes + sum(len(record.body) for record in self.records.values())


class ReadAhead:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._windows: dict[Hashable, _Window] = {}  # by transfer

    def begin(self, transfer: Hashable, keys: Sequence[bytes], read: Read) -> None:
        """For the keys that will be asked for next. `read(keys, room_bytes)` gives the first that fit."""
        old = self._windows.get(transfer) or _Window({}, 0)
        if old.reading is None:
            self._windows[transfer] = window = _Window({key: old.records[key] for key in keys if key in old.records}, 0)
            used_bytes = sum(each.size_bytes for each in self._windows.values())
            window.room_bytes = max(0, min(WINDOW_BYTES - window.size_bytes, MOST_BYTES - used_bytes))
            window.reading = self._ctx.spawn(self._fill(window, [key for key in keys if key not in old.records], read))

    async def take(self, transfer: Hashable, keys: Sequence[bytes], room_bytes: int) -> list[Record]:
        """The first that fit, up to one that is not here."""
        if not keys or (window := self._windows.get(transfer)) is None:
            return []
        if window.reading and keys[0] not in window.records:
            await asyncio.wait([window.reading])
        window.used_at, records = now(), []
        for key in keys:
            if room_bytes <= 0 or key not in window.records:
                break
            records.append(window.records.pop(key))
            room_bytes -= len(records[-1].body)
        return records

    def end(self, transfer: Hashable) -> None:
        if (window := self._windows.get(transfer)) and window.reading is None:
            del self._windows[transfer]

    def forget_the_unused(self) -> None:
        for transfer in [key for key, window in self._windows.items() if now() - window.used_at > KEPT_S]:
            self.end(transfer)

    async def _fill(self, window: _Window, keys: list[bytes], read: Read) -> None:
        with contextlib.suppress(Unreadable):
            window.records |= await read(keys, window.room_bytes) if keys and window.room_bytes else {}
        window.reading, window.room_bytes, window.used_at = None, 0, now()
