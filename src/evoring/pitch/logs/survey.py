"""Reading many logs: what is usable in each, how they are split, and which channels they share.

The numbers of each log go to a scratch file as soon as they are read, so memory does not grow with the logs.
"""

import os
import statistics
from collections import Counter, defaultdict
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import SPLITS, Dataset, Layout, Split, Stretch, measure
from evoring.pitch.logs.flight import FileReport, Flight, reduce_log
from evoring.pitch.logs.log import read_log
from evoring.pitch.logs.remarks import Remarks
from evoring.pitch.logs.sensors import Interleaved
from evoring.pitch.logs.workers import read_each
from evoring.pitch.net.design import Task, same_rate
from evoring.pitch.options import DataOptions, hint

_SHARES: dict[Split, float] = {"training": 0.6, "validation": 0.2, "test": 0.2}
_COUNTER = "counts time or rows"


class _Reading(NamedTuple):
    report: FileReport
    remarks: Remarks
    spelling: dict[str, str]
    rejected: dict[str, str]
    usable: tuple[Flight, Floats] | None


def _read(path: Path, options: DataOptions) -> _Reading:
    report = FileReport(str(path))
    try:
        log = read_log(path, options.target, options)
        report.rows, report.notes = int(log.rows[-1]), log.remarks.notes
        flight, table = reduce_log(log, str(path), options)
    except InvalidInput as error:
        report.unusable = str(error)
        changes = {"logs of interleaved sensors are left out"} if isinstance(error, Interleaved) else set()
        return _Reading(report, Remarks(changes=changes), {}, {}, None)
    flight.report.rows, flight.report.notes = report.rows, report.notes
    return _Reading(flight.report, log.remarks, log.spelling, log.rejected, (flight, table))


class Survey:
    def __init__(self, paths: Mapping[str, Path], options: DataOptions, scratch: IO[bytes]) -> None:
        self.reports: list[FileReport] = []
        self.unused_channels: dict[str, str] = {}  # and why
        self.flights: dict[str, Flight] = {}
        self._options = options
        self._scratch = scratch
        self._offsets: dict[str, int] = {}  # of the rows of each flight's file
        self._remarks: dict[str, Remarks] = {}
        self._changes: set[str] = set()
        self._spelling = {name.casefold(): name for name in (*options.channels, options.target)}
        self._rejected: dict[str, str] = {}
        for name, reading in zip(paths, read_each(partial(_read, options=options), list(paths.values())), strict=True):
            self._keep(name, reading)
        self._step_s = self._drop_other_rates()
        self._drop_copies()
        if self._needs_single_flights():
            self._divide_files()
            self._drop_copies()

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
                for part in [part for part in self.flights if part.rpartition("#")[0] == name] or [name]:
                    self._unassigned(part, split).split = split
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
        for name, flight in self.flights.items():
            file.write(self._table(flight, self._offsets[name], names).data)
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
        # Present only where the identity differs from 0.2.0's anyway, so that the refusal of its runs names the cause.
        identity |= {f"changed since 0.2.0: {change}": "true" for change in sorted(self._changes)}
        return Dataset(rows, Layout(channels, task, stretches, identity, self._left_out(), self._assumptions()))

    def _left_out(self) -> list[str]:
        reports = (each for report in self.reports for each in (report, *report.flights))
        return [f"{report.path!r}: {report.unusable}" for report in reports if report.unusable]

    def _assumptions(self) -> list[str]:
        logs: dict[str, list[str]] = defaultdict(list)
        for name, remarks in self._remarks.items():
            for text in remarks.assumptions:
                logs[text].append(name)
        return [
            f"{names[0]!r}{f' and {len(names) - 1} more' if names[1:] else ''}: {text}" for text, names in logs.items()
        ]

    def _keep(self, name: str, reading: _Reading) -> None:
        self.reports.append(reading.report)
        self._changes |= reading.remarks.changes
        if reading.usable:
            self.flights[name], table = reading.usable
            self._remarks[name] = reading.remarks
            self._spelling = reading.spelling | self._spelling
            self._rejected = reading.rejected | self._rejected
            self._offsets[name] = self._scratch.seek(0, os.SEEK_END)
            self._scratch.write(table.data)
            if reading.remarks.long_names.intersection(self.flights[name].columns):
                self._changes.add("columns without a short name are read")

    def _drop(self, name: str, reason: str) -> None:
        report = self.flights.pop(name).report
        report.unusable, report.usable_rows = reason, 0
        self._remarks.pop(name, None)

    def _drop_other_rates(self) -> float | None:
        """Rows at another rate mean another horizon."""
        steps = [flight.step_s for flight in self.flights.values() if flight.step_s]
        usual_s = statistics.median_low(steps) if steps else None
        for name, flight in list(self.flights.items()):
            if not same_rate(flight.step_s, usual_s):
                self._drop(name, f"its rows are {flight.step_s:g} s apart, and most logs' {usual_s:g} s")
            elif usual_s and not flight.step_s:
                self._remarks[name].assume(f"its rows are taken to be {usual_s:g} s apart, as the other logs' are")
        return usual_s

    def _drop_copies(self) -> None:
        """A copy could land in another split than its original."""
        originals: dict[str, str] = {}
        for name, flight in list(self.flights.items()):
            if originals.setdefault(flight.digest, name) != name:
                self._drop(name, f"it is a copy of {originals[flight.digest]!r}")

    def _needs_single_flights(self) -> bool:
        """Files are kept whole where that works: flights of one download resemble each other."""
        digests = [part.digest for flight in self.flights.values() for part in flight.parts or [flight]]
        if len(set(digests)) < len(digests):
            self._changes.add("a flight that is in two files is used once")
            return True
        named = {*self._options.validation, *self._options.test}
        return len(self.flights) < len(SPLITS) or not named <= self.flights.keys()

    def _divide_files(self) -> None:
        files, self.flights = self.flights, {}
        for name, file in files.items():
            if file.parts:
                file.report.flights = [part.report for part in file.parts]
            for number, part in enumerate(file.parts or [file], 1):
                key = f"{name}#{number}" if file.parts else name
                self.flights[key], self._offsets[key] = part, self._offsets[name]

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
            counting = Counter(name for flight in self.flights.values() for name in flight.counters)
            counters = {name for name in alive if 2 * counting[name] >= readable[name]}
            if chosen & counters:
                self._changes.add("clocks and counters are no inputs")
            chosen -= counters
            reasons |= dict.fromkeys(counters, _COUNTER)
            unused = sorted(reasons.keys() - {target, *chosen})
            self.unused_channels = {self._spelling[name]: reasons[name] for name in unused}
        return [target, *sorted(chosen - {target})]

    def _table(self, flight: Flight, offset: int, names: list[str]) -> Floats:
        self._scratch.seek(offset + 4 * flight.first_row * len(flight.columns))
        content = self._scratch.read(4 * sum(flight.lengths) * len(flight.columns))
        stored = np.frombuffer(content, np.float32).reshape(-1, len(flight.columns))
        column = {name: at for at, name in enumerate(flight.columns)}
        table: Floats = stored.take([column.get(name, 0) for name in names], axis=1)
        table[:, [name not in column for name in names]] = np.nan
        return table
