"""Reading many logs: what is usable in each, how they are split, and which channels they share.

The numbers of each log go to a scratch file as soon as they are read, so memory does not grow with the logs.
"""

import os
import statistics
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import SPLITS, WINDOW, Dataset, Layout, Split, Stretch, measure
from evoring.pitch.logs.log import Log, read_log
from evoring.pitch.net.design import Task, same_rate
from evoring.pitch.options import DataOptions, hint

_SHARES: dict[Split, float] = {"training": 0.6, "validation": 0.2, "test": 0.2}
_FLYING_KT = 30


class FileReport(msgspec.Struct):
    path: str
    rows: int = 0
    usable_rows: int = 0
    split: Split | None = None
    persistence_mse: float | None = None
    unusable: str | None = None  # why
    notes: list[str] = []


class _Flight(NamedTuple):
    report: FileReport
    columns: list[str]
    empty: list[str]  # other columns, with no value at all
    filled: list[int]  # values in each column
    lengths: list[int]  # of its stretches, which lie one after another in the scratch file
    offset: int
    step_s: float | None
    digest: str


class Survey:
    def __init__(self, paths: Mapping[str, Path], options: DataOptions, scratch: IO[bytes]) -> None:
        self.reports: list[FileReport] = []
        self.unused_channels: dict[str, str] = {}  # and why
        self.flights: dict[str, _Flight] = {}
        self._options = options
        self._scratch = scratch
        self._spelling = {name.casefold(): name for name in (*options.channels, options.target)}
        self._rejected: dict[str, str] = {}
        for name, path in paths.items():
            self.reports.append(FileReport(str(path)))
            try:
                self.flights[name] = self._keep(read_log(path, options.target, options.time), self.reports[-1])
            except InvalidInput as error:
                self.reports[-1].unusable = str(error)
        self._step_s = self._drop_misfits()

    def split_by_flight(self) -> None:
        """Longest first, each flight joins the split that is furthest below its share of the rows."""
        if len(self.flights) < len(SPLITS):
            raise InvalidInput(
                f"a search needs 3 usable flights, for training, validation and test, and found {len(self.flights)}"
                + "".join(f"\n  {reason}" for reason in self._left_out()[:10])
            )
        rows: Counter[Split] = Counter()
        open_splits = list(SPLITS)
        for split, names in ((SPLITS[1], self._options.validation), (SPLITS[2], self._options.test)):
            for name in names:
                self._unassigned(name, split).split = split
            if names:
                open_splits.remove(split)
        for flight in sorted(self.flights.values(), key=lambda flight: (-flight.report.usable_rows, flight.digest)):
            if not flight.report.split:
                flight.report.split = min(open_splits, key=lambda split: rows[split] / _SHARES[split])
                rows[flight.report.split] += flight.report.usable_rows
        for split in open_splits:
            if not rows[split]:
                raise InvalidInput(f"the options validation and test leave no flight for {split}")

    def write(self, file: IO[bytes]) -> Dataset:
        """Write the rows to an empty file. Flights in no split are training flights."""
        names = self._channels()
        stretches: dict[Split, list[Stretch]] = {split: [] for split in SPLITS}
        end = 0
        for flight in self.flights.values():
            file.write(self._table(flight, names).data)
            for length in flight.lengths:
                stretches[flight.report.split or "training"].append((end, end + length))
                end += length
        file.flush()
        rows = np.asarray(np.memmap(file, np.float32, "r", shape=(end, len(names))))
        scales, change_spread = measure(rows, stretches["training"], 0, self._options.horizon)
        for split, spans in stretches.items():
            if spans and not any(np.ptp(rows[first:end, 0]) for first, end in spans):
                raise InvalidInput(f"{self._options.target} never changes in the {split} flights")
        channels = {self._spelling[name]: scale for name, scale in zip(names, scales, strict=True)}
        identity = {f"log {name}": flight.digest for name, flight in self.flights.items()}
        task = Task(self._options.target, self._options.horizon, change_spread, self._step_s)
        identity["channels"] = ", ".join(channels)
        return Dataset(rows, Layout(channels, task, stretches, identity, self._left_out()))

    def _left_out(self) -> list[str]:
        return [f"{report.path!r}: {report.unusable}" for report in self.reports if report.unusable]

    def _keep(self, log: Log, report: FileReport) -> _Flight:
        options = self._options
        target, shortest = log.columns[options.target.casefold()], WINDOW + options.horizon
        report.rows, report.notes = len(target), log.notes
        for name in options.channels:
            log.require(name)
        stretches = [(first, end) for first, end in log.stretches if end - first >= shortest]
        if not stretches:
            raise InvalidInput(f"it has no {shortest} rows in a row with {options.target} and no gap in time")
        lengths = [end - first for first, end in stretches]
        if too_short := sum(end - first for first, end in log.stretches) - sum(lengths):
            report.notes.append(f"rows between gaps less than {shortest} rows apart: {too_short}")
        if "ias" in log.columns and not (log.columns["ias"] > _FLYING_KT).any():
            report.notes.append(f"it never flies: IAS stays below {_FLYING_KT}")
        report.usable_rows = sum(lengths)
        changes = [
            target[first + options.horizon : end] - target[first : end - options.horizon] for first, end in stretches
        ]
        report.persistence_mse = float(np.mean(np.concatenate(changes).astype(np.float64) ** 2))
        self._spelling = log.spelling | self._spelling
        self._rejected = log.rejected | self._rejected
        columns = sorted({name.casefold() for name in (options.target, *(options.channels or log.columns))})
        whole = log.table(columns)
        table = np.concatenate([whole[first:end] for first, end in stretches])
        offset = self._scratch.seek(0, os.SEEK_END)
        self._scratch.write(table.data)
        varying = np.fmax.reduce(table) > np.fmin.reduce(table)
        filled = (varying * (~np.isnan(table)).sum(axis=0)).tolist()
        empty = list(filter(log.is_empty, log.rejected))
        return _Flight(report, columns, empty, filled, lengths, offset, log.step_s, log.digest(columns, stretches))

    def _drop_misfits(self) -> float | None:
        """A copy could land in another split than its original, and rows at another rate mean another horizon."""
        steps = [flight.step_s for flight in self.flights.values() if flight.step_s]
        usual_s = statistics.median_low(steps) if steps else None
        originals: dict[str, str] = {}
        for name, flight in list(self.flights.items()):
            if originals.setdefault(flight.digest, name) != name:
                flight.report.unusable = f"it is a copy of {originals[flight.digest]!r}"
            elif not same_rate(flight.step_s, usual_s):
                flight.report.unusable = f"its rows are {flight.step_s:g} s apart, and most logs' {usual_s:g} s"
            if flight.report.unusable:
                flight.report.usable_rows = 0
                del self.flights[name]
        return usual_s

    def _unassigned(self, name: str, option: str) -> FileReport:
        if name not in self.flights:
            raise InvalidInput(f"the option {option} names {name!r}, which is no usable log{hint(name, self.flights)}")
        if self.flights[name].report.split:
            raise InvalidInput(f"the options validation and test name {name!r} twice")
        return self.flights[name].report

    def _channels(self) -> list[str]:
        """The target, then those asked for, or else all that the logs share and that live in the training flights."""
        target = self._options.target.casefold()
        training = [flight for flight in self.flights.values() if flight.report.split in (None, "training")]
        filled: Counter[str] = Counter()
        for flight in training:
            filled.update(dict(zip(flight.columns, flight.filled, strict=True)))
        enough = sum(flight.report.usable_rows for flight in training) / 2
        readable = Counter(name for flight in self.flights.values() for name in (*flight.columns, *flight.empty))
        reasons = self._rejected | dict.fromkeys(filled, "is missing or constant in most training rows")
        chosen = set(filled)
        if not self._options.channels:
            alive = {name for name in filled if filled[name] >= enough}
            chosen = {name for name in alive if readable[name] >= 0.9 * len(self.flights)}
            reasons |= dict.fromkeys(alive, "is absent from, or text in, more than a tenth of the logs")
            unused = sorted(reasons.keys() - {target, *chosen})
            self.unused_channels = {self._spelling[name]: reasons[name] for name in unused}
        return [target, *sorted(chosen - {target})]

    def _table(self, flight: _Flight, names: list[str]) -> Floats:
        self._scratch.seek(flight.offset)
        content = self._scratch.read(4 * sum(flight.lengths) * len(flight.columns))
        stored = np.frombuffer(content, np.float32).reshape(-1, len(flight.columns))
        table = np.full((len(stored), len(names)), np.nan, np.float32)
        present = [at for at, name in enumerate(names) if name in flight.columns]
        table[:, present] = stored[:, [flight.columns.index(names[at]) for at in present]]
        return table
