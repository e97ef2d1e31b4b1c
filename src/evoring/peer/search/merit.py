"""How islands rank their members. A *merit* is one float, which is better when higher.

With one objective it is the score. With several it is NSGA-II's order: the level of non-domination, and then the
crowding distance. In either case a result that breaks a constraint ranks below the feasible ones, by its violation.
"""

import bisect
import itertools
import math
from collections.abc import Sequence

from evoring.model.record import Record

Point = tuple[float, ...]  # the objectives, each better when higher

INFEASIBLE = -1e308  # the merits of violations lie between this and the least float


def merit_of(record: Record, sign: float) -> float:
    if (traits := record.traits) and traits.violation:
        return INFEASIBLE * (1.38 + math.log(traits.violation) / 2000)  # a float's logarithm is within 745 of zero
    return record.fitness * sign


class Levels:
    """Sorts points by non-domination. A set of them is the bits of an integer, so no two are ever compared."""

    def __init__(self, points: Sequence[Point]) -> None:
        distinct = sorted(set(points), reverse=True)  # each comes after all that dominate it
        self._bits = {point: 1 << at for at, point in enumerate(distinct)}
        self._axes: list[tuple[list[float], list[int]]] = []  # the sorted values, and the points from each place on
        for values in zip(*distinct, strict=True):
            order = sorted(range(len(values)), key=values.__getitem__, reverse=True)
            above = itertools.accumulate((1 << at for at in order), initial=0)
            self._axes.append((sorted(values), list(above)[::-1]))
        self._levels: list[int] = []
        for point, bit in self._bits.items():
            if (level := self._level(point)) == len(self._levels):
                self._levels.append(0)
            self._levels[level] |= bit

    def merit(self, point: Point) -> float:
        """Of one of the points, or of a new one. It is from 0 to 1 if none dominates it, and 1 less for each level."""
        gaps = 0.0
        for (values, _), value in zip(self._axes, point, strict=False):
            below, above = bisect.bisect_left(values, value), bisect.bisect_right(values, value)
            if above - below <= (point in self._bits):  # or a neighbour has the same value
                is_inside = below and above < len(values)
                gaps += min(1.0, (values[above] - values[below - 1]) / (values[-1] - values[0])) if is_inside else 1.0
        return gaps / (1 + gaps) - self._level(point)

    def _level(self, point: Point) -> int:
        dominating = ~self._bits.get(point, 0)
        for (values, above), value in zip(self._axes, point, strict=False):
            dominating &= above[bisect.bisect_left(values, value)]
        return bisect.bisect(self._levels, False, key=lambda level: not level & dominating)
