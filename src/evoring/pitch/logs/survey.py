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
from evoring.pitch.logs.conversions import conversions
from evoring.pitch.logs.flight import FileReport, Flight, reduce_log
from evoring.pitch.logs.log import read_log
from evoring.pitch.logs.overlaps import overlaps
from evoring.pitch.logs.remarks import Remarks
from evoring.pitch.logs.sensors import Interleaved
from evoring.pitch.logs.splits import Earlier, deal, keep_together, most_used, record_of
from evoring.pitch.logs.units import doubt_of_unit
from evoring.pitch.logs.workers import read_each
from evoring.pitch.net.design import ROUGHLY, SAME_RATE, TO_TWO_DIGITS, Task, same_rate
from evoring.pitch.options import DataOptions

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
        self._offsets: dict[str, int] = {}  # of the rows of each file
        self._files: dict[str, str] = {}  # of each flight
        self._misdealt = ""
        self._remarks: dict[str, Remarks] = {}
        self._changes: set[str] = set()
        self._spelling = {name.casefold(): name for name in (*options.channels, options.target)}
        self._rejected: dict[str, str] = {}
        for name, reading in zip(paths, read_each(partial(_read, options=options), list(paths.values())), strict=True):
            self._keep(name, reading)
        self._step_s = self._drop_other_rates()
        self._units = self._drop_other_units()
        self._earlier = Earlier(options.split, self.flights.values())
        self._drop_copies()
        if self._needs_single_flights():
            self._divide_files()
            self._drop_copies()
        self._before = self._earlier.splits_of(self.flights)
        self._drop_overlaps()
        self._twins = self._find_twins()
        self._new_splits: dict[str, Split] = {}
        self._remark_on_sizes()

    def split_by_flight(self, as_a_new_run: bool = False) -> None:
        """Only a new run's record keeps twins together, since a run that has none must keep its split."""
        if len(self.flights) < len(SPLITS):
            raise InvalidInput(
                f"a search needs 3 usable flights, for training, validation and test, and found {len(self.flights)}"
                + "".join(f"\n  {reason}" for reason in self._left_out()[:10])
                + (f"\n  Rules that applied: {'; '.join(sorted(self._changes))}" if self._changes else "")
            )
        try:
            self._before = self._earlier.with_doubtful(self.flights, self._options, self._before)
            dealt = deal(self.flights, self._options, self._before)
        except InvalidInput as error:  # a new run is refused for it. A peer is better told which log differs
            dealt, self._misdealt = deal(self.flights, self._options, {}), str(error)
        self._new_splits = keep_together(self._twins, dealt, self.flights, self._options, self._before)
        dealt = self._new_splits if as_a_new_run else dealt
        for name, split in dealt.items():
            self.flights[name].report.split = split
        parted = [(one, other) for one, other in self._twins if dealt[one] != dealt[other]]
        self._name_once(parted, "it is not in the same split as {!r}, so scores are too good if one is a copy")

    def write(self, file: IO[bytes]) -> Dataset:
        """Write the rows to an empty file. Flights in no split are training flights."""
        names = self._channels()
        self._refuse_guesses(names)
        self._remark_on(names)
        stretches: dict[Split, list[Stretch]] = {split: [] for split in SPLITS}
        end = 0
        for name, flight in self.flights.items():
            file.write(self._table(name, flight, names).data)
            for length in flight.lengths:
                stretches[flight.report.split or "training"].append((end, end + length))
                end += length
        file.flush()
        rows = np.asarray(np.memmap(file, np.float32, "r", shape=(end, len(names))))
        period = max(flight.period for flight in self.flights.values())
        scales, change_spread = measure(rows, stretches["training"], 0, self._options.horizon, period)
        for split, spans in stretches.items():
            if spans and not any(np.ptp(rows[first:end, 0]) for first, end in spans):
                raise InvalidInput(f"{self._options.target} never changes in the {split} flights")
        channels = {self._spelling[name]: scale for name, scale in zip(names, scales, strict=True)}
        identity = {f"log {name}": flight.digest for name, flight in self.flights.items()}
        units = {self._spelling[name]: self._units[name] for name in names if name in self._units}
        task = Task(self._options.target, self._options.horizon, change_spread, self._step_s, units, period or None)
        identity["channels"] = ", ".join(channels)
        identity |= {"period of the target": f"{period:.4g}"} if period else {}
        identity |= {"errors": "round the circle"} if period and self._options.reader > 2 else {}
        # Present only where the identity differs from 0.2.0's anyway, so that the refusal of its runs names the cause.
        identity |= {f"changed since 0.2.0: {change}": "true" for change in sorted(self._changes)}
        said, record = (self._left_out(), self._assumptions()), record_of(self.flights, {})
        new_record = record_of(self.flights, self._new_splits)
        return Dataset(rows, Layout(channels, task, stretches, identity, *said, record, self._misdealt, new_record))

    def _refuse_guesses(self, channels: list[str]) -> None:
        """Another log can show that 1.234 is thousands. A flight that an earlier run has used is read as it was."""
        unsettled = set(channels).difference(*(each.large for each in self._remarks.values()))
        for name in self.flights if self._options.reader > 2 else ():
            for column, cell in self._remarks[self._files[name]].guessed.items():
                if column in unsettled and "." in cell and not self._before[name]:
                    raise InvalidInput(
                        f"{name!r}: the point in {cell} of {self._spelling[column]!r} may mark thousands or decimals; "
                        "save it with no mark for thousands and one decimal mark, or leave it out of `channels`"
                    )

    def _remark_on(self, channels: list[str]) -> None:
        """What is odd about the channels that are used, in each log."""
        for file, flight in {self._files[name]: flight for name, flight in self.flights.items()}.items():
            remarks, lacking = self._remarks[file], defaultdict(list)
            for name in channels:
                if name in flight.useless or name not in flight.columns:
                    lacking[flight.useless.get(name, "is absent")].append(repr(self._spelling[name]))
                    if name in flight.columns:
                        self._changes.add("columns in other units, or with only a mark for no data, are not read")
                elif name in remarks.caveats:
                    remarks.assume(remarks.caveats[name])
            for reason, names in lacking.items():
                remarks.assume(f"a channel is taken as average if it {reason}: {', '.join(names)}")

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
            self._files[name], self._offsets[name] = name, self._scratch.seek(0, os.SEEK_END)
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
            if not same_rate(flight.step_s, usual_s, SAME_RATE if self._options.reader > 2 else TO_TWO_DIGITS):
                self._drop(name, f"its rows are {flight.step_s:g} s apart, and most logs' {usual_s:g} s")
                if same_rate(flight.step_s, usual_s, ROUGHLY):
                    self._changes.add("logs at a nearby rate are left out")
            elif usual_s and not flight.step_s:
                self._remarks[name].assume(f"its rows are taken to be {usual_s:g} s apart, as the other logs' are")
        return usual_s

    def _drop_other_units(self) -> dict[str, str]:
        """Gives each column's usual unit. In another it is useless, and its log too if it cannot be done without."""
        counts = Counter(stated for flight in self.flights.values() for stated in flight.units.items())
        usual = dict(reversed([stated for stated, _ in counts.most_common()]))
        needed = {name.casefold() for name in (self._options.target, *self._options.channels)}
        for name, flight in list(self.flights.items()):
            for column in flight.columns:
                if (unit := flight.units.get(column)) and unit != usual[column] and name in self.flights:
                    flight.useless[column] = f"has the unit {unit}, where most logs have {usual[column]}"
                    if column in needed:
                        self._drop(name, f"its column {self._spelling[column]!r} {flight.useless[column]}")
                        self._changes.add("logs in other units are left out")
        return usual

    def _overlaps(self, flights: list[tuple[str, Flight]]) -> list[tuple[str, str]]:
        """The names of those that share rows with a longer one, each with that one's."""
        flights = sorted(flights, key=lambda each: -sum(each[1].lengths))
        marks, target = [flight.landmarks for _, flight in flights], self._options.target.casefold()
        found = overlaps(marks, partial(self._columns, flights), target)
        return [(flights[shorter][0], flights[longer][0]) for shorter, longer in found]

    def _columns(self, flights: list[tuple[str, Flight]], place: int, first: int, end: int) -> dict[str, Floats]:
        name, flight = flights[place]
        return dict(zip(flight.columns, self._rows(name, flight, first, end).T, strict=True))

    def _single_flights(self) -> list[tuple[str, Flight]]:
        return [(name, part) for name, flight in self.flights.items() for part in flight.parts or [flight]]

    def _find_twins(self) -> list[tuple[str, str]]:
        """Flights of which one may be the other in other units or at another rate. Both may be right, so both stay."""
        flights = self._single_flights()
        found = conversions(
            [each for _, each in flights], partial(self._columns, flights), self._options.target.casefold()
        )
        twins = sorted({(flights[a][0], flights[b][0]) for a, b in found if flights[a][0] != flights[b][0]})
        self._name_once(twins, "it may be {!r} in other units or at another rate; if so, remove whichever is the copy")
        return twins

    def _name_once(self, pairs: list[tuple[str, str]], text: str) -> None:
        for other, one in {other: one for one, other in reversed(pairs)}.items():
            self._remarks[self._files[other]].assume(text.format(one))

    def _remark_on_sizes(self) -> None:
        errors = {name: flight.report.persistence_mse or 0.0 for name, flight in self.flights.items()}
        usual = statistics.median(errors.values()) if errors else 0.0
        for name, error in errors.items():
            if doubt := doubt_of_unit(self._options.target, error, usual, "most logs"):
                self._remarks[self._files[name]].assume(doubt)

    def _drop_overlaps(self) -> None:
        """What was learnt from the one was learnt of the other."""
        for name, longer in reversed(self._overlaps(self._single_flights())):
            self._before[longer] = most_used([self._before[longer], self._before.pop(name)])
            self._drop(name, f"it is a copy of {longer!r}, or of a part of it")
            self._changes.add("a flight that shares rows with another is left out")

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
        parts = self._single_flights()
        has_parts = {name for name, flight in self.flights.items() if flight.parts}
        if has_parts and any(has_parts.intersection(pair) for pair in self._overlaps(parts)):
            return True
        if any(len(set(map(self._earlier.split_of, self.flights[name].parts))) > 1 for name in has_parts):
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
                self.flights[key], self._files[key] = part, name

    def _channels(self) -> list[str]:
        """The target, then those asked for, or else all that the logs share and that live in the training flights."""
        target = self._options.target.casefold()
        training = [flight for flight in self.flights.values() if flight.report.split in (None, "training")]
        filled: Counter[str] = Counter()
        for flight in training:
            counts = zip(flight.columns, flight.filled, strict=True)
            filled.update({name: count * (name not in flight.useless) for name, count in counts})
        enough = sum(flight.report.usable_rows for flight in training) / 2
        readable = Counter(name for flight in self.flights.values() for name in (*flight.columns, *flight.empty))
        other_units = Counter(name for flight in self.flights.values() for name in self._in_other_units(flight))
        reasons = self._rejected | dict.fromkeys(filled, "is missing or constant in most training rows")
        chosen = set(filled)
        if not self._options.channels:
            alive = {name for name in filled if filled[name] >= enough}
            chosen = {name for name in alive if readable[name] >= 0.9 * len(self.flights)}
            reasons |= dict.fromkeys(alive, "is absent from, or text in, more than a tenth of the logs")
            if mixed := {name for name in other_units if readable[name] - other_units[name] < 0.9 * len(self.flights)}:
                self._changes.update(["columns in mixed units are no inputs"] if mixed & chosen else [])
                chosen -= mixed
                reasons |= dict.fromkeys(mixed, "has another unit in more than a tenth of the logs")
            chosen |= alive.intersection(name.casefold() for name in self._options.earlier_channels)
            counting = Counter(name for flight in self.flights.values() for name in flight.counters)
            counters = {name for name in alive if 2 * counting[name] >= readable[name]}
            if chosen & counters:
                self._changes.add("clocks and counters are no inputs")
            chosen -= counters
            reasons |= dict.fromkeys(counters, _COUNTER)
            unused = sorted(reasons.keys() - {target, *chosen})
            self.unused_channels = {self._spelling[name]: reasons[name] for name in unused}
        return [target, *sorted(chosen - {target})]

    def _in_other_units(self, flight: Flight) -> list[str]:
        return [name for name in flight.columns if flight.units.get(name) not in (None, self._units.get(name))]

    def _rows(self, name: str, flight: Flight, first: int, end: int) -> Floats:
        width = len(flight.columns)
        self._scratch.seek(self._offsets[self._files[name]] + 4 * width * (flight.first_row + first))
        return np.frombuffer(self._scratch.read(4 * width * (end - first)), np.float32).reshape(-1, width)

    def _table(self, name: str, flight: Flight, channels: list[str]) -> Floats:
        column = {each: at for at, each in enumerate(flight.columns) if each not in flight.useless}
        table: Floats = self._rows(name, flight, 0, sum(flight.lengths)).take([column.get(c, 0) for c in channels], 1)
        table[:, [each not in column for each in channels]] = np.nan
        return table
