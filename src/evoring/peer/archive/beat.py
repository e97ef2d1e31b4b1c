"""Lets leaders travel on the beat, with the changes of the islands.

A leader that goes at once wakes its finder and three holders, and costs each a sync. On the beat they are all awake,
and about to sync. Nobody sees a leader before the next poll anyway, and among peers that are at ease polls come halfway
between the beats. So a result is either delivered well before a poll, or too young to be overdue at it (P8).

Leaders wait only while this peer is at ease, and the last heartbeat's poll came halfway by its own clock. A new best
never waits, since reads show it without a poll. Nor do submits, elites, or anything once the run is stopping.
"""

import asyncio
import math
from collections.abc import Callable

from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.ports import BEAT_S
from evoring.peer.waiting import now

HALFWAY_S = 0.9, 1.25  # after a beat. The next poll comes at least 1.4 s later, and so after the next beat
MISSED_S = 0.2  # a poll that is so late could find the waiting results overdue
AFTER_RESULTS_S = 0.002
AROUND_S = 0.03  # the results of a beat come within this time of it


class Beat:
    def __init__(self, ctx: Context, register: Register, send: Callable[[], None]) -> None:
        """`send` is called when leaders that have waited may be due."""
        self._send = send
        self._timer: asyncio.TimerHandle | None = None
        self._ctx = ctx
        self._register = register
        self._polled_at = self._beat_at = -math.inf  # the last poll, if it came halfway, and the beat that follows it

    def note_poll(self) -> None:
        since_s = self._ctx.wall_clock() % BEAT_S
        self._polled_at = now() if HALFWAY_S[0] < since_s < HALFWAY_S[1] else -math.inf
        self._beat_at = self._polled_at - since_s + BEAT_S
        if self._timer:
            self._timer.cancel()
        if self._timer or self._polled_at > -math.inf:
            self._send_in(max(self._beat_at - now() + AFTER_RESULTS_S, 0.0))

    def _send_in(self, wait_s: float) -> None:
        def send() -> None:
            self._timer = None
            self._send()
            if self.carries_leaders:  # in case no poll comes
                self._send_in(max(self._polled_at + BEAT_S + MISSED_S - now(), 0.0) + AFTER_RESULTS_S)

        self._timer = asyncio.get_running_loop().call_later(wait_s, send)

    @property
    def carries_leaders(self) -> bool:
        return self.is_kept and self._ctx.round_s == BEAT_S

    @property
    def is_kept(self) -> bool:
        """By the polls, so that the leaders of any peer may be waiting."""
        if now() - self._polled_at > BEAT_S + MISSED_S or self._ctx.has_elites:
            return False
        return not (self._register.run_state.stop_reason or self._register.run_state.stop_asked)

    def holds_back(self, since: float) -> bool:
        """Whether a leader of that time is to wait."""
        last_beat_at = self._beat_at - BEAT_S * (now() < self._beat_at - AROUND_S)
        return self.carries_leaders and since > last_beat_at + AROUND_S
