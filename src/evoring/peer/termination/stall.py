"""Counts the evaluations since the last improvement, and never too many.

An improvement is a new best, or a higher score on any peer, with its copies or not. A peer counts only what it has
evaluated since it heard of the last one, so counts that arrive late are not taken for later evaluations.

The stall rule is met once every peer that is awaited has *confirmed* it: it has seen that many counted, and still had
no higher score. One that is absent may have improved, so the rest go on until it is back or retired.
"""

import math
from collections.abc import Collection, Iterable

import msgspec

from evoring.peer.rpc.calls import Message


class Improvement(Message, frozen=True):
    score: float = -math.inf  # of the best
    evaluations: int | None = None  # in place of `made`, format 2 has the ring's count at the time
    elapsed_s: float = math.inf  # when it was first known
    found: float = -math.inf  # the highest score
    # Since then, by place on the ring, so that it does not grow with the ids. A place that changes hands loses a few.
    made: dict[int, int] = msgspec.field(default_factory=dict)
    confirmed: dict[int, int] = msgspec.field(default_factory=dict)  # by peer: how many it had seen counted


class Stall:
    def __init__(self) -> None:
        self._best = self._found = -math.inf
        self._began_s = math.inf
        self._made: dict[int, int] = {}
        self._confirmed: dict[int, int] = {}

    @property
    def evaluations(self) -> int:
        return sum(self._made.values())

    def seconds(self, elapsed_s: float) -> float:
        return max(0.0, elapsed_s - self._began_s)

    def is_confirmed(self, limit: int, awaited: Iterable[int]) -> bool:
        return self.evaluations >= limit and all(self._confirmed.get(peer, 0) >= limit for peer in awaited)

    def note_scores(self, best: float, found: float) -> bool:
        """Whether they are an improvement."""
        scores = max(self._best, best), max(self._found, found, best)
        if is_news := scores != (self._best, self._found):
            (self._best, self._found), self._began_s, self._made, self._confirmed = scores, math.inf, {}, {}
        return is_news

    def note_time(self, elapsed_s: float) -> None:
        self._began_s = min(self._began_s, elapsed_s)

    def count(self, place: int, evaluations: int) -> None:
        self._made[place] = self._made.get(place, 0) + evaluations

    def confirm(self, peer: int, limit: int, own_score: float) -> None:
        if own_score <= self._found and self.evaluations >= limit:
            self._confirmed[peer] = self.evaluations

    def snapshot(self, members: Collection[int]) -> Improvement:
        self._confirmed = {peer: seen for peer, seen in self._confirmed.items() if peer in members}
        return Improvement(self._best, None, self._began_s, self._found, dict(self._made), dict(self._confirmed))

    def merge(self, other: Improvement, ring_evaluations: int) -> None:
        self.note_scores(other.score, other.found)
        if (other.score, max(other.found, other.score)) == (self._best, self._found):
            made = other.made if other.evaluations is None else {0: ring_evaluations - other.evaluations}
            self.note_time(other.elapsed_s)
            for mine, theirs in ((self._made, made), (self._confirmed, other.confirmed)):
                mine.update({key: count for key, count in theirs.items() if count > mine.get(key, 0)})
