"""How the disks' room is shared between the leaderboard (P8) and the archive (P1).

Each segment of the key space has an equal budget. The leaders' room is set aside first, and the rest is the archive's.
A tenth of that is spent on results as they come, so a short run archives all its leaders. Later promotions are paced so
that they never pass half, however long the search improves. Only submits may take the remainder.
"""

import bisect
import math

from evoring.model import limits
from evoring.model.search import ArchiveSettings
from evoring.peer.context import Context

LEAST_CHARGE_BYTES = 4096  # so that the budget also bounds the index of tiny candidates
LEADERS_SHARE = 0.9
GROWTH = 1.5  # candidates tend to grow as a search goes on
FREE_SHARE = 0.1
PACED_SHARE = 0.4
HALF_PACED_S = 7 * 86400.0


def charge(size_bytes: int) -> int:
    return max(size_bytes, LEAST_CHARGE_BYTES)


class Budget:
    def __init__(self, settings: ArchiveSettings, peers: int) -> None:
        self.leaders = min(settings.size, limits.TOP_K)
        self.peer_bytes = settings.disk_mb * 1e6
        self.segment_bytes = self.peer_bytes / min(settings.copies, peers)
        self.leader_bytes = LEADERS_SHARE * self.segment_bytes  # the most that one segment's leaders may take
        self._peers = peers

    def for_submits(self, entry_bytes: int) -> float:
        """How many bytes of a segment may be pinned, if its entries are this large."""
        reserved = GROWTH * self._in_fullest_segment(self.leaders) * charge(entry_bytes)
        return self.segment_bytes - min(reserved, self.leader_bytes)

    def for_promotions(self, entry_bytes: int, elapsed_s: float) -> float:
        return self.for_submits(entry_bytes) * (FREE_SHARE + PACED_SHARE * elapsed_s / (elapsed_s + HALF_PACED_S))

    def leaders_that_fit(self, entry_bytes: int) -> int:
        """An estimate for people, on the low side."""
        room = self.leader_bytes // charge(entry_bytes)
        return bisect.bisect(range(2, self.leaders + 1), room, key=self._in_fullest_segment) + 1

    def disk_mb_for_all_leaders(self, entry_bytes: int) -> float:
        needed_bytes = self._in_fullest_segment(self.leaders) * charge(entry_bytes)
        return self.peer_bytes * needed_bytes / self.leader_bytes / 1e6

    def _in_fullest_segment(self, entries: int) -> int:
        """Ids are hashes, so a segment's count is about Poisson. This is seldom passed in any of them."""
        mean, surprise = entries / self._peers, math.log(self._peers) + 2
        return min(entries, math.ceil(mean + math.sqrt(2 * mean * surprise) + surprise / 3))


def budget_of(ctx: Context) -> Budget:
    return Budget(ctx.run.archive, len(ctx.config.spans))
