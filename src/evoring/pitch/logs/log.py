"""One flight log, read."""

import hashlib
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Ints, Mask
from evoring.pitch.data.dataset import WARM_UP, Stretch
from evoring.pitch.logs import names, sensors, shifts
from evoring.pitch.logs.clock import GAPS_CHANGED, Clock, find_clock
from evoring.pitch.logs.counters import find_counters, steady_columns
from evoring.pitch.logs.marks import has_inertia, is_amid_noise, is_only_a_mark, pauses, standstills
from evoring.pitch.logs.numbers import EMPTY, blurs, is_blurred, read_numbers
from evoring.pitch.logs.remarks import Remarks
from evoring.pitch.logs.table import Table, read_table
from evoring.pitch.net.design import TO_TWO_DIGITS, same_rate
from evoring.pitch.options import LogOptions, hint

_DEFAULTS = LogOptions()
_MARKS_CHANGED = "marks for no data are missing values"
_BLURRED = "moves by too little for its size, as networks keep seven digits; subtract a constant from it in every log"


class Log(NamedTuple):
    """Names match whatever their case, so the dicts' keys are case-folded."""

    columns: dict[str, Floats]
    spelling: dict[str, str]
    rejected: dict[str, str]  # why each other column is of no use
    stretches: list[Stretch]  # of rows that have the target, with no gap in time
    flights: list[int]  # the row at which each begins
    counters: set[str]  # columns that are inputs only if asked for
    rows: Ints  # the number of each row in the file's table, from 1
    times: pl.Series | None
    step_s: float | None
    unit: str | None  # of the clock
    remarks: Remarks
    units: dict[str, str]  # as the log states them
    void: dict[str, str]  # columns that hold nothing but a mark for no data, in words
    blurred: set[str]  # columns that lose digits which matter

    def table(self, channels: Sequence[str]) -> Floats:
        """[row, name], with NaN for a column that this log lacks."""
        absent = np.full(len(next(iter(self.columns.values()))), np.nan, np.float32)
        return np.ascontiguousarray(np.stack([self.columns.get(name.casefold(), absent) for name in channels]).T)

    def require_precision(self, target: str, horizon: int) -> None:
        values = self.columns[target.casefold()].astype(np.float64)
        changes = (values[horizon:] - values[:-horizon]) ** 2
        changes = changes[~np.isnan(changes)]
        if target.casefold() in self.blurred and len(changes) and blurs(values.astype(np.float32), changes.mean()):
            raise InvalidInput(f"its column {target!r} {_BLURRED}")

    def is_empty(self, name: str) -> bool:
        return self.rejected.get(name.casefold()) == EMPTY

    def require(self, name: str) -> None:
        if name.casefold() in self.rejected:
            raise InvalidInput(f"its column {name!r} {self.rejected[name.casefold()]}")
        if name.casefold() not in self.columns:
            raise InvalidInput(f"it has no column {name!r}{hint(name, self.spelling.values())}")


def digest_rows(rows: Floats, channels: Sequence[str], lengths: Sequence[int]) -> str:
    """Of the numbers, not of their spelling: a log that a spreadsheet saved again is the same log."""
    digest = hashlib.sha256(repr([list(channels), list(lengths)]).encode())
    digest.update(np.ascontiguousarray(rows, "<f4").data)
    return digest.hexdigest()[:16]


def read_log(path: Path, target: str, options: LogOptions = _DEFAULTS) -> Log:
    """Raises InvalidInput with a cause that does not name the file, such as "it is empty"."""
    remarks = Remarks()
    table = read_table(path, target, options, remarks)
    cells, spelling = table.cells, {name.casefold(): name for name in table.cells.columns}
    if options.time and options.time.casefold() not in spelling:
        raise InvalidInput(f"it has no column {options.time!r}{hint(options.time, cells.columns)}")
    target = spelling[target.casefold()]
    table, columns, rejected = _numbers(table, target, options, remarks)
    cells = table.cells
    blurred = {name for name, values in columns.items() if is_blurred(values, cells[name], cells)}
    remarks.caveats |= {name.casefold(): f"its column {name!r} {_BLURRED}" for name in blurred - {target}}
    rows = _moments(table, target, columns, options, remarks)
    is_merged = len(rows) < len(cells)
    cells = cells[rows] if is_merged else cells
    steady = steady_columns(cells, {name: values[rows] for name, values in columns.items() if name != target})
    clock = find_clock(cells.drop(target), table.units, list(steady), options, remarks)
    starts = np.diff(np.cumsum(table.headers)[rows], prepend=0) > 0
    if options.reader > 2:
        starts |= _new_dates(cells, clock)
    clock = _with_marked_flights(clock, cells, starts, remarks)
    if not clock.name and not is_merged and 0 < table.after_hole.mean() < 0.45:  # more are only spacing
        clock.jumps[table.after_hole] = True
        remarks.changes.add(GAPS_CHANGED)
    if is_merged:
        if not clock.name:  # only the count of rows can show that the target was silent for a while
            clock.jumps[1:] |= np.diff(rows) > 2.5 * np.quantile(np.diff(rows), 0.9)
        columns = {name: sensors.hold_latest(values, rows, clock.jumps) for name, values in columns.items()}
    if sensors.refuse_interleaved(cells, target, columns[target], clock, options):
        remarks.assume(f"rows that share a time in {clock.name!r} are taken as successive moments")
    if clock.name and clock.name.casefold() in names.PLAIN_TIMES:
        columns.pop(clock.name, None)
    step_s = _step_s(clock, options)
    counters = (find_counters(columns, steady, step_s) | ({clock.name} & columns.keys())) - {target}
    rejected |= dict.fromkeys(table.unnamed, "has no name")
    return Log(
        {name.casefold(): values for name, values in columns.items()},
        spelling | {name: name for name in table.unnamed},
        {name.casefold(): reason for name, reason in rejected.items() if name != clock.name},
        _stretches(_usable(columns[target], target, clock, options, remarks), clock.jumps),
        [0, *np.flatnonzero(clock.starts & clock.jumps).tolist()],
        {name.casefold() for name in counters if name},
        table.numbers[rows],
        cells[clock.name] if clock.name else None,
        step_s,
        clock.unit,
        remarks,
        table.stated,
        {name.casefold(): _void(values) for name, values in columns.items() if is_only_a_mark(values)},
        {name.casefold() for name in blurred},
    )


def _numbers(
    table: Table, target: str, options: LogOptions, remarks: Remarks
) -> tuple[Table, dict[str, Floats], dict[str, str]]:
    """The table, the columns that hold numbers, and why the others are of no use."""
    clocks = {*names.PLAIN_DATES, *(names.PLAIN_TIMES[:-1] if options.time is None else [options.time.casefold()])}
    readings = table.cells.drop(name for name in table.cells.columns if name.casefold() in clocks and name != target)
    found = read_numbers(readings)
    if move := shifts.first_move(found.columns, options.reader):
        row, old, new = move
        if options.reader > 2:
            raise InvalidInput(
                f"its columns seem to change at row {table.numbers[row]}, where {old!r} goes on under {new!r}; "
                "save the rows from there as a file of their own, under the header that is right for them"
            )
        remarks.assume(
            f"the columns change at row {table.numbers[row]}, where {old!r} goes on under {new!r}; the rest is left out"
        )
        remarks.changes.add(shifts.CHANGED)
        table, found = table.head(row), read_numbers(readings.head(row))
    columns, rejected, notes, marked, doubted, worded, grouped = found
    remarks.notes += notes
    remarks.guessed = {name.casefold(): cell for name, cell in grouped.items()}
    remarks.large = {name.casefold() for name in columns.keys() - grouped if np.any(np.abs(columns[name]) >= 1000)}
    for name in filter(has_inertia, columns) if options.reader > 1 else ():
        _judge_standstills(name, columns[name], name == target, table.numbers, options, remarks)
    if target in rejected or is_only_a_mark(columns[target]):
        raise InvalidInput(f"its column {target!r} {rejected.get(target) or _void(columns[target])}")
    for name, marks in marked.items():
        remarks.add_caveat(name, f"{marks} in {name!r} is taken to mean no data")
        remarks.column_changes[name.casefold()] = _MARKS_CHANGED
    for name, mark in doubted.items():
        doubt = f"{name!r} leaps to {mark} and back, which is taken as a value; if it means no data, empty those cells"
        remarks.add_caveat(name, doubt)
    for name, words in worded.items():
        remarks.add_caveat(name, f"{name!r} holds {words}, which is taken to mean no data")
    for name, cell in grouped.items():
        doubt = f"{cell} in {name!r} is read as thousands; if it has decimals, mark them as the other columns do"
        remarks.add_caveat(name, doubt)
    for name in table.twins.keys() & columns.keys():
        del columns[name]
        rejected[name] = table.twins[name]
        remarks.column_changes[name.casefold()] = "names that differ only in case are not read"
    return table, columns, rejected


def _judge_standstills(
    name: str, values: Floats, is_target: bool, numbers: Ints, options: LogOptions, remarks: Remarks
) -> None:
    """Level flight and a silent sensor can write the same cells, so only the user can tell which it was."""
    spans = standstills(values)
    if options.reader == 2:
        for first, end in (spans := [span for span in spans if span[1] < len(values)]):
            values[first:end] = np.nan
        if spans:
            remarks.add_caveat(name, f"a standstill at 0 or -1 in {name!r} is taken to mean no data")
            remarks.column_changes[name.casefold()] = _MARKS_CHANGED  # which is a part of such a run's identity
    elif named := sorted({*spans, *pauses(values)}):
        suspects = [span for span in spans if is_target and is_amid_noise(values, *span)]
        first, end = (suspects or named)[0]
        more = f", and {len(named) - 1} more times" if named[1:] else ""
        seen = f"{name!r} stands still at {values[first]:g} in rows {numbers[first]} to {numbers[end - 1]}{more}"
        if suspects:
            raise InvalidInput(
                f"its column {seen}, as if its sensor were silent; if so, empty those cells, "
                "and if not, begin another file within those rows"
            )
        remarks.add_caveat(name, f"{seen}, which is taken as a value; if it means no data, empty those cells")


def _void(values: Floats) -> str:
    return f"holds only {np.fmax.reduce(values):.7g}, a mark for no data"


def _moments(table: Table, target: str, columns: dict[str, Floats], options: LogOptions, remarks: Remarks) -> Ints:
    """The rows that count as moments: all, or only the target's if other sensors have rows of their own."""
    has_target = ~np.isnan(columns[target])
    readable = list(columns) if table.headers.any() else table.cells.columns  # a header fills every column

    def clock() -> Clock:
        return find_clock(table.cells.filter(has_target).drop(target), table.units, [], options, Remarks())

    if not sensors.has_rows_between(table.cells, has_target, readable, clock):
        return np.arange(len(has_target))
    remarks.assume(f"rows without {target} are taken as other sensors', whose latest values join the next {target}")
    remarks.changes.add("other sensors' rows are no gaps")
    return np.flatnonzero(has_target)


def _new_dates(cells: pl.DataFrame, clock: Clock) -> Mask:
    """The rows at which the date changes, unless a clock runs on there as it would through midnight."""
    starts = np.zeros(len(cells), bool)
    for name in filter(names.is_date, cells.columns):
        dates = _whole_days(cells[name]).str.extract(r"^([^:]*[1-9][^:]*)(?:[ T]0?0:00(?::00)?)?$").forward_fill()
        changes = (dates != dates.shift()).arg_true().to_list()
        for row in changes if name != clock.name and len(changes) < 0.05 * len(cells) else ():
            starts[row] |= not (clock.step_s and _may_be_next_day(dates[row - 1], dates[row]))
    return starts


def _whole_days(dates: pl.Series) -> pl.Series:
    """A spreadsheet counts days, and the fraction is the time of day."""
    is_count = dates.str.contains(r"^(\d{5,}[.,]\d+|\d+[.,]\d{5,})$").any()
    return dates.str.replace(r"^(\d+)[.,]\d+$", "${1}") if is_count else dates


def _may_be_next_day(date: str, later: str) -> bool:
    """In any spelling, one number rises by 1, or one begins again at 1."""
    if all(re.fullmatch(r"\d{1,8}", each) for each in (date, later)) and int(later) - int(date) == 1:
        return True
    pairs = zip(*(map(int, re.findall(r"\d\d?", each)) for each in (date, later)), strict=False)
    changed = [(old, new) for old, new in pairs if old != new]
    return any(old >= 28 and new == 1 for old, new in changed) or [(new - old) % 100 for old, new in changed] == [1]


def _with_marked_flights(clock: Clock, cells: pl.DataFrame, starts: Mask, remarks: Remarks) -> Clock:
    """A flight also begins where the header stands again, and where a column such as flight_id changes."""
    for name in filter(names.names_flight, cells.columns):
        labels = cells[name].forward_fill()
        changes = (labels != labels.shift()).fill_null(False).to_numpy()
        if changes.mean() < 0.05:
            if (changes & ~clock.jumps).any():
                remarks.changes.add(GAPS_CHANGED)
            starts = starts | changes
    return clock._replace(jumps=clock.jumps | starts, starts=clock.starts | starts)


def _step_s(clock: Clock, options: LogOptions) -> float | None:
    if not same_rate(clock.step_s, options.step_s, TO_TWO_DIGITS):
        raise InvalidInput(f"its rows are {clock.step_s:g} s apart by {clock.name!r}, and step_s is {options.step_s:g}")
    return clock.step_s or options.step_s


def _usable(values: Floats, target: str, clock: Clock, options: LogOptions, remarks: Remarks) -> Mask:
    usable: Mask = ~np.isnan(values)
    if not usable.all():
        remarks.notes.append(f"rows without {target}: {int((~usable).sum())}")
    untimed = usable[np.flatnonzero(clock.known)[-1] + 1 :]
    if untimed.sum() > WARM_UP and options.reader > 2:
        remarks.assume(f"the last {untimed.sum()} rows have no time in {clock.name!r}, and are taken as evenly spaced")
    elif untimed.any():
        remarks.notes.append(f"last rows without a time, such as totals, left out: {untimed.sum()}")
        untimed[:] = False
    if clock.jumps.any():
        remarks.notes.append(f"jumps in time: {int(clock.jumps.sum())}")
    if off_rate := int((usable & clock.off_rate).sum()):
        remarks.notes.append(f"rows at another rate than the rest, left out: {off_rate}")
        remarks.changes.add("rows at another rate are left out")
    return usable & ~clock.off_rate


def _stretches(usable: Mask, jumps: Mask) -> list[Stretch]:
    joined = usable[1:] & usable[:-1] & ~jumps[1:]
    firsts = np.flatnonzero(usable & ~np.concatenate([[False], joined]))
    lasts = np.flatnonzero(usable & ~np.concatenate([joined, [False]]))
    return list(zip(firsts.tolist(), (lasts + 1).tolist(), strict=True))
