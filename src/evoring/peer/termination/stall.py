"""Counts the evaluations since the last improvement, and never too many.

An improvement is a new best, or a higher score on any peer, with its copies or not. Until something is feasible, so
is a smaller violation. A peer counts only what it has evaluated since it heard of the last one, so counts that arrive
late are not taken for later evaluations.

The stall rule is met once every peer that is awaited has *confirmed* it: it has seen that many counted, and still had
no higher score. One that is absent may have improved, so the rest go on until it is back or retired.
"""

import math
from collections.abc import Iterable, Sequence

import msgspec

from evoring.peer.membership import peerset
from evoring.peer.rpc.calls import Message


class Improvement(Message, frozen=True):
    score: float = -math.inf  # of the best
    evaluations: int | None = None  # no longer used
    elapsed_s: float = math.inf  # when it was first known
    found: float = -math.inf  # the highest score
    # Since then, by place, so that it does not grow with the ids. A place that changes hands loses a few.
    # A place belongs to the group whose index it equals modulo the number of groups, so no two groups count it.
    made: dict[int, int] = msgspec.field(default_factory=dict)
    confirmed: dict[int, int] = msgspec.field(default_factory=dict)  # by peer: how many it had seen counted


class StallSum(Message, frozen=True):
    """What a census has found, in one group or in all."""

    scores: tuple[float, float] = (-math.inf, -math.inf)  # the best and the highest
    limit: int = 0
    made: int = 0
    confirmed: bytes = b""  # the peers that have confirmed that limit

    @classmethod
    def sum(cls, groups: Sequence["StallSum"]) -> "StallSum":
        scores, limit = max((each.scores, each.limit) for each in (*groups, cls()))
        latest = [each for each in groups if each.scores == scores]
        confirmed = peerset.union(each.confirmed for each in latest if each.limit == limit)
        return cls(scores, limit, sum(each.made for each in latest), confirmed)


class Stall:
    def __init__(self) -> None:
        self._best = self._found = -math.inf
        self._began_s = math.inf
        self._made: dict[int, int] = {}
        self._confirmed: dict[int, int] = {}
        self._ring = StallSum()

    @property
    def evaluations(self) -> int:
        return max(sum(self._made.values()), self._ring.made)

    def seconds(self, elapsed_s: float) -> float:
        return max(0.0, elapsed_s - self._began_s)

    def is_confirmed(self, limit: int, awaited: Iterable[int]) -> bool:
        elsewhere = peerset.unpack(self._ring.confirmed if self._ring.limit >= limit else b"")
        others = (peer for peer in awaited if peer not in elsewhere)
        return self.evaluations >= limit and all(self._confirmed.get(peer, 0) >= limit for peer in others)

    def note_scores(self, best: float, found: float) -> bool:
        """Whether they are an improvement."""
        scores = max(self._best, best), max(self._found, found, best)
        if is_news := scores != (self._best, self._found):
            (self._best, self._found), self._began_s, self._made, self._confirmed = scores, math.inf, {}, {}
            self._ring = StallSum()
        return is_news

    def note_time(self, elapsed_s: float) -> None:
        self._began_s = min(self._began_s, elapsed_s)

    def count(self, place: int, evaluations: int) -> None:
        self._made[place] = self._made.get(place, 0) + evaluations

    def confirm(self, peer: int, limit: int, own_score: float) -> None:
        if own_score <= self._found and self.evaluations >= limit:
            self._confirmed[peer] = self.evaluations

    def sum_of(self, index: int, groups: int, limit: int) -> StallSum:
        made = sum(count for place, count in self._made.items() if place % groups == index)
        confirmed = peerset.of(peer for peer, seen in self._confirmed.items() if seen >= limit)
        return StallSum((self._best, self._found), limit, made, peerset.pack(confirmed))

    def hear(self, ring: StallSum) -> None:
        if ring.scores == (self._best, self._found):
            self._ring = msgspec.structs.replace(ring, made=max(ring.made, self._ring.made))

    def forget_the_ring(self) -> None:
        """The ring is one group now, so no later sum will replace the last."""
        self._ring = StallSum()

    def forget_other_groups(self, index: int, groups: int) -> None:
        self._made = {place: count for place, count in self._made.items() if place % groups == index}

    def without_counts(self) -> Improvement:
        return Improvement(self._best, None, self._began_s, self._found)

    def snapshot(self, members: peerset.PeerSet) -> Improvement:
        self._confirmed = {peer: seen for peer, seen in self._confirmed.items() if peer in members}
        return Improvement(self._best, None, self._began_s, self._found, dict(self._made), dict(self._confirmed))

    def merge(self, other: Improvement) -> None:
        self.note_scores(other.score, other.found)
        if (other.score, max(other.found, other.score)) == (self._best, self._found):
            self.note_time(other.elapsed_s)
            for mine, theirs in ((self._made, other.made), (self._confirmed, other.confirmed)):
                mine.update({key: count for key, count in theirs.items() if count > mine.get(key, 0)})
