"""The congestion window of one TCP connection, as Linux's default, CUBIC, keeps it on a lossy path.

A connection sends one window each round trip. The window doubles until the first loss. It then falls at each round
that loses a segment, and grows by CUBIC's curve or as Reno would, whichever is more. It decays while the connection
idles. `studies/links.py` compares this with real sockets.
"""

import math
from collections.abc import Callable

SEGMENT_BYTES = 1448
INITIAL_WINDOW, LEAST_WINDOW = 10, 2  # segments
MOST_WINDOW = 2048  # what the usual send buffer of 4 MB holds
BETA, C = 0.7, 0.4  # RFC 9438
RENO_GAIN = 3 * (1 - BETA) / (1 + BETA)
LEAST_TIMEOUT_S = 0.2


class Connection:
    def __init__(self, random: Callable[[], float]) -> None:
        self._random = random
        self._window, self._threshold = float(INITIAL_WINDOW), math.inf
        self._window_at_loss, self._lost_at = 0.0, 0.0
        self._round_at, self._sent, self._has_lost = -math.inf, 0, False  # of the latest round

    @property
    def window_bytes(self) -> int:
        return int(self._window) * SEGMENT_BYTES

    def send(self, size_bytes: int, now: float, round_trip_s: float, loss: float) -> float:
        """When the last segment leaves, which may be one that is sent again."""
        left = math.ceil(size_bytes / SEGMENT_BYTES)
        while left:
            if self._sent >= int(self._window) or now >= self._round_at + round_trip_s:
                self._begin_round(max(now, self._round_at + round_trip_s), round_trip_s)
            count = min(left, int(self._window) - self._sent)
            self._has_lost |= loss > 0 and self._random() > (1 - loss) ** count
            left, self._sent = left - count, self._sent + count
        return max(now, self._round_at + round_trip_s * self._has_lost)

    def _begin_round(self, at: float, round_trip_s: float) -> None:
        if self._has_lost:
            self._window_at_loss, self._lost_at = self._window, at
            self._window = self._threshold = max(BETA * self._window, LEAST_WINDOW)
        elif self._window < self._threshold:
            self._window = min(max(self._window, 2 * self._sent), self._threshold, MOST_WINDOW)
        elif self._sent >= int(self._window):
            back_s = (self._window_at_loss * (1 - BETA) / C) ** (1 / 3)
            cubic = self._window_at_loss + C * (at + round_trip_s - self._lost_at - back_s) ** 3
            self._window = min(max(self._window + RENO_GAIN, min(cubic, 1.5 * self._window)), MOST_WINDOW)
        timeouts = int(min((at - self._round_at) / (round_trip_s + LEAST_TIMEOUT_S), 16))
        self._window = max(self._window / 2**timeouts, min(self._window, INITIAL_WINDOW))
        self._round_at, self._sent, self._has_lost = at, 0, False
