"""Where a log's time jumps.

Only the time of day is read, and only on a twelve-hour dial; of a date it matters only whether it changes. So no
spelling of dates, and no AM or PM, can be misread. Recorders repeat and skip single ticks all the time, and that
is no gap.
"""

from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Mask

TIME_NAMES = (
    "lcl time",
    "utc time",
    "timestamp",
    "datetime",
    "date time",
    "time",
    "time_s",
    "time (s)",
    "seconds",
    "t",
)
DATE_NAMES = ("lcl date", "utc date", "date")
_DIAL_S = 12 * 3600
_CLOCK = r"^(?<date>.*?)(?<hours>\d{1,2}):(?<minutes>\d\d):(?<seconds>\d\d(?:[.,]\d+)?)"


class Clock(NamedTuple):
    known: Mask  # rows that have a time
    jumps: Mask  # rows that follow a gap
    step_s: float | None


def read_clock(times: pl.Series, dates: pl.Series | None) -> Clock:
    parts = times.str.extract_groups(_CLOCK).struct.unnest()
    on_dial = parts["hours"].count() > 0
    seconds: Floats
    if on_dial:
        seconds = (
            _number(parts["hours"]) * 3600 + _number(parts["minutes"]) * 60 + _number(parts["seconds"])
        ) % _DIAL_S
    else:
        seconds = _number(times)
    known = np.isfinite(seconds)
    if 2 * known.sum() < times.count():
        example = times.filter(~known).drop_nulls()[0]
        raise InvalidInput(
            f"{times.name} holds {example[:40]!r}, which is neither a number nor a time with seconds; "
            'save it with seconds, or set the option time = "" to take the rows as evenly spaced'
        )
    at = np.flatnonzero(known)
    elapsed, rows = np.diff(seconds[at]), np.diff(at)
    new_day = np.zeros(len(rows), bool)
    if on_dial:
        days = (parts["date"] if dates is None else dates).gather(at).forward_fill()
        new_day = (days != days.shift()).fill_null(False).to_numpy()[1:] & (elapsed > -_DIAL_S / 2)
        elapsed = (elapsed + _DIAL_S / 2) % _DIAL_S - _DIAL_S / 2
    jumps = np.zeros(len(times), bool)
    if not (elapsed > 0).any():
        if len(elapsed):
            raise InvalidInput(f"{times.name} never advances; the rows must be in the order of time")
        return Clock(known, jumps, None)
    tick = float(np.median((elapsed / rows)[elapsed > 0]))
    if np.median(elapsed) < 0:
        raise InvalidInput(f"{times.name} runs backward; the rows must be in the order of time")
    step = float(np.median(elapsed / rows)) or float(elapsed[np.abs(elapsed) <= tick].mean())  # several rows a tick
    jumps[at[1:]] = new_day | (np.abs(elapsed - rows * step) > 1.5 * tick)
    in_days = not on_dial and step < 1e-4  # as a spreadsheet counts time
    return Clock(known, jumps, float(f"{step * 86_400 if in_days else step:.2g}"))


def _number(cells: pl.Series) -> Floats:
    return cells.str.replace(",", ".", literal=True).cast(pl.Float64, strict=False).to_numpy()
