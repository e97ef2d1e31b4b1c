"""One flight log, read."""

import hashlib
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Mask
from evoring.pitch.data.dataset import Stretch
from evoring.pitch.logs.clock import DATE_NAMES, TIME_NAMES, Clock, read_clock
from evoring.pitch.logs.numbers import EMPTY, read_numbers
from evoring.pitch.logs.table import read_table
from evoring.pitch.options import hint


class Log(NamedTuple):
    """Names match whatever their case, so the dicts' keys are case-folded."""

    columns: dict[str, Floats]
    spelling: dict[str, str]
    rejected: dict[str, str]  # why each other column is of no use
    stretches: list[Stretch]  # of rows that have the target, with no gap in time
    times: pl.Series | None
    step_s: float | None
    notes: list[str]

    def table(self, names: Sequence[str]) -> Floats:
        """[row, name], with NaN for a column that this log lacks."""
        absent = np.full(len(next(iter(self.columns.values()))), np.nan, np.float32)
        return np.stack([self.columns.get(name.casefold(), absent) for name in names], axis=1)

    def is_empty(self, name: str) -> bool:
        return self.rejected.get(name.casefold()) == EMPTY

    def require(self, name: str) -> None:
        if name.casefold() in self.rejected:
            raise InvalidInput(f"its column {name!r} {self.rejected[name.casefold()]}")
        if name.casefold() not in self.columns:
            raise InvalidInput(f"it has no column {name!r}{hint(name, self.spelling.values())}")

    def digest(self, names: Sequence[str], stretches: Sequence[Stretch]) -> str:
        """Of the numbers, not of their spelling: a log that a spreadsheet saved again is the same log."""
        table = self.table(names)
        digest = hashlib.sha256(repr([list(names), [end - first for first, end in stretches]]).encode())
        for first, end in stretches:
            digest.update(table[first:end].astype("<f4", copy=False).data)
        return digest.hexdigest()[:16]


def read_log(path: Path, target: str, time: str | None = None) -> Log:
    """Raises InvalidInput with a cause that does not name the file, such as "it is empty"."""
    cells, notes = read_table(path, target)
    spelling = {name.casefold(): name for name in cells.columns}
    if time and time.casefold() not in spelling:
        raise InvalidInput(f"it has no column {time!r}{hint(time, cells.columns)}")
    time_names = [name for name in TIME_NAMES if name != target.casefold()] if time is None else [time.casefold()]
    times, dates = (
        next((cells[spelling[n]] for n in names if n in spelling), None) for names in (time_names, DATE_NAMES)
    )
    if times is not None and times.count():
        clock = read_clock(times, dates)
    else:
        clock = Clock(np.ones(len(cells), bool), np.zeros(len(cells), bool), None)
        notes.append("no column of times was found, so the rows are taken as evenly spaced")
    clocks = {*time_names, *DATE_NAMES}
    numbers = read_numbers(cells[[name for name in cells.columns if name.casefold() not in clocks]])
    columns = {name.casefold(): values for name, values in numbers.columns.items()}
    rejected = {name.casefold(): reason for name, reason in numbers.rejected.items()}
    log = Log(columns, spelling, rejected, [], times, clock.step_s, notes + numbers.notes)
    log.require(target)
    usable = ~np.isnan(columns[target.casefold()])
    usable[np.flatnonzero(clock.known)[-1] + 1 :] = False  # such as a row of totals
    if not usable.all():
        log.notes.append(f"rows without {target}: {int((~usable).sum())}")
    if clock.jumps.any():
        log.notes.append(f"jumps in time: {int(clock.jumps.sum())}")
    return log._replace(stretches=_stretches(usable, clock.jumps))


def _stretches(usable: Mask, jumps: Mask) -> list[Stretch]:
    joined = usable[1:] & usable[:-1] & ~jumps[1:]
    firsts = np.flatnonzero(usable & ~np.concatenate([[False], joined]))
    lasts = np.flatnonzero(usable & ~np.concatenate([joined, [False]]))
    return list(zip(firsts.tolist(), (lasts + 1).tolist(), strict=True))
