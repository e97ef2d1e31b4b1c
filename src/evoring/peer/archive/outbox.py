"""The results that may belong on the leaderboard and do not have their copies yet. It is part of the saved state.

A peer that is cut off keeps as many as the leaderboard holds. Whatever it drops has that many better results above it,
so nothing that could rank is lost before the heal (P7, P8). The last that it kept becomes the floor once they have
their copies, or a leaderboard that is made larger would count on what was dropped.

A delivered leader is watched from here too, in memory, and is sent again if all its holders go down or restart. Repair
has usually kept up, but it cannot when they fail together.
"""

import heapq
import math
from collections.abc import Iterable

from evoring.model.record import Record
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.store import Rank
from evoring.peer.context import Context
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import Floor, RunState
from evoring.peer.waiting import AutoResetEvent, now

OVERDUE_S = 1.5


class Outbox:
    def __init__(self, ctx: Context, register: Register) -> None:
        self.records: dict[bytes, Record] = {}  # by id
        self.submitted: set[bytes] = set()  # these stay whatever their rank
        self.unverified: dict[int, tuple[Record, float]] = {}  # by job: results that are held back, and since when
        self.posted = AutoResetEvent()
        self.cut: Floor | None = None  # where it was cut short, until that is the floor
        self._ctx = ctx
        self._register = register
        self._posted_at: dict[bytes, float] = {}
        self._crowded_out: list[tuple[Rank, float]] = []  # with when each was posted
        self._watched: dict[bytes, tuple[Record, set[int]]] = {}  # with the holders that have not failed since
        self._floor = Floor()
        ctx.members.listeners.append(self._on_change)

    def __len__(self) -> int:
        return len(self.records)

    def rank(self, record: Record) -> Rank:
        return record.fitness * self._ctx.sign + 0.0, record.id

    def post(self, record: Record, submitted: bool = False, late: bool = False, job: int | None = None) -> None:
        """A result that ties with the floor is left out, or a plateau would go on replacing its leaders."""
        if submitted:
            self.submitted.add(record.id)
        if submitted or self.rank(record)[0] > self._register.run_state.floor.score:
            self._add(record, self.unverified[job][1] if job in self.unverified else -math.inf if late else now())

    def post_again(self, leader: Record) -> None:
        if self.rank(leader) >= self._register.run_state.floor.rank:
            self._add(leader, -math.inf)

    def watch(self, record: Record, holders: Iterable[int]) -> None:
        floor = self._register.run_state.floor
        if self._floor != floor:
            self._floor = floor
            self._watched = {id: each for id, each in self._watched.items() if self.rank(each[0]) >= floor.rank}
        if self.rank(record) >= floor.rank and self._ctx.me not in (others := set(holders)):
            self._watched[record.id] = record, others

    def remove(self, id: bytes) -> None:
        del self.records[id], self._posted_at[id]
        self.submitted.discard(id)

    def note_cut(self, cut: Floor | None) -> None:
        self.cut = max(filter(None, (self.cut, cut)), default=None)

    def prune(self) -> bool:
        """Whether anything was dropped."""
        ranks = [self.rank(record) for id, record in self.records.items() if id not in self.submitted]
        floor, room = self._register.run_state.floor.rank, budget_of(self._ctx).leaders
        if len(ranks) > room:
            self.note_cut(Floor(*heapq.nsmallest(len(ranks) - room + 1, ranks)[-1], room))
        least = max(floor, self.cut.rank) if self.cut else floor
        if self.cut and all(rank < least for rank in ranks):
            cut, self.cut = self.cut, None
            self._register.merge(RunState(floor=cut))
        dropped = [rank for rank in ranks if rank < least]
        # One that is crowded out stays due until the floor passes it, or a rising search would never be overdue.
        crowded_out = [*self._crowded_out, *((rank, self._posted_at[rank[1]]) for rank in dropped)]
        overdue = max([floor, *(rank for rank, since in crowded_out if since < now() - OVERDUE_S)])
        self._crowded_out = [(rank, since) for rank, since in crowded_out if rank >= overdue]
        for _, id in dropped:
            self.remove(id)
        return bool(dropped)

    def best_overdue(self) -> Rank:
        """No list is exact from this rank down."""
        due = now() - OVERDUE_S
        waiting = [*((self.records[id], since) for id, since in self._posted_at.items()), *self.unverified.values()]
        ranks = [*((self.rank(record), since) for record, since in waiting), *self._crowded_out]
        return max((rank for rank, since in ranks if since < due), default=Floor().rank)

    def _add(self, record: Record, since: float) -> None:
        self.records[record.id] = max(self.records.get(record.id, record), record, key=self.rank)
        self._posted_at.setdefault(record.id, since)
        self.posted.set()

    def _on_change(self, peer: int) -> None:
        for record, holders in [each for each in self._watched.values() if peer in each[1]]:
            holders.remove(peer)
            if not holders:
                del self._watched[record.id]
                self.post_again(record)
