"""How fast one peer evaluates now. The ring's throughput is the sum of these over the live peers.

Counts reach a peer in lumps, and after a pause or a partition all at once, so their differences are no rate.
"""

import itertools
from collections import deque

from evoring.peer.waiting import now

WINDOW_S = 10.0
LEAST_INTERVALS = 4  # so the window is longer if evaluations are slow
LEAST_INTERVAL_S = 0.5
STALLED_AFTER_INTERVALS = 4


class RateMeter:
    def __init__(self) -> None:
        self._changes: deque[tuple[float, int]] = deque()  # when the count was seen to have grown, and to what

    def note(self, count: int) -> None:
        """Call this as results come in. They come in batches, so a reading at another time is off by up to a batch."""
        changes = self._changes
        if not changes or (count > changes[-1][1] and now() - changes[-1][0] >= LEAST_INTERVAL_S):
            changes.append((now(), count))
        while len(changes) > LEAST_INTERVALS + 1 and changes[-1][0] - changes[1][0] >= WINDOW_S:
            changes.popleft()

    def per_hour(self) -> int:
        if not (changes := self._changes):
            return 0
        (began, before), (ended, after) = changes[0], changes[-1]
        longest_s = max((later[0] - earlier[0] for earlier, later in itertools.pairwise(changes)), default=0.0)
        is_working = ended > began and now() - ended < STALLED_AFTER_INTERVALS * longest_s
        return round(3600 * (after - before) / (ended - began)) if is_working else 0
