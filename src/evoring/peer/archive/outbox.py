"""The results that may belong on the leaderboard, until the ring is sure to remember them. It is saved state.

A result first waits for its copies. It is then *delivered*, and stays until a majority has saved an index with it.

A peer that is cut off keeps as many as the leaderboard holds. Whatever it drops has that many better results above it,
so nothing that could rank is lost before the heal (P7, P8). It stays overdue until the floor has passed it, or a
leaderboard that is made larger would count on it.

The floor is seconds old, and a quick search may pass it with nearly every result. So a peer also drops, likewise, what
is below twice as many of its own results as the leaderboard holds. Its evaluators do that, and send no weights.

A record is posted only after its repeat (see `search/records.py`). Until then it is saved with the outbox.

Whatever its rank, a result stays while it would be an elite, both in the index and among the others here.
"""

import heapq
import math
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from evoring.model import limits
from evoring.model.elites import Elites, repeat_of
from evoring.model.record import Record
from evoring.peer.archive.beat import Beat
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.index import Index
from evoring.peer.archive.store import Label, Rank, label_of
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import Floor
from evoring.peer.context import Context
from evoring.peer.orders import Parents
from evoring.peer.storage.leaders import LOWEST
from evoring.peer.waiting import AutoResetEvent, now

OVERDUE_S = 1.5
FLOOR_LAG_S = 2.5  # a round of writes, a poll and a heartbeat
SPARE = 8  # leaders, by which chance may put a peer over a small share
OUTDONE_BY = 2  # leaderboards. A floor that keeps up is higher than that
_LAST_ID = b"\xff" * 16


class Unrepeated(NamedTuple):
    record: Record
    parents: Parents  # that it was evaluated with, as far as they are known
    seconds: float  # that this took
    due: float  # by when its repeat should have ended


class Outbox:
    def __init__(self, ctx: Context, register: Register, index: Index) -> None:
        self.records: dict[bytes, Record] = {}  # by id: those that wait for their copies
        self.submitted: set[bytes] = set()  # these stay whatever their rank
        self.unacknowledged: set[bytes] = set()  # submitted ones that are on every disk with room, which are too few
        self.delivered: dict[bytes, Record] = {}
        self.expected: dict[bytes, tuple[Rank, float]] = {}  # held for a sync, and since when
        self.unrepeated: dict[bytes, Unrepeated] = {}  # by id
        self.to_import: Callable[[], Iterable[Rank]] = tuple  # an old run's leaders, which may yet come or be lost
        self.peers_are_alike: Callable[[], bool] = bool  # they breed from the same parents
        self.grace_used_s: Callable[[], float] = float  # by those; see `search/records.py`
        self.highest_score = -math.inf  # of all that were posted
        self.restoring_since = math.inf  # until that has ended, the saved outbox may have any result
        self.posted = AutoResetEvent()
        self.beat = Beat(ctx, register, self._send_the_waiting)
        self.delayed_since = math.inf  # of the results that waited elsewhere first, until the sender has seen them
        self._ctx = ctx
        self._register = register
        self._index = index
        self._posted_at: dict[bytes, float] = {}
        self._dropped: list[tuple[Rank, float]] = []  # with when each was posted
        self._given_up: set[Rank] = set()
        self._own: list[Rank] = []  # a heap of the best that this process has made and posted
        self._own_ids: set[bytes] = set()
        self._own_floor, self._own_room = -math.inf, 0  # as they were when that was last used
        self._elites = Elites(ctx.run.problem.signs, ctx.run.problem.step_sizes)  # of the results here
        self._wanted: dict[bytes, tuple[Label, float]] = {}  # those, with when each was posted
        self._beaten: set[bytes] = set()  # wanted a little longer, or a search that improves quickly would send none
        self._gave_up_at = -math.inf  # on one of those. What has beaten it was posted before, and is as late
        self._lost_elites: list[Label] = []
        self._repeats: set[bytes] = set()
        self._pruned_for = ctx.elites.digest

    def __len__(self) -> int:
        return len(self.records)

    @property
    def holds_up_the_finish(self) -> bool:
        return len(self.records) > len(self.unacknowledged)

    @property
    def cut(self) -> Floor:
        """No result above it was dropped. It is saved with the state, which may outlast the register's floor."""
        lost = (rank for rank in self._given_up if not self._index.has(rank))
        return Floor(*max([self._register.run_state.floor.rank, *lost, *(rank for rank, _ in self._dropped)]))

    @property
    def floor_score(self) -> float:
        """No result up to this score is kept."""
        return -math.inf if self._ctx.has_elites else self._floor

    @property
    def _floor(self) -> float:
        return self._register.run_state.floor.score

    def bar(self) -> float:
        """The score that a new result must reach to be worth posting."""
        floor, room = self._floor, OUTDONE_BY * min(self._ctx.run.archive.size, limits.TOP_K)
        if floor < self._own_floor or room != self._own_room:  # the ring may have dropped some that would now rank
            self._own, self._own_ids = [], set()
        self._own_floor, self._own_room = floor, room
        if self._ctx.has_elites:
            return -math.inf
        return max(floor, self._own[0][0]) if len(self._own) == room else floor

    def hurried_above(self, bar: float) -> float:
        """A result with a higher score is to be handed over at once."""
        return max(bar, self._register.run_state.best_rank[0]) if self.beat.carries_leaders else bar

    def _send_the_waiting(self) -> None:
        if self.records:
            self.delayed_since = -math.inf
            self.posted.set()

    def post_own(self, record: Record, waited_s: float, is_withheld: bool = False) -> None:
        """A new result of this peer that is above `floor_score`."""
        own, rank = self._own, self.rank(record)
        if record.violation:
            return
        if own and len(own) == self._own_room and rank[0] < own[0][0]:
            if not (is_withheld or self._post_if_elite(record, now() - waited_s)):
                self.note_dropped(rank, waited_s)
            return
        if is_withheld:
            return  # it outdoes nothing before it is listed, or a steady climb would drop each record during its repeat
        self.post(record, waited_s=waited_s, is_direct=True)
        if record.id not in self._own_ids and rank[0] > self._floor:
            self._own_ids.add(record.id)
            heapq.heappush(own, rank)
            if len(own) > self._own_room:
                self._own_ids.remove(heapq.heappop(own)[1])

    def note_dropped(self, rank: Rank, waited_s: float) -> None:
        since, dropped = now() - waited_s, self._dropped
        if rank[0] > self._floor and not (dropped and dropped[-1][0] >= rank and dropped[-1][1] <= since):
            dropped.append((rank, since))

    def saved(self) -> list[Record]:
        return [*self.records.values(), *self.delivered.values()]

    def to_send(self) -> Collection[Record]:
        worthy, holds_back = self._worth_sending(), self.beat.holds_back
        if not self.beat.carries_leaders:
            return worthy
        urgent = self.submitted.union(each.id for each in worthy if self.is_above_the_best(each))
        return [each for each in worthy if each.id in urgent or not holds_back(self._posted_at[each.id])]

    @property
    def exceeds_its_share(self) -> bool:
        """Of the leaders, in a search that outruns the floor on every peer."""
        is_alike = self._floor > -math.inf and self.peers_are_alike()
        return is_alike and len(self.records) + len(self.delivered) > self._share

    @property
    def _share(self) -> int:
        ctx = self._ctx
        return SPARE + 2 * budget_of(ctx).leaders * ctx.place.capacity // ctx.members.placement.all_capacity

    def _worth_sending(self) -> Collection[Record]:
        """Until there is a floor every result is a leader, and sending all would swamp a large ring at its start.

        So a peer sends only twice its share of the leaders, best first, and more as the index takes those in.
        Submits and elites do not wait, since no floor would spare their copies.
        So it is while all peers climb from the same parents. What the floor has not passed after a while then goes too.
        """
        if (has_a_floor := self._floor > -math.inf) and not self.exceeds_its_share:
            return self.records.values()
        share = self._share if has_a_floor else 2 + 2 * budget_of(self._ctx).leaders // self._ctx.members.size
        unindexed = (rank for rank in self._ranks(self.saved()) if not self._index.has(rank))
        best = heapq.nlargest(share, unindexed)
        least = best[-1] if len(best) == share else LOWEST
        due = self.submitted | (self._wanted.keys() - self._beaten)
        if has_a_floor:
            old = now() - FLOOR_LAG_S
            due |= {id for id, since in self._posted_at.items() if since < old}
        return [each for id, each in self.records.items() if id in due or self.rank(each) >= least]

    def rank(self, record: Record) -> Rank:
        return record.fitness * self._ctx.sign + 0.0, record.id

    def _ranks(self, records: Iterable[Record]) -> list[Rank]:
        """As `rank`, with no call for each, since the whole outbox is ranked after most results of a young search."""
        sign = self._ctx.sign
        return [(record.fitness * sign + 0.0, record.id) for record in records]

    def post(
        self, record: Record, submitted: bool = False, late: bool = False, waited_s: float = 0, is_direct: bool = False
    ) -> None:
        """A result that ties with the floor is left out, or a plateau would go on replacing its leaders."""
        if waited_s and not is_direct:
            self.delayed_since = min(self.delayed_since, now() - waited_s)
        if self.is_above_the_best(record) and self.exceeds_its_share:
            self.delayed_since = -math.inf
        if record.violation:
            assert not submitted
            return
        self.highest_score = max(self.highest_score, self.rank(record)[0])
        since = -math.inf if late else self.expected.get(record.id, (None, now() - waited_s))[1]
        is_settled = self._post_if_elite(record, since)
        if submitted:
            self.submitted.add(record.id)
        if submitted or (self.rank(record)[0] > self._floor and not is_settled):
            if not submitted and self._is_indexed(record):
                self.delivered[record.id] = record
            else:
                self._add(record, since)

    def _is_indexed(self, record: Record) -> bool:
        """Only traits can make it outdo a result of the same rank."""
        if record.traits:
            return not self._index.lacks(label_of(record, self._ctx.sign))
        return self._index.has(self.rank(record))

    def _post_if_elite(self, record: Record, since: float) -> bool:
        """False if it is left to its rank whether the result is kept."""
        ctx, id = self._ctx, record.id
        if not ctx.has_elites:
            return False
        label, rival = label_of(record, ctx.sign), self.records.get(id) or self.delivered.get(id)
        other = label_of(rival, ctx.sign) if rival else None
        if label.is_a_repeat_beside(other):
            return self._post_if_elite(repeat_of(record, ctx.sign), since)
        if rival and other and label.outdoes(other):  # it takes the other's place
            since = min(since, self._wanted.get(id, (None, since))[1])
            self._unwant(id)
            self.delivered.pop(id, None)
            self._add(record, since)
            if other.is_a_repeat_beside(label):
                self._post_if_elite(repeat_of(rival, ctx.sign), since)
        if not all(each.would_keep(label.score, id, label.traits) for each in (ctx.elites, self._elites)):
            return label.is_repeat
        if self._index.is_news(label):
            self._add(record, since)
        else:
            self.delivered[id] = record
        self._beaten.update(self._elites.add(label.score, id, label.traits))
        self._wanted.setdefault(id, (label, since))
        self._repeats.update([id] * label.is_repeat)
        return True

    def _unwant(self, id: bytes) -> None:
        if self._wanted.pop(id, None):
            self._elites.discard(id)
            self._beaten.discard(id)

    def has_overdue_elites(self) -> bool:
        if not self._ctx.has_elites:
            return False
        due = now() - OVERDUE_S
        late = max(due, self._gave_up_at)
        waiting = (label for label, since in self._wanted.values() if since <= late and label.id in self.records)
        return any(since < due for _, since in self._to_come()) or any(map(self._index.lacks_the_elite, waiting))

    def lost_elites(self) -> list[Label]:
        """Those that the index has yet to cover. They are saved with the state."""
        return list(filter(self._index.lacks_the_elite, self._lost_elites))

    def note_lost_elite(self, label: Label) -> None:
        self._lost_elites += [label] * (label not in self._lost_elites)

    def has_lost_elites(self) -> bool:
        return any(map(self._index.lacks_the_elite, self._lost_elites))

    def waited_s(self, id: bytes) -> float:
        return now() - self._posted_at.get(id, now())

    def expect(self, record: Record, waited_s: float) -> None:
        self.expected[record.id] = self.rank(record), self.expected.get(record.id, (None, now() - waited_s))[1]

    def withholds(self, id: bytes) -> bool:
        return id in self.unrepeated

    def is_above_the_best(self, record: Record) -> bool:
        return not record.violation and self.rank(record)[0] > self._register.run_state.best_rank[0]

    def doubted(self) -> list[Record]:
        """The records that wait for a repeat, and are leaders if they pass."""
        return [each.record for each in self.unrepeated.values()]

    def _to_come(self) -> list[tuple[Rank, float]]:
        withheld = ((self.rank(each.record), each.due) for each in self.unrepeated.values())
        score = self._ctx.best_withheld(OVERDUE_S)
        with_an_evaluator = [((score, _LAST_ID), -math.inf)] * (score > self.floor_score)
        return [*self.expected.values(), *withheld, *with_an_evaluator]

    def post_again(self, leader: Record) -> None:
        """For one whose weights nobody holds."""
        if (label := self._index.get(leader.id)) and label.precedence == label_of(leader, self._ctx.sign).precedence:
            self._post_if_elite(leader, -math.inf)
            self._add(leader, -math.inf)

    def note_delivered(self, record: Record) -> None:
        self.remove(record.id)
        self.delivered[record.id] = record

    def delivered_labels(self) -> list[Label]:
        return [label_of(each, self._ctx.sign) for each in self.delivered.values()]

    def release(self, ids: Iterable[bytes]) -> None:
        """A majority has saved an index with these."""
        for id in ids:
            if id in self.delivered and self._index.has(self.rank(self.delivered[id])):
                del self.delivered[id]
                if id not in self.records:
                    self._unwant(id)

    def remove(self, id: bytes) -> None:
        del self.records[id], self._posted_at[id]
        self.submitted.discard(id)
        self.unacknowledged.discard(id)

    def give_up(self, record: Record) -> None:
        """Its weights are lost. No list is sure from its rank down, unless the index has it.

        What it has displaced here is noted as dropped.
        """
        if wanted := self._wanted.get(record.id):
            self._lost_elites.append(wanted[0])
        self._unwant(record.id)
        if record.id in self.records:
            self.remove(record.id)
        self._given_up = {rank for rank in (*self._given_up, self.rank(record)) if rank[0] > self._floor}

    def note_cut(self, cut: Floor | None) -> None:
        self._dropped += [(cut.rank, -math.inf)] if cut else []

    def prune(self) -> bool:
        """Whether any result that waited for its copies was dropped."""
        floor, room = self._register.run_state.floor.rank, budget_of(self._ctx).leaders

        repeats, waiting = self._repeats, len(self.records)
        if self._ctx.has_elites:
            self._prune_the_elites()

        def not_kept(ranks: list[Rank]) -> list[Rank]:
            ranks = [rank for rank in ranks if rank[1] not in repeats] if repeats else ranks
            least = max(floor, heapq.nlargest(room, ranks)[-1]) if len(ranks) > room else floor
            return [rank for rank in ranks if rank < least and rank[1] not in self._wanted]

        for _, id in not_kept(self._ranks(self.delivered.values())):
            del self.delivered[id]
        dropped = not_kept(self._ranks([record for id, record in self.records.items() if id not in self.submitted]))
        self._dropped += [(rank, self._posted_at[rank[1]]) for rank in dropped]
        overdue = max([floor, *(rank for rank, since in self._dropped if since < now() - OVERDUE_S)])
        self._dropped = [(rank, since) for rank, since in self._dropped if rank >= overdue]
        for _, id in dropped:
            self.remove(id)
        return len(self.records) < waiting

    def _prune_the_elites(self) -> None:
        if self._pruned_for != (elites := self._ctx.elites).digest:
            self._pruned_for = elites.digest
            for label, _ in list(self._wanted.values()):
                if not elites.would_keep(label.score, label.id, label.traits):
                    self._unwant(label.id)
        for id in list(self._beaten):
            if id not in self.records:
                if id not in self.delivered:  # else the index needs it, as what has beaten it may have no copies yet
                    self._unwant(id)
            elif self._wanted[id][1] < now() - OVERDUE_S:
                self._unwant(id)
                self._gave_up_at = now()
        for id in [id for id in self._repeats if id not in self._wanted and id not in self.submitted]:
            self._repeats.remove(id)
            self.delivered.pop(id, None)
            if id in self.records:
                self.remove(id)

    def best_overdue(self, in_s: float = 0.0) -> Rank:
        """No list is exact from this rank down, now or so much later."""
        waiting = [(self.rank(self.records[id]), since) for id, since in self._posted_at.items()]
        waiting += self._to_come()
        # A dropped result stands for all below it, even if it has reached the index itself.
        waiting += [(_just_below(rank) if self._index.has(rank) else rank, since) for rank, since in self._dropped]
        floor = self._register.run_state.floor.rank
        waiting += [(rank, -math.inf) for rank in self._given_up if rank >= floor]
        absent = (rank for rank in self.to_import() if rank > floor and not self._index.get(rank[1]))
        waiting += [(_just_below(rank), -math.inf) for rank in absent]  # so it shows whether that one is on its way
        due = now() + in_s - OVERDUE_S
        return max((rank for rank, since in waiting if since < due and not self._index.has(rank)), default=LOWEST)

    def _add(self, record: Record, since: float) -> None:
        known, sign = self.records.get(record.id), self._ctx.sign
        if known is None or label_of(record, sign).outdoes(label_of(known, sign)):
            self.records[record.id] = record
        self._posted_at.setdefault(record.id, since)
        self.posted.set()


def _just_below(rank: Rank) -> Rank:
    return rank[0], rank[1][:-1]
