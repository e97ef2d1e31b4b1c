"""One log, reduced to what a survey needs of it."""

from bisect import bisect_right
from itertools import groupby
from typing import NamedTuple

import msgspec
import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.angles import period_of, wrapped
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import WINDOW, Split, Stretch
from evoring.pitch.logs.log import Log, digest_rows
from evoring.pitch.logs.outlines import outline_of
from evoring.pitch.logs.overlaps import Landmarks, landmarks
from evoring.pitch.options import DataOptions

_FLYING_KT = 30


class FileReport(msgspec.Struct):
    path: str
    rows: int = 0
    usable_rows: int = 0
    split: Split | None = None
    persistence_mse: float | None = None
    unusable: str | None = None  # why
    notes: list[str] = []
    flights: list["FileReport"] = []  # if the file's flights are used one by one


class Flight(NamedTuple):
    """The usable rows of a file, or of one of the flights in it."""

    report: FileReport
    columns: list[str]
    empty: list[str]  # other columns, with no value at all
    counters: set[str]
    filled: list[int]  # values in each column
    lengths: list[int]  # of its stretches, which lie one after another
    first_row: int  # among the usable rows of its file
    step_s: float | None
    digest: str
    parts: list["Flight"]  # the flights of a file that holds several
    landmarks: Landmarks
    outline: Floats  # of its longest stretch
    units: dict[str, str]
    useless: dict[str, str]  # why a column is, whether it is among the `columns` or not
    period: float  # if the target goes round in this file


def reduce_log(log: Log, path: str, options: DataOptions) -> tuple[Flight, Floats]:
    """Also gives the usable rows, as [row, column]."""
    shortest = WINDOW + options.horizon
    for name in options.channels:
        log.require(name)
    stretches = [(first, end) for first, end in log.stretches if end - first >= shortest]
    if not stretches:
        raise InvalidInput(f"it has no {shortest} rows in a row with {options.target} and no gap in time")
    log.require_precision(options.target, options.horizon)
    columns = sorted({name.casefold() for name in (options.target, *(options.channels or log.columns))})
    table = log.table(columns)
    if stretches != [(0, len(table))]:
        table = np.concatenate([table[first:end] for first, end in stretches])
    empty, useless = list(filter(log.is_empty, log.rejected)), log.rejected | log.void
    changed = log.remarks.column_changes
    log.remarks.changes.update(changed[name] for name in changed if name in columns or not options.channels)

    target = log.columns[options.target.casefold()]
    period = period_of([target[first:end] for first, end in stretches]) if options.reader > 1 else 0.0
    if period:
        log.remarks.assume(f"{options.target} is an angle that wraps at {period:.4g}, so errors go round the circle")

    def measure(path: str, spans: list[Stretch], first_row: int) -> Flight:
        lengths, ahead = [end - first for first, end in spans], options.horizon
        rows = table[first_row : first_row + sum(lengths)]
        changes = np.concatenate([target[first + ahead : end] - target[first : end - ahead] for first, end in spans])
        error = float(np.mean(wrapped(changes.astype(np.float64), period) ** 2))
        report = FileReport(path, spans[-1][1] - spans[0][0], len(rows), persistence_mse=error)
        varying = np.fmax.reduce(rows) > np.fmin.reduce(rows)
        filled = (varying * (~np.isnan(rows)).sum(axis=0)).tolist()
        digest = digest_rows(rows, columns, lengths)
        marks = landmarks(rows[:, columns.index(options.target.casefold())], lengths)
        outline = outline_of(target[slice(*spans[int(np.argmax(lengths))])])
        place = (filled, lengths, first_row, log.step_s, digest)
        return Flight(report, columns, empty, log.counters, *place, [], marks, outline, log.units, useless, period)

    whole, first_row = measure(path, stretches, 0), 0
    groups = [list(spans) for _, spans in groupby(stretches, lambda span: bisect_right(log.flights, span[0]))]
    for number, spans in enumerate(groups if len(groups) > 1 else [], 1):
        whole.parts.append(measure(f"{path}#{number}", spans, first_row))
        first_row += whole.parts[-1].report.usable_rows
    if too_short := sum(end - first for first, end in log.stretches) - len(table):
        log.remarks.notes.append(f"rows between gaps less than {shortest} rows apart: {too_short}")
    if "ias" in log.columns and not (log.columns["ias"] > _FLYING_KT).any():
        log.remarks.notes.append(f"it never flies: IAS stays below {_FLYING_KT}")
    return whole, table
