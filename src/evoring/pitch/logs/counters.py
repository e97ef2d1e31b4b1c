"""Columns that only count time or rows. A network that read one would learn when things happened in its flights."""

from collections.abc import Mapping

import numpy as np
import polars as pl

from evoring.pitch.arrays import Floats
from evoring.pitch.logs import names
from evoring.pitch.logs.numbers import exact_numbers

_SAMPLE_ROWS = 4096


def steady_columns(cells: pl.DataFrame, columns: Mapping[str, Floats]) -> dict[str, float]:
    """The step of each column that rises by the same amount in nearly every row, as no sensor does."""
    steady = {}
    for name, values in columns.items():
        steps = np.diff(values[:_SAMPLE_ROWS])
        # In single precision a large count stands still for many rows, and a very large one is taken as missing.
        if (steps > 0).sum() > 0.8 * len(steps) or not (np.abs(values[len(values) // 2]) < 1e6 or (steps < 0).any()):
            steps = np.diff(exact_numbers(cells[name], cells))
            if len(steps) >= 10 and (steps > 0).mean() > 0.85:
                step = float(np.median(steps[steps > 0]))
                if (np.abs(steps - step) < 0.1 * step).mean() > 0.85:
                    steady[name] = step
    return steady


def find_counters(columns: Mapping[str, Floats], steady: Mapping[str, float], step_s: float | None) -> set[str]:
    """By their name if they mostly rise; whatever their name if they rise by one a row, or keep pace with the clock."""
    paces = [1.0, *(step_s / unit_s for unit_s in names.UNIT_S.values() if step_s)]
    found = {name for name, step in steady.items() if any(abs(step / pace - 1) < 0.02 for pace in paces)}
    for name, values in columns.items():
        if names.tells_time(name) or names.counts(name):
            steps = np.diff(values[~np.isnan(values)])
            rises, falls = (steps > 0).sum(), (steps < 0).sum()
            least = max(0, 2 * falls - 2) if names.tells_time(name) else max(2 * falls, len(steps) / 2)
            if rises + falls and rises >= least:  # an hour may do nothing but fall once, at midnight
                found.add(name)
    return found | set(filter(names.names_flight, columns))
