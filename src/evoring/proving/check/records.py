"""P8's exception for a *record*, which a list may lack for as long as one repeat takes, and 5 s more.

A record is a result that beats, in some objective, what clients had been shown 5 s before it was found.
"""

from bisect import bisect, bisect_left
from collections.abc import Iterable, Iterator
from itertools import accumulate
from math import ceil, inf

from evoring.model.record import Traits
from evoring.proving.check.facts import Facts
from evoring.proving.history import Evaluation

BEHIND_S = 5.0
REPEAT = 3  # evaluations: the one that is under way, the reference and the record
SPARE_S = 2.0  # that a record may wait beyond those, and still have its copies in time


class _Rise:
    """The highest score over time."""

    def __init__(self, scores: Iterable[tuple[float, float]]) -> None:
        ordered = sorted(scores)
        self._times = [-inf, *(time for time, _ in ordered)]
        self._scores = list(accumulate((score for _, score in ordered), max, initial=-inf))

    def at(self, time: float) -> float:
        return self._scores[bisect(self._times, time) - 1]

    def reaches(self, score: float) -> float:
        return [*self._times[(at := bisect_left(self._scores, score)) : at + 1], inf][0]


class Records:
    def __init__(self, facts: Facts) -> None:
        self._facts, self._signs = facts, facts.setup.signs or (facts.sign,)
        lists = facts.answered("best", "top", "status")
        shown = [(call.end, self._scores(fitness, None)) for call in lists for _, fitness in call.candidates[:1]]
        shown += [
            (call.end, self._scores(e.fitness, e.traits)) for call in facts.answered("front") for e in call.elites
        ]
        self._shown = self._rises(shown)
        self._are_repeated = facts.setup.repeats_records
        self.late = list(self._late()) if self._are_repeated else []

    def is_excused(self, result: Evaluation, as_of: float) -> bool:
        """From a list that must have the other results up to that time."""
        return self._are_repeated and as_of < self._due(result) and bool(self._objectives(result))

    def _due(self, result: Evaluation) -> float:
        return (end := result.found or result.end) + REPEAT * (end - result.begin)

    def _objectives(self, result: Evaluation) -> list[tuple[int, float]]:
        """Those in which it is a record, each with its score."""
        if result.fitness is None or result.violation:
            return []
        scores, before = self._scores(result.fitness, result.traits), result.end - BEHIND_S - self._facts.skew_s
        return [(at, score) for at, score in enumerate(scores) if score > self._shown[at].at(before)]

    def _late(self) -> Iterator[tuple[float, float]]:
        """The spans in which a record waited for longer, behind a slower evaluation or another record's repeat.

        No list need be exact without it then. That lasts until a result as good has passed, or should have.
        """
        facts = self._facts
        passes = [
            (event.time, self._scores(made.fitness, made.traits))
            for event in facts.events("record_repeated")
            for made in facts.results_of(event.fields["id"])
            if made.fitness is not None and made.fitness == event.fields["again"]
        ]
        passed = self._rises(passes)
        for each in facts.history.all(Evaluation):
            until = max((passed[at].reaches(score) for at, score in self._objectives(each)), default=-inf)
            due = min(self._due(each), each.end + REPEAT * each.work_s)  # a simulated peer knows only the cost
            if until > due + SPARE_S:
                yield due, min(until, facts.checked_by(each.peer, due))
            if each.end < until and not facts.serving(each.peer, each.end, min(until, facts.ended)):
                # A restart or an heir knows only that the record is old, and begins anew.
                gone = self._last_served(each, end := min(until, facts.ended))
                limit = facts.checked_by(each.peer, each.end)
                yield gone, min(until, limit)
                yield max(gone, end - (limit - each.end)), end

    def _last_served(self, result: Evaluation, end: float) -> float:
        """By its finder, to the second. A fault excuses no list that was read before it."""
        found, seconds = result.end, range(1, ceil(end - result.end))
        return found + bisect(seconds, False, key=lambda s: not self._facts.serving(result.peer, found, found + s))

    def _scores(self, fitness: float, traits: Traits | None) -> list[float]:
        values = traits.objectives if traits and traits.objectives else (fitness,)
        return [value * sign for value, sign in zip(values, self._signs, strict=False)]

    def _rises(self, results: list[tuple[float, list[float]]]) -> list[_Rise]:
        return [
            _Rise((time, scores[at]) for time, scores in results if at < len(scores)) for at in range(len(self._signs))
        ]
