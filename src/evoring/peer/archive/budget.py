"""How the disks' room is shared between the leaderboard (P8) and the archive (P1).

Each segment of the key space has an equal budget. The leaders' room is set aside first, and the rest is the archive's.
A tenth of that is spent on results as they come, so a short run archives all its leaders. Later promotions are paced so
that they never pass half, however long the search improves. Only submits may take the remainder.
"""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Sequence

from evoring.model import limits
from evoring.model.search import ArchiveSettings, Run
from evoring.peer.consensus.run_state import Floor
from evoring.peer.context import Context
from evoring.peer.membership.config import EVER_WIDEST_SHARES, Span
from evoring.peer.storage.leaders import Label

LEAST_CHARGE_BYTES = 4096  # so that the budget also bounds the index of tiny candidates
LEADERS_SHARE = 0.9
GROWTH = 1.5  # candidates tend to grow as a search goes on
FRONT_MEMBERS = 1000  # for each objective after the first; see journal/elites.md
FREE_SHARE = 0.1
PACED_SHARE = 0.4
HALF_PACED_S = 7 * 86400.0


def charge(size_bytes: int) -> int:
    return max(size_bytes, LEAST_CHARGE_BYTES)


class Budget:
    def __init__(self, settings: ArchiveSettings, peers: int, elites: int = 0) -> None:
        self.leaders = min(settings.size, limits.TOP_K)
        self.peer_bytes = settings.disk_mb * 1e6
        self.segment_bytes = self.peer_bytes / min(settings.copies, peers)
        self.leader_bytes = LEADERS_SHARE * self.segment_bytes  # the most that one segment's leaders may take
        self._peers = peers
        self._elites = elites

    def for_submits(self, entry_bytes: int) -> float:
        """How many bytes of a segment may be pinned, if its entries are this large."""
        reserved = GROWTH * self._in_fullest_segment(self.leaders + self._elites) * charge(entry_bytes)
        return self.segment_bytes - min(reserved, self.leader_bytes)

    def for_promotions(self, entry_bytes: int, elapsed_s: float) -> float:
        return self.for_submits(entry_bytes) * (FREE_SHARE + PACED_SHARE * elapsed_s / (elapsed_s + HALF_PACED_S))

    def leaders_that_fit(self, entry_bytes: int) -> int:
        """An estimate for people, on the low side: it allows for the widest segment that joins and leaves can make."""
        room = self.leader_bytes // charge(entry_bytes)
        return bisect.bisect(range(2, self.leaders + 1), room, key=self._in_widest_segment) + 1

    def disk_mb_for_all_leaders(self, entry_bytes: int) -> float:
        needed_bytes = self._in_widest_segment(self.leaders) * charge(entry_bytes)
        return self.peer_bytes * needed_bytes / self.leader_bytes / 1e6

    def _in_widest_segment(self, entries: int) -> int:
        return self._in_fullest_segment(entries, EVER_WIDEST_SHARES)

    def _in_fullest_segment(self, entries: int, shares: float = 1.0) -> int:
        """Ids are hashes, so a segment's count is about Poisson. This is seldom passed in any of them."""
        mean, surprise = shares * entries / self._peers, math.log(self._peers) + 2
        return min(entries, math.ceil(mean + math.sqrt(2 * mean * surprise) + surprise / 3))


def expected_elites(run: Run) -> int:
    """For planning only. No elite is dropped for lack of room."""
    problem = run.problem
    return (math.prod(problem.niches) if problem.niches else 0) + FRONT_MEMBERS * max(0, len(problem.signs) - 1)


def budget_of(ctx: Context) -> Budget:
    return Budget(ctx.run.archive, len(ctx.config.spans), expected_elites(ctx.run) if ctx.has_elites else 0)


def floor_for(ctx: Context, leaders: Sequence[Label], floor: Floor, pooled_segments: int) -> Floor | None:
    """At the last of `archive.size` leaders, or the last that fits. They are given best first.

    A leader cannot be computed again. So a ring whose segments have been merged or drawn anew keeps as many as before,
    within the room of `pooled_segments`, though that takes more than one segment's budget.
    """
    budget, used_bytes = budget_of(ctx), Counter[Span]()
    leaders = leaders[: budget.leaders]
    count = len(leaders)
    if sum(each.size_bytes for each in leaders) > budget.leader_bytes:
        for before, (_, id, size_bytes, *_) in enumerate(leaders):
            used_bytes[segment := ctx.config.span_of(id)] += size_bytes
            if before and used_bytes[segment] > budget.leader_bytes:
                count = before
                break
    if count < len(leaders) and pooled_segments:
        room_bytes = pooled_segments * Budget(ctx.run.archive, pooled_segments).leader_bytes
        fitted = bisect.bisect(list(itertools.accumulate(each.size_bytes for each in leaders)), room_bytes)
        count = max(count, min(fitted, floor.leaders if floor.disk_mb >= ctx.run.archive.disk_mb else fitted))
    disk_mb = ctx.run.archive.disk_mb if count < budget.leaders else 0.0
    return Floor(*leaders[count - 1][:2], count, disk_mb) if count else None
