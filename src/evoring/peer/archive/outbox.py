"""The results that may belong on the leaderboard, until the ring is sure to remember them. It is saved state.

A result first waits for its copies. It is then *delivered*, and stays until a majority has saved an index with it.

A peer that is cut off keeps as many as the leaderboard holds. Whatever it drops has that many better results above it,
so nothing that could rank is lost before the heal (P7, P8). It stays overdue until the floor has passed it, or a
leaderboard that is made larger would count on it.

The floor is seconds old, and a quick search may pass it with nearly every result. So a peer also drops, likewise, what
is below twice as many of its own results as the leaderboard holds. Its evaluators do that, and send no weights.
"""

import heapq
import math
from collections.abc import Collection, Iterable

from evoring.model import limits
from evoring.model.record import Record
from evoring.peer.archive.budget import budget_of, charge
from evoring.peer.archive.index import Index
from evoring.peer.archive.store import Label, Rank
from evoring.peer.context import Context
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import Floor
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST
from evoring.peer.waiting import AutoResetEvent, now

OVERDUE_S = 1.5
OUTDONE_BY = 2  # leaderboards. A floor that keeps up is higher than that


class Outbox:
    def __init__(self, ctx: Context, register: Register, index: Index) -> None:
        self.records: dict[bytes, Record] = {}  # by id: those that wait for their copies
        self.submitted: set[bytes] = set()  # these stay whatever their rank
        self.unacknowledged: set[bytes] = set()  # submitted ones that are on every disk with room, which are too few
        self.delivered: dict[bytes, Record] = {}
        self.expected: dict[bytes, tuple[Rank, float]] = {}  # held for a check or a sync, and since when
        self.highest_score = -math.inf  # of all that were posted
        self.posted = AutoResetEvent()
        self._ctx = ctx
        self._register = register
        self._index = index
        self._posted_at: dict[bytes, float] = {}
        self._dropped: list[tuple[Rank, float]] = []  # with when each was posted
        self._own: list[Rank] = []  # a heap of the best that this process has made and posted
        self._own_ids: set[bytes] = set()
        self._own_floor, self._own_room = -math.inf, 0  # as they were when that was last used

    def __len__(self) -> int:
        return len(self.records)

    @property
    def holds_up_the_finish(self) -> bool:
        return len(self.records) > len(self.unacknowledged)

    @property
    def cut(self) -> Floor:
        """No result above it was dropped. It is saved with the state, which may outlast the register's floor."""
        return Floor(*max([self._register.run_state.floor.rank, *(rank for rank, _ in self._dropped)]))

    @property
    def floor_score(self) -> float:
        return self._register.run_state.floor.score

    def bar(self) -> float:
        """The score that a new result must reach to be worth posting."""
        floor, room = self.floor_score, OUTDONE_BY * min(self._ctx.run.archive.size, limits.TOP_K)
        if floor < self._own_floor or room != self._own_room:  # the ring may have dropped some that would now rank
            self._own, self._own_ids = [], set()
        self._own_floor, self._own_room = floor, room
        return max(floor, self._own[0][0]) if len(self._own) == room else floor

    def post_own(self, record: Record, waited_s: float) -> None:
        """A new result of this peer that is above the floor."""
        own, rank = self._own, self.rank(record)
        if own and len(own) == self._own_room and rank[0] < own[0][0]:
            self.note_dropped(rank, waited_s)
            return
        self.post(record, waited_s=waited_s)
        if record.id not in self._own_ids:
            self._own_ids.add(record.id)
            heapq.heappush(own, rank)
            if len(own) > self._own_room:
                self._own_ids.remove(heapq.heappop(own)[1])

    def note_dropped(self, rank: Rank, waited_s: float) -> None:
        since, dropped = now() - waited_s, self._dropped
        if rank[0] > self.floor_score and not (dropped and dropped[-1][0] >= rank and dropped[-1][1] <= since):
            dropped.append((rank, since))

    def saved(self) -> list[Record]:
        return [*self.records.values(), *self.delivered.values()]

    def to_send(self) -> Collection[Record]:
        """Until there is a floor every result is a leader, and sending all would swamp a large ring at its start.

        So a peer sends only twice its share of the leaders, best first, and more as the index takes those in.
        """
        share = 2 + 2 * budget_of(self._ctx).leaders // self._ctx.members.size
        if self.floor_score > -math.inf:
            return self.records.values()
        unindexed = (rank for rank in self._ranks(self.saved()) if not self._index.has(rank))
        best = heapq.nlargest(share, unindexed)
        least = best[-1] if len(best) == share else LOWEST
        return [each for id, each in self.records.items() if id in self.submitted or self.rank(each) >= least]

    def rank(self, record: Record) -> Rank:
        return record.fitness * self._ctx.sign + 0.0, record.id

    def _ranks(self, records: Iterable[Record]) -> list[Rank]:
        """As `rank`, with no call for each, since the whole outbox is ranked after most results of a young search."""
        sign = self._ctx.sign
        return [(record.fitness * sign + 0.0, record.id) for record in records]

    def post(self, record: Record, submitted: bool = False, late: bool = False, waited_s: float = 0.0) -> None:
        """A result that ties with the floor is left out, or a plateau would go on replacing its leaders."""
        self.highest_score = max(self.highest_score, self.rank(record)[0])
        if submitted:
            self.submitted.add(record.id)
        if submitted or self.rank(record)[0] > self.floor_score:
            if not submitted and self._index.has(self.rank(record)):
                self.delivered[record.id] = record
            else:
                self._add(record, -math.inf if late else self.expected.get(record.id, (None, now() - waited_s))[1])

    def waited_s(self, id: bytes) -> float:
        return now() - self._posted_at.get(id, now())

    def expect(self, record: Record) -> None:
        self.expected[record.id] = self.rank(record), self.expected.get(record.id, (None, now()))[1]

    def post_again(self, leader: Record) -> None:
        """For one whose weights nobody holds."""
        if (label := self._index.get(leader.id)) and label[:2] == self.rank(leader):
            self._add(leader, -math.inf)

    def note_delivered(self, record: Record) -> None:
        self.remove(record.id)
        self.delivered[record.id] = record

    def delivered_labels(self) -> list[Label]:
        return [Label(*self.rank(each), charge(each.size), Retention.LEADER) for each in self.delivered.values()]

    def release(self, ids: Iterable[bytes]) -> None:
        """A majority has saved an index with these."""
        for id in ids:
            if id in self.delivered and self._index.has(self.rank(self.delivered[id])):
                del self.delivered[id]

    def remove(self, id: bytes) -> None:
        del self.records[id], self._posted_at[id]
        self.submitted.discard(id)
        self.unacknowledged.discard(id)

    def note_cut(self, cut: Floor | None) -> None:
        self._dropped += [(cut.rank, -math.inf)] if cut else []

    def prune(self) -> bool:
        """Whether any result that waited for its copies was dropped."""
        floor, room = self._register.run_state.floor.rank, budget_of(self._ctx).leaders

        def not_kept(ranks: list[Rank]) -> list[Rank]:
            least = max(floor, heapq.nlargest(room, ranks)[-1]) if len(ranks) > room else floor
            return [rank for rank in ranks if rank < least]

        for _, id in not_kept(self._ranks(self.delivered.values())):
            del self.delivered[id]
        dropped = not_kept(self._ranks([record for id, record in self.records.items() if id not in self.submitted]))
        self._dropped += [(rank, self._posted_at[rank[1]]) for rank in dropped]
        overdue = max([floor, *(rank for rank, since in self._dropped if since < now() - OVERDUE_S)])
        self._dropped = [(rank, since) for rank, since in self._dropped if rank >= overdue]
        for _, id in dropped:
            self.remove(id)
        return bool(dropped)

    def best_overdue(self) -> Rank:
        """No list is exact from this rank down."""
        waiting = [(self.rank(self.records[id]), since) for id, since in self._posted_at.items()]
        waiting += self.expected.values()
        # A dropped result stands for all below it, even if it has reached the index itself.
        waiting += [(_just_below(rank) if self._index.has(rank) else rank, since) for rank, since in self._dropped]
        due = now() - OVERDUE_S
        return max((rank for rank, since in waiting if since < due and not self._index.has(rank)), default=LOWEST)

    def _add(self, record: Record, since: float) -> None:
        self.records[record.id] = max(self.records.get(record.id, record), record, key=self.rank)
        self._posted_at.setdefault(record.id, since)
        self.posted.set()


def _just_below(rank: Rank) -> Rank:
    return rank[0], rank[1][:-1]
