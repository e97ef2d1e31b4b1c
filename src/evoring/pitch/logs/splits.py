"""Dealing flights out for training, validation and the test.

Networks outlive a run, in forks and as seeds. So a run keeps a *record* of the split, and hands it on: a flight on
which its networks were trained is never held out later, and one on which they were chosen is never a test flight. An
entry is a flight's digest, with its split, some landmarks, a hash of its log's name and its outline. By those it is
known when it is saved another way.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import SPLITS, Split
from evoring.pitch.logs.finding import name_marks
from evoring.pitch.logs.flight import Flight
from evoring.pitch.logs.outlines import ALIKE, from_hex, to_hex
from evoring.pitch.options import DataOptions, hint

_SHARES: dict[Split, float] = {"training": 0.6, "validation": 0.2, "test": 0.2}
_FEWEST, _MOST, _IN_ALL = 12, 128, 2048  # landmarks that are kept of a flight, and of all if that leaves enough
_ENOUGH = 2
_DIGITS = 8  # of a landmark
_OR_AFRESH = "or begin without the earlier run's networks"


def most_used(splits: Iterable[Split | None]) -> Split | None:
    return min(filter(None, splits), key=SPLITS.index, default=None)


class Earlier:
    """What a record says of some flights."""

    def __init__(self, record: Mapping[str, str], flights: Iterable[Flight]) -> None:
        self._splits = {
            digest: split for digest, entry in record.items() for split in SPLITS if entry.startswith(split)
        }
        self._absent: dict[int, list[str]] = defaultdict(list)  # by landmark
        self._outlines: dict[str, Floats] = {}  # of those
        for digest in record.keys() - {part.digest for flight in flights for part in flight.parts or [flight]}:
            for mark in record[digest].split()[1:]:
                if len(mark) > _DIGITS:
                    self._outlines[digest] = from_hex(mark)
                else:
                    self._absent[int(mark, 16)].append(digest)
        self._landmarks = np.array(list(self._absent), np.int64)

    def split_of(self, flight: Flight) -> Split | None:
        return most_used(map(self._splits.get, self._sources(flight)))

    def splits_of(self, flights: Mapping[str, Flight]) -> dict[str, Split | None]:
        return {name: most_used(map(self._splits.get, self._sources(each, name))) for name, each in flights.items()}

    def with_doubtful(
        self, flights: Mapping[str, Flight], options: DataOptions, before: dict[str, Split | None]
    ) -> dict[str, Split | None]:
        """If a used flight has gone without a trace, any unknown one may have been made from it. So those are for
        training. If too few others are left to hold out, those with the outline of such a flight get its split."""
        traced = {digest for name, flight in flights.items() for digest in self._sources(flight, name)}
        if not (gone := [digest for digest in self._splits.keys() - traced if self._splits[digest] != "test"]):
            return before
        strict: dict[str, Split | None] = {name: split or "training" for name, split in before.items()}
        for wary in (strict, {name: split or self._by_outline(flights[name], gone) for name, split in before.items()}):
            with suppress(InvalidInput):
                wary |= {name: before[name] for name in _named(flights, options, before)}
                deal(flights, options, wary)
                return wary
        return before

    def _by_outline(self, flight: Flight, gone: list[str]) -> Split | None:
        alike = (each for each in gone if each in self._outlines and self._outlines[each] @ flight.outline > ALIKE)
        return most_used(map(self._splits.get, alike))

    def _sources(self, flight: Flight, name: str = "") -> set[str]:
        """The digests of the flights that it is, or may have been made from. All flights of a log share its name,
        so that counts only where nothing else tells."""
        marks = np.intersect1d(_short(flight), self._landmarks).tolist()
        if name and any(self._splits.keys().isdisjoint(self._sources(part)) for part in flight.parts or [flight]):
            marks += {int(mark, 16) for mark in name_marks(name)}
        counts = Counter(digest for mark in marks for digest in self._absent.get(mark, ()))
        digests = {flight.digest, *(digest for digest, count in counts.items() if count >= _ENOUGH)}
        return digests.union(*map(self._sources, flight.parts))


def record_of(flights: Mapping[str, Flight], splits: Mapping[str, Split]) -> dict[str, str]:
    """A flight that `splits` lacks is where its report says."""
    parts = [(name, part) for name, flight in flights.items() for part in flight.parts or [flight]]
    kept, record = min(_MOST, max(_FEWEST, _IN_ALL // len(parts))), {}
    for name, part in parts:
        split = splits.get(name) or flights[name].report.split or "training"
        marks = map("{:x}".format, _short(part)[:kept].tolist())
        record[part.digest] = " ".join([split, *marks, *name_marks(name), to_hex(part.outline)])
    return record


def deal(flights: Mapping[str, Flight], options: DataOptions, before: Mapping[str, Split | None]) -> dict[str, Split]:
    """Flights go where the options say, or where they were. Then, longest first, each of the others joins the split
    that is furthest below its share of the rows."""
    dealt = _named(flights, options, before)
    open_splits = [split for split in SPLITS if split not in dealt.values()]
    for name, split in before.items():
        if split and name not in dealt and (split in open_splits or split == "validation"):
            dealt[name] = split if split in open_splits else "training"
    rows: Counter[Split] = Counter()
    for name, split in dealt.items():
        rows[split] += flights[name].report.usable_rows
    for name in sorted(flights, key=lambda name: (-flights[name].report.usable_rows, flights[name].digest)):
        if name not in dealt:
            dealt[name] = min(open_splits, key=lambda split: rows[split] / _SHARES[split])
            rows[dealt[name]] += flights[name].report.usable_rows
    for split in open_splits:
        if not rows[split] and any(before.values()):
            raise InvalidInput(
                f"no flight is left for {split}, as the earlier run had another use for each; add a log, {_OR_AFRESH}"
            )
        if not rows[split]:
            raise InvalidInput(f"the options validation and test leave no flight for {split}")
    return dealt


def keep_together(
    pairs: list[tuple[str, str]],
    dealt: dict[str, Split],
    flights: Mapping[str, Flight],
    options: DataOptions,
    before: Mapping[str, Split | None],
) -> dict[str, Split]:
    """Deals again if a pair was parted, unless too few flights are left. One that has a split keeps it."""
    if all(dealt[one] == dealt[other] for one, other in pairs):
        return dealt
    for one, other in (each for pair in pairs for each in (pair, pair[::-1])):
        named = _named(flights, options, before)
        if one in named and other not in named and most_used([named[one], before[other]]) == named[one]:
            options = replace(options, **{named[one]: (*getattr(options, named[one]), other)})
    placed = {**before, **_named(flights, options, before)}
    for pair in pairs * 2:  # a copy may have been made from a copy
        placed |= {name: most_used(map(placed.get, pair)) for name in pair if not before[name]}
    placed |= {name: "training" for pair in pairs for name in pair if not placed[name]}
    with suppress(InvalidInput):
        return deal(flights, options, placed)
    return dealt


def _named(flights: Mapping[str, Flight], options: DataOptions, before: Mapping[str, Split | None]) -> dict[str, Split]:
    dealt: dict[str, Split] = {}
    for split, names in ((SPLITS[1], options.validation), (SPLITS[2], options.test)):
        for name in names:
            for part in [part for part in flights if part.rpartition("#")[0] == name] or [name]:
                if part not in flights:
                    raise InvalidInput(
                        f"the option {split} names {part!r}, which is no usable log{hint(part, flights)}"
                    )
                if part in dealt:
                    raise InvalidInput(f"the options validation and test name {part!r} twice")
                if (was := most_used([split, before.get(part)])) != split:
                    raise InvalidInput(
                        f"the option {split} names {part!r}, a {was} flight of the earlier run; "
                        f"name another, {_OR_AFRESH}"
                    )
                dealt[part] = split
    return dealt


def _short(flight: Flight) -> np.ndarray:
    """Its landmarks in 32 bits, in order."""
    return np.unique(flight.landmarks.hashes >> 32 & 0xFFFFFFFF)
