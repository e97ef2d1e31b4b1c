"""When Prometheus comes. To it, a peer that exits before it has seen the finish looks like one that has died."""

import math
import time

HEADER = "X-Prometheus-Scrape-Timeout-Seconds"
USUAL_INTERVAL_S = 60.0
LONGEST_INTERVAL_S = 120.0


class Scrapes:
    def __init__(self) -> None:
        self._last = -math.inf
        self._interval_s = USUAL_INTERVAL_S

    def note(self, began: float) -> None:
        """A scrape has been answered. `began` is its monotonic time."""
        if self._last > -math.inf:
            self._interval_s = min(began - self._last, LONGEST_INTERVAL_S)
        self._last = began

    def is_due_after(self, moment: float) -> bool:
        """Whether none has come since then, and one is still expected."""
        return self._last < moment and time.monotonic() < self._last + 1.5 * self._interval_s + 1
