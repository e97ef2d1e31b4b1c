"""Which of a peer's evaluations have no row in the history.

A count goes back at a crash and jumps when two lines of sessions are merged, so its numbers do not show what is lost.
But a count always stands for the first so many evaluations of each of some sessions, and a *descent* says of which.
Rows that name no session, and those of sessions that no descent places, can only be counted by their numbers.
"""

import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

Span = tuple[int, int]  # the first and the last of consecutive numbers
NO_SESSION = 0


class Count(NamedTuple):
    evaluations: int
    session: int = NO_SESSION  # the latest
    made: int = 0  # in that session


class Descent(msgspec.Struct, frozen=True):
    """What a peer's count stood for, once it had taken in another state."""

    count: Count
    earlier: dict[int, int]  # evaluations by session; the latest few
    undone: dict[int, int] = {}  # by session: how many it is known to have made, where the state has fewer


class Coverage:
    """Of one peer."""

    def __init__(self) -> None:
        self._descents: dict[int, list[Descent]] = defaultdict(list)  # these three by session
        self._numbers: dict[int, list[Span]] = defaultdict(list)
        self._places: dict[int, list[Span]] = defaultdict(list)

    def add_descent(self, descent: Descent) -> None:
        self._descents[descent.count.session].append(descent)

    def add_rows(self, session: int, numbers: list[int], places: list[int]) -> None:
        """Each row has a number in the peer's count, and a place in its session's."""
        self._numbers[session] += _spans(numbers)
        if session != NO_SESSION:
            self._places[session] += _spans(places)

    def add_rotated(self, rotated: Iterable[tuple[int, int, int, int]]) -> None:
        """Each is a `rotation.Rotated`, and counts as rows from now on."""
        for session, shift, first, last in rotated:
            self._numbers[session].append((first, last))
            if session != NO_SESSION:
                self._places[session].append((first - shift, last - shift))

    def head(self, count: Count) -> int:
        """How many come before the first row."""
        return min([count.evaluations + 1, *(first for spans in self._numbers.values() for first, _ in spans)]) - 1

    def missing(self, count: Count, forgotten: int = 0) -> int:
        """`forgotten` are the evaluations of lost states, which the ring counts beside these."""
        covered, sessions = self.covered(count), (*self._places.values(), self._numbers.get(NO_SESSION, []))
        beside = max(0, sum(_covered(spans, sys.maxsize) for spans in sessions) - covered)
        return count.evaluations - covered + max(self.undone_without_rows(count), forgotten - beside)

    def covered(self, count: Count) -> int:
        """How many of these evaluations have a row."""
        made = self._by_session(count)
        placed = {session: part for session, part in made.items() if session in self._places}
        unplaced = count.evaluations - sum(made.values())
        by_number = [
            (first, last if session == NO_SESSION else min(last, unplaced))
            for session, spans in self._numbers.items()
            for first, last in spans
            if session not in placed
        ]
        covered = sum(_covered(self._places[session], part) for session, part in placed.items())
        return min(count.evaluations, covered + _covered(by_number, count.evaluations - sum(placed.values())))

    def undone_without_rows(self, count: Count) -> int:
        """Evaluations that the count has lost too, with a crash."""
        made, ranges = self._by_session(count), dict[int, Span]()
        for descent in (each for of_one in self._descents.values() for each in of_one):
            for session, heard in descent.undone.items():
                kept, most = ranges.get(session, (made.get(session, 0), 0))
                ranges[session] = max(kept, descent.earlier.get(session, 0)), max(most, heard)
        with_rows = {session: self._places.get(session, []) for session in ranges}
        return sum(
            most - kept - _covered(with_rows[session], most) + _covered(with_rows[session], kept)
            for session, (kept, most) in ranges.items()
            if most > kept
        )

    def last_count(self) -> Count:
        """Of a former member: the highest of any session that nothing descends from."""
        return max(self._last_counts(), default=Count(0))

    def covered_beside(self, count: Count) -> int:
        """A former member is credited with its other lines of sessions too, unless a start has reported them lost."""
        undone = {session for of_one in self._descents.values() for each in of_one for session in each.undone}
        counted, unnamed = self._by_session(count), self._numbers.get(NO_SESSION, [])
        # Rows that name no session may be of a ring before a restore, in which another peer had this id.
        unplaced = count.evaluations - sum(part for session, part in counted.items() if session in self._places)
        covered = _covered(unnamed, max((last for _, last in unnamed), default=0)) - _covered(unnamed, unplaced)
        # Once its descents have gone for room, `covered` has counted the rows of earlier sessions by their numbers.
        by_number = {session for session, spans in self._numbers.items() if min(spans)[0] <= unplaced}
        for other in sorted(each for each in self._last_counts() if each.session not in undone | by_number):
            for session, made in self._by_session(other).items():
                places, before = self._places.get(session, []), counted.get(session, 0)
                counted[session] = max(before, made)
                covered += _covered(places, counted[session]) - _covered(places, before)
        return covered

    def _last_counts(self) -> list[Count]:
        descents = [each for of_one in self._descents.values() for each in of_one]
        counts = [each.count for each in descents]
        for session, numbers in self._numbers.items():
            made = max((last for _, last in self._places.get(session, ())), default=0)
            counts.append(Count(max(last for _, last in numbers), session, made))
        ancestors = {session for each in descents for session in each.earlier}
        return [each for each in counts if each.session not in ancestors]

    def _by_session(self, count: Count) -> dict[int, int]:
        """Where a descent no longer lists the earliest sessions, those of its ancestors do."""
        made, sessions = {count.session: count.made}, [count.session]
        rest = most = count.evaluations - count.made  # a descent from more came after the count
        for session in sessions:
            taken = [
                each
                for each in self._descents.get(session, ())
                if each.count.made <= made[session] and each.count.evaluations - each.count.made <= most
            ]
            if rest > 0 and taken:
                earlier = max(taken, key=lambda each: each.count).earlier
                new = {ancestor: part for ancestor, part in reversed(earlier.items()) if ancestor not in made}
                made |= new
                sessions += new
                rest -= sum(new.values())
        return made


def _spans(numbers: list[int]) -> Iterator[Span]:
    first = last = numbers[0]
    for number in numbers[1:]:
        if number != last + 1:
            yield first, last
            first = number
        last = number
    yield first, last


def _covered(spans: Iterable[Span], up_to: int) -> int:
    covered = reached = 0
    for first, last in sorted(spans):
        covered += max(0, min(last, up_to) - max(reached, first - 1))
        reached = max(reached, last)
    return covered
