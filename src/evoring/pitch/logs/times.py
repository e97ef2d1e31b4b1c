"""From the cells of a clock to seconds.

Of a time of day only the twelve-hour dial is read; of a date it matters only whether it changes. So no spelling of
dates, and no AM or PM, can be misread.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats
from evoring.pitch.logs import names
from evoring.pitch.logs.numbers import exact_numbers

DIAL_S = 12 * 3600
_SECONDS = r"(?<seconds>[0-5]\d(?:[.,]\d+)?)"
TIME_OF_DAY = r"^(?<date>.*?)(?<hours>\d{1,2}):(?<minutes>\d\d):(?<seconds>\d\d(?:[.,]\d+)?)"
# Its last number is no hour: 2024:03:05 as in EXIF, 2024:065 or 065 as in IRIG, 05/Mar/2024, 05/03/24 or 05Mar24.
_DATE_AND_COLON = r"(?:\d{4}:\d\d:\d\d|\d\d:\d\d:\d{4})[: T_]|.*\d{3}:|\W?\w+[-/.]\w+[-/.]\d\d:|\d\d?\pL{3}\d\d:"
_AFTER_A_DATE = rf"^(?<date>{_DATE_AND_COLON})(?<hours>\d\d?):(?<minutes>\d\d):(?<seconds>\d\d(?:[.,]\d+)?)(?:\D|$)"
_LAYOUTS = {  # and after how many seconds each wraps round
    _AFTER_A_DATE: DIAL_S,
    TIME_OF_DAY: DIAL_S,
    rf"^(?<date>.+[ T_]|)(?<hours>\d\d?)(?:\.|h ?)(?<minutes>[0-5]\d)(?:\.|m ?){_SECONDS}\D*$": DIAL_S,  # 9.05.30
    rf"^(?<date>.{{6,}}[ T_])(?<hours>\d\d)[-_]?(?<minutes>[0-5]\d)[-_]?{_SECONDS}(?:Z|[-+][\d:]+)?$": DIAL_S,
    r"^(?<date>)(?<hours>)(?<minutes>\d+):(?<seconds>\d\d[.,]\d+)$": 3600,  # as a spreadsheet shows fractions
    r"^(?<date>.*?)(?<hours>\d\d?):(?<minutes>\d\d?):(?<seconds>\d\d?(?:[.,]\d+)?)": DIAL_S,  # 9:5:3
}
_MINUTES_SECONDS = r"^(?<date>)(?<hours>)(?<minutes>\d+):(?<seconds>\d\d)$"
_UNIX_1985, _UNIX_2096 = 5e8, 4e9
# A clock that names no unit has the first whose step is below the bound. That fits all from 0.5 to 100 rows a second.
_LARGEST_STEP = {"days": 1e-4, "s": 10, "ms": 2e3, "us": 2e6, "ns": np.inf}


class Times(NamedTuple):
    seconds: Floats  # NaN where a row has no time
    period_s: float  # after which they wrap round; 0 if never
    dates: pl.Series | None
    unit: str | None = "s"  # None if nothing suggests one; the values are then as they were written
    is_guess: bool = False  # the unit


def read_times(column: pl.Series, table: pl.DataFrame, unit: str | None) -> Times:
    if joined := _from_parts(column.name, table):
        return joined
    sample = column.drop_nulls().gather_every(1 + column.count() // 200)
    is_fast = (column != column.shift()).sum() > 0.15 * len(column)  # too fast for hours and minutes
    for layout, period_s in (({_MINUTES_SECONDS: 3600} if is_fast else {}) | _LAYOUTS).items():
        if sample.str.contains(layout).sum() > (0.5 if layout != TIME_OF_DAY else 0.4) * len(sample):
            parts = column.str.extract_groups(layout if _is_padded(sample, layout) else [*_LAYOUTS][-1]).struct.unnest()
            hours, minutes, seconds = (_number(parts[part]) for part in ("hours", "minutes", "seconds"))
            if layout == _AFTER_A_DATE and not _are_seconds(seconds, minutes):
                continue
            return Times((np.nan_to_num(hours) * 3600 + minutes * 60 + seconds) % period_s, period_s, parts["date"])
    if len(suffixes := sample.str.extract(r"^[\d.,]+ ?(\pL+)$").unique()) == 1 and names.unit_in(suffixes[0] or ""):
        column, unit = column.str.strip_suffix(suffixes[0]).str.strip_chars(), names.unit_in(suffixes[0])
    values = exact_numbers(column, table)
    if 2 * np.isfinite(values).sum() < column.count():
        example = column.filter(np.isnan(values)).drop_nulls()[0]
        raise InvalidInput(
            f"{column.name} holds {example[:40]!r}, which is neither a number nor a time with seconds; "
            'save it with seconds, or set the option time = "" to take the rows as evenly spaced'
        )
    if _is_hhmmss(values):
        seconds = values // 10_000 % 100 * 3600 + values // 100 % 100 * 60 + values % 100
        return Times(seconds % DIAL_S, DIAL_S, pl.Series(values // 1e6, nan_to_null=True))
    unit, is_guess = (unit, False) if unit else _likely_unit(column.name, values[np.isfinite(values)])
    return Times(values * names.UNIT_S[unit or "s"], 0, None, unit, is_guess)


def may_begin_with_a_day(column: pl.Series) -> bool:
    """As 05:11:55:00 may, if its last number counts to 60. Hundredths and most frames do not."""
    last = _number(column.str.extract(r"^\d\d?:(?:[01]\d|2[0-3]):\d\d:(\d\d)(?:[.,]\d+)?$").drop_nulls())
    return bool(2 * len(last) > column.count() and 50 < last.max() < 60)


def _are_seconds(last: Floats, before: Floats) -> bool:
    """Or else frames or hundredths after a third colon. Seconds pass through most of a minute before the next."""
    last, before = last[np.isfinite(last)], before[np.isfinite(before)]
    return bool(last.max() < 61 and (np.ptp(last) >= 30 or not np.ptp(before)))


def _is_padded(sample: pl.Series, layout: str) -> bool:
    return layout != TIME_OF_DAY or not sample.str.contains(r"\d:\d:\d|\d:\d\d:\d(\D|$)").any()


def _number(cells: pl.Series) -> Floats:
    return cells.str.replace(",", ".", literal=True).cast(pl.Float64, strict=False).to_numpy()


def _from_parts(name: str, table: pl.DataFrame) -> Times | None:
    """A column of seconds that has hours and minutes beside it."""
    if names.unit_in(name) != "s":
        return None
    kin: dict[tuple[str, ...], dict[str | None, str]] = defaultdict(dict)
    for other in filter(names.may_be_clock, table.columns):
        kin[tuple(word for word in names.words(other) if not names.unit_in(word))][names.unit_in(other)] = other
    for parts in kin.values():
        if parts.get("s") == name and "h" in parts and "min" in parts:
            hours, minutes, seconds = (exact_numbers(table[parts[unit]], table) for unit in ("h", "min", "s"))
            if not (seconds >= 61).any() and not (np.nan_to_num(minutes) % 1).any():
                return Times((hours * 3600 + minutes * 60 + seconds) % DIAL_S, DIAL_S, None)
    return None


def _is_hhmmss(values: Floats) -> bool:
    """Such a number never ends in 60 to 99, and so leaps by 40 more than usual once a minute."""
    known = values[np.isfinite(values)]
    if len(known) < 2 or (known % 100 >= 60).any() or (known // 100 % 100 >= 60).any() or known.max() > 1e14:
        return False
    steps = np.diff(known)
    return bool(np.median(steps) < 10 and ((steps > 40) & (steps < 50) & (known[:-1] % 100 >= 50)).any())


def _likely_unit(name: str, values: Floats) -> tuple[str | None, bool]:
    """And whether it is a guess that the user should hear of."""
    steps = np.diff(values)
    if not names.tells_time(name) or not (steps > 0).any():
        return None, False
    step, middle = float(np.median(steps[steps > 0])), float(np.median(values))
    for unit in ("s", "ms", "us", "ns"):
        if _UNIX_1985 < middle * names.UNIT_S[unit] < _UNIX_2096 and 1e-4 < step * names.UNIT_S[unit] < 10:
            return unit, False
    if values.max() <= 24 and step < 0.003 and {"zulu", "local"} & {*names.words(name)}:  # as X-Plane writes them
        return "h", True
    unit = next(unit for unit, bound in _LARGEST_STEP.items() if step < bound)
    return unit, step >= 2
