"""A sequential test of whether a machine's draws of one structure still come from the distribution of its baseline.

A draw's *rank* is the share of the baseline that it lies beyond, in one direction, and ties count half. Ranks average
0.5 on a sound machine. After a shift by three standard deviations they average 0.98 under Gaussian noise, and at least
0.89 under any noise. The test sums by how much each rank exceeds an *allowance* between the two, as a CUSUM does, for
each objective and direction. A sum that falls far enough is closed, and one that rises to `HOLD` is a shift.

The allowance is that of a shift by about 1.7 standard deviations, so machines may differ or drift by a good part of
one. Ranks are bounded, so no outlier counts for more than any other draw.

Until there is a baseline, `ExceedanceTest` makes do with its first `FEW` draws. See journal/shifts.md.
"""

import math
import statistics
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from typing import NamedTuple

from evoring.evaluate.problem import NEAR_ZERO
from evoring.model.search import ProblemSettings

HOLD = 30.0  # so many draws, if each lies beyond the whole baseline
FIRM = 8.0  # the head start of a test that must not miss a shift. It takes about four draws, and one without it 1.4
SPEEDUP = 100.0  # a measured objective may be better by this factor, and worse by any
MEASURED_ALLOWANCE = 0.75  # that factor is lenient enough
FEW, EXCEEDANCES = 4, 64  # draws. Under any noise, so many lie beyond so few in one of 400,000 tests

Draw = tuple[float, ...]  # the objectives, or only the fitness


class Shift(NamedTuple):
    objective: str
    before: float  # these two are medians
    now: float


class ShiftTest:
    def __init__(self, baseline: Sequence[Draw], problem: ProblemSettings, head_start: float = 0.0) -> None:
        self.shift: Shift | None = None
        self.draws: list[Draw] = []
        self._problem, self._head_start = problem, head_start
        self._columns = [sorted(each) for each in zip(*baseline, strict=True)]
        self.allowance = max(0.88, 0.75 + 0.8 / math.sqrt(len(baseline)))  # a small baseline may be a lucky one
        self._sums = dict.fromkeys(self._sides(), 0.0)

    @property
    def is_open(self) -> bool:
        return bool(self._sums) and not self.shift

    def add(self, draw: Draw) -> None:
        self.draws.append(draw)
        for side in list(self._sums):
            self._sums[side] += self._step(self._rank(draw, *side), is_measured=side[2])
            if self._sums[side] >= HOLD:
                at, now = side[0], [each[side[0]] for each in self.draws]
                self.shift = Shift(self._problem.objective_names[at], *map(statistics.median, (self._columns[at], now)))
            elif self._sums[side] <= -self._head_start:
                del self._sums[side]

    def _step(self, rank: float, is_measured: bool) -> float:
        allowance = MEASURED_ALLOWANCE if is_measured else self.allowance
        return (rank - allowance) / (1 - allowance)

    def _sides(self) -> list[tuple[int, float, bool]]:
        """An objective, a direction, and whether it is measured. Without noise, the exact check has the steady ones."""
        problem, sides = self._problem, list[tuple[int, float, bool]]()
        for at, (name, sign) in enumerate(zip(problem.objective_names, problem.signs or [problem.sign], strict=True)):
            if problem.noisy or (at and self._columns[at][0] != self._columns[at][-1]):
                is_measured = problem.may_be_measured(name)
                sides += [(at, sign, True)] if is_measured else [(at, 1.0, False), (at, -1.0, False)]
        return sides

    def _rank(self, draw: Draw, at: int, sign: float, is_measured: bool) -> float:
        value, column = draw[at], self._columns[at]
        if is_measured:
            if value * column[len(column) // 2] <= 0:  # there is no ratio, as when a time is rounded to 0
                return 0.5
            value = sign * min(sign * value * SPEEDUP, sign * value / SPEEDUP)
        margin = self._problem.tolerance * max(abs(value), NEAR_ZERO)
        below = (bisect_left(column, value - margin) + bisect_right(column, value + margin)) / 2 / len(column)
        return below if sign > 0 else 1 - below


class ExceedanceTest(ShiftTest):
    """Finds a shift only if every draw lies beyond all the old ones, which takes about six standard deviations."""

    def _step(self, rank: float, is_measured: bool) -> float:
        return HOLD / EXCEEDANCES if rank == 1 else -math.inf


def begin_test(old: Sequence[Draw], problem: ProblemSettings, head_start: float) -> ShiftTest:
    return (ShiftTest if len(old) > FEW else ExceedanceTest)(old, problem, head_start)
