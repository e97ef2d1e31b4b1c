"""Tells whether the link to the other zones is congested (P9).

All the peers of a zone share that link, so a speed that one of them has measured may be wrong a second later. It counts
as congested as soon as anything has been on it for too long, without waiting for that to arrive.

A payload is *doubtful* once it is later than usual. The *window* is about what the link has lately carried in a round
trip. A large migrant, which the next first copy must carry, waits for a sign that the link still works.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator

from evoring.peer.context import Context
from evoring.peer.waiting import now, resolve

WINDOW_S = 0.05  # beyond the slack, as is the next
DOUBTFUL_S = 0.05
FADING_S = 0.25
LEAST_WINDOW_BYTES, CONGESTED_WINDOW_BYTES = 32_000, 8_000
LARGE_BYTES = 100_000  # of one candidate
OVERDUE_S = 0.5
FULL_S = 0.3  # a payload that takes longer has waited for the link
CONGESTED_FOR_S = 10.0
CATCH_UP_S = 15.0  # from its start, the link is left to the first copies of the whole zone
CATCH_UP_PER_DELAY = 4  # but for less if no payload was very late, or late copies would keep yielding to themselves
LONGEST_WAIT_S = 2.0  # of one batch, so that nothing starves or times out
LOOK_S = 0.1


class Crossing:
    def __init__(self, ctx: Context) -> None:
        self._is_remote = ctx.is_remote
        self.on_overdue: Callable[[], None] = lambda: None
        self.on_migrant: Callable[[], None] = lambda: None
        self._members = ctx.members
        self._health = ctx.health
        self._doubtful_s = DOUBTFUL_S  # by the slack of when the link was last idle
        self._sent: list[tuple[float, int]] = []  # when and to whom, of the payloads on the link, oldest first
        self._longest_s = 0.0  # that a payload has taken in this congestion
        self._overdue_bytes_per_s = 0.0  # of the last such payload in this congestion
        self._carried_bytes, self._carried_at = 0.0, -math.inf  # a sum that fades
        self._next_arrival: asyncio.Future[None] | None = None
        self._congested_since = self._congested_until = -math.inf

    @property
    def is_congested(self) -> bool:
        return now() < self._congested_until or self._oldest_s > OVERDUE_S

    @property
    def is_surely_congested(self) -> bool:
        """A payload is overdue too if its receiver has died."""
        overdue = ((sent_at, peer) for sent_at, peer in self._sent if now() - sent_at > OVERDUE_S)
        return now() < self._congested_until or any(self._health.has_answered(peer, at) for at, peer in overdue)

    @property
    def is_doubtful(self) -> bool:
        return self._oldest_s > self._doubtful_s or self.is_congested

    @property
    def _oldest_s(self) -> float:
        return now() - self._sent[0][0] if self._sent else 0.0

    @property
    def is_catching_up(self) -> bool:
        """With what was made before the congestion showed. A peer cannot see whether its neighbours still are."""
        delay_s = max(self._longest_s, self._oldest_s)
        return now() < self._congested_since + min(CATCH_UP_PER_DELAY * delay_s, CATCH_UP_S)

    def window_bytes(self, receiver: int) -> float:
        """A burst must not leave it wide, so the speed is that of the last moment.

        A link that other peers keep full never looks quick. There it goes by the share that a large payload has got.
        """
        carried_bytes = self._carried_lately() / FADING_S * (WINDOW_S + self._health.slack_for(receiver))
        least_bytes = max(CONGESTED_WINDOW_BYTES, WINDOW_S * self._overdue_bytes_per_s)
        return max(carried_bytes, least_bytes if self.is_congested else LEAST_WINDOW_BYTES)

    def _carried_lately(self) -> float:
        return self._carried_bytes * math.exp((self._carried_at - now()) / FADING_S)

    @contextlib.contextmanager
    def carrying(self, receiver: int, size_bytes: int = 0) -> Iterator[None]:
        """From when a large payload is sent until its receiver has answered, or is found to be down."""
        if not self._is_remote(receiver):
            yield
            return
        if not self.is_congested:
            self._congested_since = now()  # if it turns out to be
            self._longest_s = self._overdue_bytes_per_s = 0.0
        if not self._sent:
            self._doubtful_s = DOUBTFUL_S + self._health.slack_for(receiver)
        self._sent.append((sent_at := now(), receiver))
        incarnation = self._members.incarnation_of(receiver)
        overdue = asyncio.get_running_loop().call_later(OVERDUE_S + LOOK_S / 10, self.on_overdue)
        try:
            yield
            self._carried_bytes, self._carried_at = self._carried_lately() + size_bytes, now()
            if size_bytes and now() - sent_at > OVERDUE_S:
                self._overdue_bytes_per_s = size_bytes / (now() - sent_at)
            if self._next_arrival and not self.is_doubtful:
                resolve(self._next_arrival, None)
            has_stayed_up = self._members.is_alive(receiver) and self._members.incarnation_of(receiver) == incarnation
            if self.is_congested and now() - sent_at > FULL_S and has_stayed_up:
                self._congested_until = now() + CONGESTED_FOR_S
                self._longest_s = max(self._longest_s, now() - sent_at)
        finally:
            overdue.cancel()
            self._sent.remove((sent_at, receiver))

    async def admits_a_migrant(self) -> bool:
        """Waits until a payload has crossed in good time or is overdue, or until the link has long been idle."""
        if self._next_arrival is None or self._next_arrival.done():
            self._next_arrival = asyncio.get_running_loop().create_future()
        if (await asyncio.wait([arrival := self._next_arrival], timeout=LONGEST_WAIT_S))[1] and self._sent:
            await asyncio.wait([arrival], timeout=OVERDUE_S + LOOK_S)
        if self.is_congested:
            return False
        self.on_migrant()
        return True
