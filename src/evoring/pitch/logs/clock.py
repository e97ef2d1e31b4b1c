"""Which column is a log's clock, where it jumps, and how far apart the rows are.

Recorders repeat and skip single ticks all the time, and that is no gap.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Mask
from evoring.pitch.logs import names
from evoring.pitch.logs.remarks import Remarks
from evoring.pitch.logs.times import TIME_OF_DAY, Times, may_begin_with_a_day, read_times
from evoring.pitch.net.design import ROUGHLY, same_rate
from evoring.pitch.options import LogOptions

GAPS_CHANGED = "gaps in time are found that were missed"
_BETWEEN_FLIGHTS_S = 15 * 60
_RESTART_TICKS = 30  # a clock that goes back as far has begun again
_RATE_ROWS = 64  # over which a change of rate is judged
_STEADY_ROWS = 120  # over which a rounded clock shows its rate
_DAY_S, _WEEK_S = 86_400, 604_800


class Clock(NamedTuple):
    name: str | None
    known: Mask  # rows that have a time
    elapsed: Floats  # since the last row that has one; NaN for the others
    jumps: Mask  # rows that follow a gap
    starts: Mask  # those of them that begin another flight
    off_rate: Mask  # rows of a part that was recorded at another rate
    step: float | None = None
    unit: str | None = None  # as written; `elapsed` and `step` are in seconds unless it is None
    is_guess: bool = False
    wraps: bool = False  # a number starts again at midnight

    @property
    def step_s(self) -> float | None:
        return self.step if self.unit else None

    @property
    def advancing(self) -> float:
        """The share of the rows that have a new time."""
        return round(float(np.mean(self.elapsed > 0)), 1)


def find_clock(
    cells: pl.DataFrame, units: Mapping[str, str], steady: Sequence[str], options: LogOptions, remarks: Remarks
) -> Clock:
    """The named column, or one with a plain name, or else the finest. `steady` columns are the last resort."""
    clocks, errors = [], []
    for name in _candidates(cells, options.time):
        unit = names.unit_in(name) or names.unit_in(units.get(name, ""))
        unit = (options.time_unit or unit) if options.time else (unit or options.time_unit)
        try:
            clocks.append(_read(name, cells, unit))
        except InvalidInput as error:
            errors += [error] if options.time or _is_surely_clock(cells[name]) else []
    if not options.time:
        clocks = [clock for clock in clocks if _ticks_evenly(clock) or _is_surely_clock(cells[clock.name or ""])]
    if errors and not any(clock.step for clock in clocks):
        raise errors[0]
    if not clocks and steady and options.time is None:
        clocks = [_read(steady[0], cells, options.time_unit)]
        remarks.assume(f"{steady[0]!r} rises steadily, so it is taken as the clock; the option time names another")
    if not clocks:
        remarks.assume(
            "no column of times was found, so the rows are taken as evenly spaced; the option time names one"
        )
        jumps, starts, off_rate = np.zeros((3, len(cells)), bool)
        return Clock(None, ~jumps, np.full(len(cells), np.nan), jumps, starts, off_rate)
    clock = _choose(clocks, cells, options, remarks)
    if options.reader > 2 and may_begin_with_a_day(column := cells[clock.name or ""]):
        raise InvalidInput(
            f"its time {column.drop_nulls()[-1][:40]!r} may begin with a day or end in frames; put a space after the "
            'day, or set the option time = "" to take the rows as evenly spaced, and step_s to their step'
        )
    if clock.is_guess:
        remarks.assume(f"{clock.name!r} is taken to count {clock.unit}; the option time_unit says otherwise")
    return clock


def _candidates(cells: pl.DataFrame, named: str | None) -> list[str]:
    if named is not None:
        return [name for name in cells.columns if name.casefold() == named.casefold() and cells[name].count()]
    found = []
    for name, *texts in zip(cells.columns, *map(cells.row, range(0, len(cells), 1 + len(cells) // 8)), strict=True):
        has_colons = any(text and text.count(":") > 1 for text in texts)
        is_mere_date = names.is_date(name) and len(set(texts)) < 4
        if (has_colons or (names.may_be_clock(name) and not is_mere_date)) and cells[name].count():
            found.append(name)
    return found


def _is_surely_clock(column: pl.Series) -> bool:
    """If such a column cannot be read, gaps would be joined, so the log is refused."""
    spelled = {word for word in names.words(column.name) if not names.unit_in(word)}
    spelled -= {"utc", "lcl", "local", "gps", "system", "session", "elapsed", "hh", "mm", "ss", "date"}
    is_plain = column.name.casefold() in names.PLAIN_TIMES[:-1]
    return is_plain or spelled in ({"time"}, {"timestamp"}, {"datetime"}, {"time", "stamp"})


def _ticks_evenly(clock: Clock) -> bool:
    ticks = int((clock.elapsed > 0).sum())
    return ticks >= 3 and clock.jumps.sum() <= ticks / 4 and (clock.elapsed < 0).sum() <= ticks / 10


def _choose(clocks: list[Clock], cells: pl.DataFrame, options: LogOptions, remarks: Remarks) -> Clock:
    is_named = bool(options.time)
    by_name = {(clock.name or "").casefold(): clock for clock in clocks}
    plain = next((by_name[name] for name in names.PLAIN_TIMES if name in by_name and by_name[name].step), None)
    chosen = plain or max(clocks, key=lambda clock: (clock.advancing, bool(clock.unit), not clock.is_guess))
    if not plain and not is_named:
        remarks.notes.append(f"its clock is {chosen.name!r}")
    if chosen.wraps or (not plain and not is_named and chosen.jumps.any()):
        remarks.changes.add(GAPS_CHANGED)
    for other in clocks:
        if other is chosen or not other.step_s or other.is_guess or not _ticks_evenly(other):
            continue
        if chosen.step and (chosen.is_guess or not chosen.unit):
            chosen = _in_unit_of(chosen, other)
        if not same_rate(chosen.step_s, other.step_s, ROUGHLY):
            if not plain and other.advancing >= 0.9:
                raise InvalidInput(
                    f"its rows are {chosen.step_s:g} s apart by {chosen.name!r} and {other.step_s:g} s by "
                    f"{other.name!r}; name the clock with the option time"
                )
            continue
        missed = other.jumps & (np.abs(other.elapsed) > 60) & ~chosen.jumps  # as when a clock counts only logged rows
        if missed.any():
            remarks.changes.add(GAPS_CHANGED)
        if options.reader > 2:  # it stands in where the chosen one is silent, as a receiver without a fix is
            missed |= _gaps_in_silence(chosen, other)
            chosen = chosen._replace(known=chosen.known | _runs_on(other, cells[chosen.name or ""]))
        chosen = chosen._replace(jumps=chosen.jumps | missed, starts=chosen.starts | (other.starts & other.jumps))
    return chosen


def _gaps_in_silence(clock: Clock, other: Clock) -> Mask:
    """The other's jumps in rows without a time, unless the next time shows that there was no gap. What is shorter than
    the clock's usual silence is the other's jitter."""
    at = np.flatnonzero(clock.known)
    may_hide_gap = np.append(clock.jumps[at], True)
    may_hide_gap[0] = True
    in_doubt = ~clock.known & may_hide_gap[np.searchsorted(at, np.arange(len(clock.known)))]
    step, spacing = other.step or 0, np.median(np.diff(at)) if clock.step else 1
    return np.asarray(other.jumps & in_doubt & (other.starts | (np.abs(other.elapsed - step) > spacing * step)))


def _runs_on(other: Clock, written: pl.Series) -> Mask:
    """The rows that another clock shows to be moments. In a row of totals it leaps or stands still, or a label is
    `written` in place of the time."""
    is_label = (written.is_not_null() & written.ne_missing(written.shift())).to_numpy()
    return np.asarray(other.known & ~other.jumps & ~is_label & ((other.elapsed != 0) | (other.advancing < 0.9)))


def _in_unit_of(clock: Clock, other: Clock) -> Clock:
    """Another clock settles a unit that was in doubt."""
    written = (clock.step or 0) / names.UNIT_S[clock.unit or "s"]
    for unit, unit_s in names.UNIT_S.items():
        if same_rate(written * unit_s, other.step_s, ROUGHLY):
            return clock._replace(step=_rounded(written * unit_s), unit=unit, is_guess=False)
    return clock


def _read(name: str, cells: pl.DataFrame, unit: str | None) -> Clock:
    times = read_times(cells[name], cells, unit)
    known = np.isfinite(times.seconds)
    at = np.flatnonzero(known)
    elapsed, rows = np.diff(times.seconds[at]), np.diff(at)
    new_day = _new_days(name, cells, times, known) & (elapsed > -times.period_s / 2)
    jumps, starts, off_rate = np.zeros((3, len(cells)), bool)
    clock = Clock(name, known, np.full(len(cells), np.nan), jumps, starts, off_rate, None, times.unit, times.is_guess)
    if times.period_s:
        elapsed = (elapsed + times.period_s / 2) % times.period_s - times.period_s / 2
    if not (elapsed > 0).any():
        if len(elapsed):
            raise InvalidInput(f"{name} never advances; the rows must be in the order of time")
        return clock
    tick = float(np.median((elapsed / rows)[elapsed > 0]))
    if np.median(elapsed) < 0:
        raise InvalidInput(f"{name} runs backward; the rows must be in the order of time")
    wraps = np.zeros(len(rows), bool)
    for period_s in () if times.period_s else (_DAY_S, _WEEK_S):
        wraps |= (wrap := (np.abs(elapsed + period_s - tick) < 1.5 * tick) & (elapsed < -period_s / 2))
        elapsed[wrap] += period_s
    step = float(np.median(elapsed / rows)) or float(elapsed[np.abs(elapsed) <= tick].mean())  # several rows a tick
    is_jump = new_day | (np.abs(elapsed - rows * step) > 1.5 * tick)
    is_long = (elapsed >= _BETWEEN_FLIGHTS_S) & bool(times.unit)
    clock.elapsed[at[1:]], jumps[at[1:]] = elapsed, is_jump
    starts[at[1:]] = is_jump & (new_day | is_long | (elapsed < -_RESTART_TICKS * tick))
    if (elapsed == 0).mean() > 0.3:  # the median is then 0 or a whole tick, and neither is the rate
        step = float(elapsed[~is_jump].sum() / max(1, rows[~is_jump].sum())) or step
    else:
        step = _steady_step((elapsed / rows)[~is_jump]) or step
    if step > 0:
        off_rate[at[1:]] = _off_rate(np.where(is_jump, 1, elapsed / rows / step), max(_RATE_ROWS, int(8 * tick / step)))
    return clock._replace(step=_rounded(step) if step > 0 else None, wraps=bool(wraps.any()))


def _rounded(step: float) -> float:
    """To two digits or to whole rows a second, if it is that."""
    plain = (float(f"{step:.2g}"), 1 / max(1, round(1 / step)))
    return next((each for each in plain if abs(each / step - 1) < 0.003), float(f"{step:.3g}"))


def _steady_step(steps: Floats) -> float | None:
    """A clock with too few digits shows 0.125 s as 0.1, 0.1, 0.1, 0.2. Unlike skipped ticks, that adds up evenly."""
    width = min(_STEADY_ROWS, len(steps) // 2)
    if width < 8:
        return None
    sums = np.concatenate([[0], np.cumsum(steps)])
    least, usual, most = np.quantile(sums[width:] - sums[:-width], [0.05, 0.5, 0.95], method="nearest")
    grain = float(np.ptp(np.quantile(steps, [0.05, 0.95], method="nearest")))
    return float(usual / width) if grain and most - least < 1.5 * grain else None


def _new_days(name: str, cells: pl.DataFrame, times: Times, known: Mask) -> Mask:
    if not times.period_s:
        return np.zeros(max(0, int(known.sum()) - 1), bool)
    spelling = {column.casefold(): column for column in cells.columns}
    zone = {"utc", "gps", "zulu"} & {*names.words(name)}  # a local date turns at another moment
    apart = [spelling[date] for date in names.PLAIN_DATES if date in spelling and name.casefold() in names.PLAIN_TIMES]
    dates = times.dates
    if not apart and (dates is None or not dates.cast(pl.String).str.len_bytes().max()):
        apart = [date for date in cells.columns if names.is_date(date) and zone <= {*names.words(date)}]
    if apart and not cells[apart[0]].drop_nulls().head(1).str.contains(TIME_OF_DAY).any():
        dates = cells[apart[0]]
    if dates is None:
        return np.zeros(max(0, int(known.sum()) - 1), bool)
    days = dates.filter(known).forward_fill()
    return (days != days.shift()).fill_null(False).to_numpy()[1:]


def _off_rate(steps: Floats, width: int) -> Mask:
    """Rows in any run of `width` whose mean step is far from the usual one, which is 1.

    A busy Garmin unit skips so many ticks that the mean reaches 1.7."""
    if len(steps) < width:
        return np.zeros(len(steps), bool)
    sums = np.concatenate([[0], np.cumsum(steps)])
    means = (sums[width:] - sums[:-width]) / width
    is_odd = (means > 1.9) | (means < 0.6)
    for is_aside in (steps > 1.1, steps < 1 / 1.1):  # a nearer rate shows in every step
        counts = np.concatenate([[0], np.cumsum(is_aside)])
        is_odd |= counts[width:] - counts[:-width] == width
    odd = np.concatenate([[0], np.cumsum(is_odd)])
    row = np.arange(len(steps))
    return np.asarray(odd[np.minimum(row + 1, len(means))] > odd[np.maximum(row + 1 - width, 0)])
