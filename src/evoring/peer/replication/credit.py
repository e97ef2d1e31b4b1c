"""Bounds the bytes that a peer has under way in one direction, and shares them out by priority.

Each batch takes one of a few slots, in the order of asking, so every transfer gets its turn and none starves. Priority
decides how large that turn is, as in deficit round robin: while the link is full, a transfer that is less urgent than
another gets a sixteenth of a slot, or half if it is the first copy of an island's change. Beside a late first copy,
whatever has no deadline gets only a token. On a link with room to spare, all get whole slots.

A slot shrinks when batches take long, so that the queue on a narrow link stays at about a second. The sender measures
each receiver apart, since the narrow link may be that receiver's own.

A new result or change that the link carries in a moment is sent without credit, which saves a round trip. Anything
larger would overtake more urgent copies, and make their slots shrink.

The link to other zones, which many peers share, has further rules (`crossing.py`).
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from dataclasses import dataclass

from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES
from evoring.peer.replication.crossing import Crossing
from evoring.peer.replication.priority import Priority as Priority
from evoring.peer.waiting import now

BATCH_BYTES = 1_000_000  # the largest slot
UNASKED_BYTES = 500_000  # the most that is sent without credit
UNASKED_S = 0.1
LEAST_BATCH_BYTES = 32_000
SLOTS_PER_PEER = 2  # so that one peer that has stalled cannot take them all
YIELDING_SHARE = 16
TOKEN_BYTES = LEAST_BATCH_BYTES // YIELDING_SHARE
FIRST_COPY_SHARE = 2  # it has a deadline of its own, and admission keeps it small
FULL_LINK_S = 0.3  # a batch that takes longer has waited for the link
FULL_FOR_S = 3.0
MEASURED_FOR_S = 10.0
QUEUE_S = 1.0
BETWEEN_BATCHES_S = 1.0  # a transfer counts as active for this long after a batch
FIRST_GUESS = 100_000, 0.1  # bytes and seconds, which count as a batch of islands
HALF_LIFE_BYTES = 2_000_000  # a batch's weight in the measured speed halves after so many more, or after so long in use
HALF_LIFE_S = 3.0


FIRST_COPIES = Priority.LATE_FIRST_COPY, Priority.FIRST_COPY
OF_ISLANDS = *FIRST_COPIES, Priority.LATE_COPIES, Priority.FURTHER_COPIES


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

    def __init__(
        self, paths: dict[int, Path], crossing: Crossing, lent_bytes_per_s: Callable[[], float] = float
    ) -> None:
        self.crossing = crossing
        self.awaits_a_first_copy: Callable[[], bool] = bool  # of this peer's results, though it may not have begun
        self.has_a_late_first_copy: Callable[[], bool] = bool  # though its batch may have set out in good time
        self._lent_bytes_per_s = lent_bytes_per_s
        self._paths = paths  # by receiver
        self._active: Counter[Priority] = Counter()
        self._active_until = dict.fromkeys(Priority, -math.inf)
        self._last_full = Path()  # it stands for the paths that have not been measured lately
        self._carried: tuple[float, float] = FIRST_GUESS
        self._carried_at = -math.inf

    @property
    def bytes_per_s(self) -> float:
        """What the copies of islands have got lately, to all receivers together, while any was on its way."""
        return self._lent_bytes_per_s() or self._carried[0] / self._carried[1]

    def unasked_bytes(self, receiver: int) -> float:
        if self.crossing.is_remote(receiver):  # that link may have narrowed just now, and credit bounds the harm
            return DATAGRAM_PAYLOAD_BYTES / 2 if self.crossing.is_doubtful else LEAST_BATCH_BYTES
        return min(max(UNASKED_S * self.bytes_per_s, LEAST_BATCH_BYTES), UNASKED_BYTES)

    def room_bytes(self, priority: Priority, receiver: int) -> int:
        room_bytes = self._room_bytes(priority, path := self._path_to(receiver))
        if self.crossing.is_remote(receiver) and priority not in (Priority.LAST_COPY, *FIRST_COPIES):
            room_bytes = min(room_bytes, int(self.crossing.window_bytes(receiver)))
        is_a_guess = path.measured_at == -math.inf and priority >= Priority.LEADERS  # which must not block the link
        return min(room_bytes, LEAST_BATCH_BYTES) if is_a_guess else room_bytes

    def _path_to(self, receiver: int) -> Path:
        if (path := self._paths.get(receiver)) and now() - path.measured_at < MEASURED_FOR_S:
            return path
        slot_bytes = max(int(QUEUE_S * self.bytes_per_s / 4), LEAST_BATCH_BYTES)
        return Path(min(slot_bytes, Path.slot_bytes), self._last_full.full_until)

    def delay_s(self, size_bytes: int, priority: Priority) -> float:
        """About how long a blob may take because a link is full."""
        path = self._last_full
        return QUEUE_S * size_bytes / self._room_bytes(priority, path) if now() < path.full_until else 0.0

    def _room_bytes(self, priority: Priority, path: Path) -> int:
        is_full, is_after = now() < path.full_until, priority > Priority.LATE_COPIES
        yields = is_full and (self._is_outranked(priority, Priority) or (is_after and self.awaits_a_first_copy()))
        if yields and priority >= Priority.LATE_COPIES and self._is_outranked(priority, [Priority.LATE_FIRST_COPY]):
            return TOKEN_BYTES
        share = FIRST_COPY_SHARE if priority in FIRST_COPIES else YIELDING_SHARE
        return path.slot_bytes // (share if yields else 1)

    def _is_outranked(self, priority: Priority, by: Iterable[Priority]) -> bool:
        return any(self._active[each] or now() < self._active_until[each] for each in by if each < priority)

    def turn(self, priority: Priority, receiver: int) -> contextlib.AbstractAsyncContextManager[bool]:
        """The history does not wait, as its rows are small and have the same deadline as a first copy."""
        if priority in (Priority.LAST_COPY, *FIRST_COPIES, Priority.HISTORY):
            return contextlib.nullcontext(True)
        can_wait = priority >= Priority.LEADERS  # clients or evaluations wait for the others

        def must_yield() -> bool:
            is_early = priority == Priority.LATE_COPIES and self.crossing.is_catching_up
            is_late = self.has_a_late_first_copy() or self._is_outranked(priority, [Priority.LATE_FIRST_COPY])
            return is_early or is_late or self._active[Priority.FIRST_COPY] > 0

        def is_second() -> bool:
            """The link may have narrowed just now, which the first copy is about to show."""
            return priority == Priority.FURTHER_COPIES and self._active[Priority.FIRST_COPY] > 0

        return self.crossing.turn(receiver, can_wait, must_yield, is_second)

    @contextlib.contextmanager
    def used_by(self, priority: Priority) -> Iterator[None]:
        self._active[priority] += 1
        yield
        self._active[priority] -= 1
        self._active_until[priority] = now() + BETWEEN_BATCHES_S

    def note_batch(self, receiver: int, size_bytes: int, took_s: float, priority: Priority) -> None:
        """Takes the time from sending a batch until its receiver reported it. A small batch says little of the link."""
        is_telling = self.crossing.is_remote(receiver) or not self.crossing.is_congested  # of the narrowest link
        if priority in OF_ISLANDS and is_telling:
            used_s, self._carried_at = max(min(took_s, now() - self._carried_at), 1e-6), now()
            kept = 0.5 ** (size_bytes / HALF_LIFE_BYTES + used_s / HALF_LIFE_S)
            self._carried = kept * self._carried[0] + size_bytes, kept * self._carried[1] + used_s
        path = self._paths[receiver] = self._path_to(receiver)
        path.measured_at = now()
        if took_s > FULL_LINK_S:
            path.full_until, self._last_full = now() + FULL_FOR_S, path
        if 2 * size_bytes >= path.slot_bytes:
            factor = QUEUE_S / min(max(took_s, QUEUE_S / 2), 2 * QUEUE_S)
            path.slot_bytes = min(max(int(factor * size_bytes), LEAST_BATCH_BYTES), BATCH_BYTES)
