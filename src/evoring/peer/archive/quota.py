"""Which leaders a peer sends while the floor lets too many through. See journal/leaders-travel-less.md.

The floor comes from the last poll. A large ring that gains quickly replaces its leaders many times before the next, so
most copies would be of results that are never listed. But ids are hashes, so the entries that a peer holds are a fair
sample of those that the ring has delivered, and give an *estimate* of the next floor.

While that is above the floor, a peer sends in rounds. Each has its *quota* of the best new results, and what the last
round passed over, unless the estimate has risen above that meanwhile. Nothing is dropped on such evidence: a result
waits in the outbox for the floor, and is overdue like any other if it ranks after all (P8).
"""

import heapq
import math
from collections.abc import Collection

from evoring.model.record import Record
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.context import Context
from evoring.peer.membership.config import KEYS

ROUND_S = 0.4
TRUSTED_S = 6.0  # a result that the floor has not passed by then is sent all the same
DEVIATIONS = 5  # of the number of leaders in a sample


class Quota:
    def __init__(self, ctx: Context, outbox: Outbox, archive: ArchiveStore) -> None:
        self.passed_over: set[bytes] = set()  # by the last round, although they were above the estimate
        self._ctx, self._outbox, self._archive = ctx, outbox, archive

    def estimate(self) -> float:
        """A score that a whole leaderboard beats but for very bad luck, or -inf if that says no more than the floor."""
        floor, ranking = self._outbox.floor_score, self._archive.ranking
        if floor == -math.inf or len(ranking) <= DEVIATIONS or ranking[-DEVIATIONS].score <= floor:
            return -math.inf
        share = sum((end - first - 1) % KEYS + 1 for first, end in self._archive.segments) / KEYS
        mean = share * budget_of(self._ctx).leaders
        place = math.ceil(mean + DEVIATIONS * (math.sqrt(mean * max(0.0, 1 - share)) + 1))
        return ranking[-place].score if len(ranking) >= place and ranking[-place].score > floor else -math.inf

    def choose(self, unsent: Collection[Record]) -> list[Record]:
        outbox, passed_over, self.passed_over = self._outbox, self.passed_over, set()
        if not unsent or (estimate := self.estimate()) == -math.inf:
            return list(unsent)
        may_wait_s = TRUSTED_S if outbox.beat.carries_leaders else 1.5 * ROUND_S
        chosen, new = list[Record](), list[Record]()
        for each in unsent:
            if (waited_s := outbox.waited_s(each.id)) > TRUSTED_S or each.id in outbox.submitted:
                chosen.append(each)
            elif outbox.rank(each)[0] >= estimate:
                (chosen if each.id in passed_over or waited_s > may_wait_s else new).append(each)
        best = heapq.nlargest(1 + budget_of(self._ctx).leaders // self._ctx.members.size, new, key=outbox.rank)
        self.passed_over = {each.id for each in new} - {each.id for each in best}
        return chosen + best
