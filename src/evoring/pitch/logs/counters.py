"""Columns that only count time or rows. A network that read one would learn when things happened in its flights."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.pitch.arrays import Floats
from evoring.pitch.logs import names
from evoring.pitch.logs.numbers import exact_numbers

_SAMPLE_ROWS = 4096
_ROUND_STEPS = np.array([1, 1.25, 2, 2.5, 4, 5, 10])


class Pace(NamedTuple):
    step: float  # for each row
    is_exact: bool


def steady_columns(cells: pl.DataFrame, columns: Mapping[str, Floats]) -> dict[str, Pace]:
    """Those that rise as no sensor does: by exactly the same step in each row, or on average by a round one."""
    steady = {}
    for name, values in columns.items():
        steps = np.diff(values[:_SAMPLE_ROWS])
        # In single precision a large count stands still for many rows, and a very large one is taken as missing.
        is_large = not abs(values[len(values) // 2]) < 1e6
        rises, falls = (steps > 0).sum(), (steps < 0).sum()
        may_be = len(steps) >= 10 and falls <= rises / 10 and (is_large or rises > len(steps) / 100)
        if may_be and (pace := _pace(exact_numbers(cells[name], cells))):
            steady[name] = pace
    return steady


def _pace(values: Floats) -> Pace | None:
    for rows in (1, min(60, 1 + len(values) // 16)):
        steps = (values[rows:] - values[:-rows]) / rows
        if not (steps > 0).any():
            return None
        usual = float(np.median(steps[steps > 0]))
        even = steps[np.abs(steps - usual) <= (0.02 if rows == 1 else 0.15) * usual]
        if len(even) > 0.85 * len(steps):
            step = float(even.mean())
            is_round = np.abs(step / 10 ** np.floor(np.log10(step)) / _ROUND_STEPS - 1).min() < 0.005
            return Pace(step, rows == 1) if rows == 1 or is_round else None
    return None


def find_counters(columns: Mapping[str, Floats], steady: Mapping[str, Pace], step_s: float | None) -> set[str]:
    """By their name if they mostly rise; whatever their name if they rise by a whole number, or with the clock."""
    clock_steps = [step_s / unit_s for unit_s in names.UNIT_S.values() if step_s]
    found = {
        name
        for name, (step, is_exact) in steady.items()
        if (is_exact and step.is_integer()) or any(abs(step / other - 1) < 0.02 for other in clock_steps)
    }
    for name, values in columns.items():
        if names.tells_time(name) or names.counts(name):
            steps = np.diff(values[~np.isnan(values)])
            rises, falls = (steps > 0).sum(), (steps < 0).sum()
            least = max(0, 2 * falls - 2) if names.tells_time(name) else max(2 * falls, len(steps) / 2)
            if rises + falls and rises >= least:  # an hour may do nothing but fall once, at midnight
                found.add(name)
    return found | set(filter(names.names_flight, columns))
