"""When Prometheus comes. To it, a peer that exits before it has seen the finish looks like one that has died.

Several servers may scrape one peer. They are told apart by their hosts, and on one host by connections that they reuse.
"""

import time
from typing import NamedTuple

HEADER = "X-Prometheus-Scrape-Timeout-Seconds"
USUAL_INTERVAL_S = 60.0
LONGEST_INTERVAL_S = 120.0
MOST_SOURCES = 256


class _Source(NamedTuple):
    first: float
    last: float
    longest_gap_s: float = 0.0

    @property
    def expected_until(self) -> float:
        """A short gap may lie between two servers, so it counts only once a longer one would have shown."""
        interval_s = self.longest_gap_s if self.last - self.first > USUAL_INTERVAL_S else USUAL_INTERVAL_S
        return self.last + 1.5 * min(interval_s, LONGEST_INTERVAL_S) + 1


class Scrapes:
    def __init__(self) -> None:
        self._sources: dict[tuple[str, int | None], _Source] = {}  # a port of None stands for the whole host

    def note(self, began: float, host: str, port: int) -> None:
        """A scrape has been answered. `began` is its monotonic time."""
        for key in (host, port), (host, None):
            first, last, gap_s = self._sources.pop(key, _Source(began, began))
            self._sources[key] = _Source(first, max(last, began), max(gap_s, began - last))
        while len(self._sources) > MOST_SOURCES:
            del self._sources[next(iter(self._sources))]

    def is_due_after(self, moment: float) -> bool:
        """Whether some server has not come since then, and is still expected."""
        servers = (each for (_, port), each in self._sources.items() if port is None or each.longest_gap_s)
        return any(each.last < moment and time.monotonic() < each.expected_until for each in servers)
