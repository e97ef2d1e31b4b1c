"""Bounds the bytes that a peer has under way in one direction, and shares them out by priority.

Each batch takes one of a few slots, in the order of asking, so every transfer gets its turn and none starves. Priority
decides how large that turn is, as in deficit round robin: while the link is full, a transfer that is less urgent than
another gets a sixteenth of a slot. On a link with room to spare, all get whole slots.

A slot shrinks when batches take long, so that the queue on a narrow link stays at about a second. The sender measures
each receiver apart, since the narrow link may be that receiver's own.
"""

import asyncio
import contextlib
import enum
import math
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass

from evoring.peer.waiting import now

BATCH_BYTES = 1_000_000  # the largest slot
UNASKED_BYTES = 500_000  # a new result or change up to this size is sent without credit, which saves a round trip
LEAST_BATCH_BYTES = 32_000
SLOTS_PER_PEER = 2  # so that one peer that has stalled cannot take them all
YIELDING_SHARE = 16
FULL_LINK_S = 0.3  # a batch that takes longer has waited for the link
FULL_FOR_S = 3.0
MEASURED_FOR_S = 10.0
QUEUE_S = 1.0
BETWEEN_BATCHES_S = 1.0  # a transfer counts as active for this long after a batch


class Priority(enum.IntEnum):
    """The most urgent comes first."""

    LAST_COPY = 0  # acknowledged entries that no other holder has confirmed
    ENTRIES = 1  # other acknowledged entries
    FIRST_COPY = 2  # of a change to a peer's islands, or the islands of a peer that is restarting
    LEADERS = 3
    FURTHER_COPIES = 4  # of islands, and of the best
    HISTORY = 5


class Credit:
    """So many slots, of which each peer may have only a few."""

    def __init__(self, slots: int) -> None:
        self._slots = asyncio.Semaphore(slots)
        self._turns: dict[int, asyncio.Semaphore] = {}
        self._batches: Counter[int] = Counter()  # by peer: those that have a slot or wait for one

    @contextlib.asynccontextmanager
    async def slot(self, peer: int) -> AsyncIterator[None]:
        self._batches[peer] += 1
        try:
            async with self._turns.setdefault(peer, asyncio.Semaphore(SLOTS_PER_PEER)), self._slots:
                yield
        finally:
            self._batches[peer] -= 1
            if not self._batches[peer]:
                del self._batches[peer], self._turns[peer]


@dataclass
class Path:
    """What the batches to one receiver have shown."""

    slot_bytes: int = BATCH_BYTES // 4
    full_until: float = -math.inf
    measured_at: float = -math.inf


class Uplink:
    """Sizes the batches that this peer sends."""

    def __init__(self, paths: dict[int, Path]) -> None:
        self._paths = paths  # by receiver
        self._active: Counter[Priority] = Counter()
        self._active_until = dict.fromkeys(Priority, -math.inf)
        self._last_full = Path()  # it stands for the paths that have not been measured lately

    def room_bytes(self, priority: Priority, receiver: int) -> int:
        return self._room_bytes(priority, self._path_to(receiver))

    def _path_to(self, receiver: int) -> Path:
        path = self._paths.get(receiver)
        return (
            path if path and now() - path.measured_at < MEASURED_FOR_S else Path(full_until=self._last_full.full_until)
        )

    def delay_s(self, size_bytes: int, priority: Priority) -> float:
        """About how long a blob may take because a link is full."""
        path = self._last_full
        return QUEUE_S * size_bytes / self._room_bytes(priority, path) if now() < path.full_until else 0.0

    def _room_bytes(self, priority: Priority, path: Path) -> int:
        more_urgent = (each for each in Priority if each < priority)
        yields = now() < path.full_until and any(self._active[p] or now() < self._active_until[p] for p in more_urgent)
        return path.slot_bytes // (YIELDING_SHARE if yields else 1)

    @contextlib.contextmanager
    def used_by(self, priority: Priority) -> Iterator[None]:
        self._active[priority] += 1
        yield
        self._active[priority] -= 1
        self._active_until[priority] = now() + BETWEEN_BATCHES_S

    def note_batch(self, receiver: int, size_bytes: int, took_s: float) -> None:
        """Takes the time from sending a batch until its receiver reported it. A small batch says little of the link."""
        path = self._paths[receiver] = self._path_to(receiver)
        path.measured_at = now()
        if took_s > FULL_LINK_S:
            path.full_until, self._last_full = now() + FULL_FOR_S, path
        if 2 * size_bytes >= path.slot_bytes:
            factor = QUEUE_S / min(max(took_s, QUEUE_S / 2), 2 * QUEUE_S)
            path.slot_bytes = min(max(int(factor * size_bytes), LEAST_BATCH_BYTES), BATCH_BYTES)
