"""Finding the same rows in two flights, though one is trimmed, rounded, or has another clock or other columns.

A *landmark* is a hash of where the target makes its next ten largest steps, and which way. That survives slight
rounding, and does not depend on where a log begins. Rounding to whole numbers may leave other steps, so a flight has
the landmarks of that too. Flights that share one are then compared value by value.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from evoring.pitch.arrays import Floats, Ints

_PEAKS = 10
_REACH = 2  # rows on each side, within which a step is the largest
_MULTIPLIER = 0x5851F42D4C957F2D
_SUSPECTS, _TRIES = 8, 4
_LEAST_VALUES = 5  # an aircraft that stands still is like any other

Columns = dict[str, Floats]
Span = tuple[int, int]


class Landmarks(NamedTuple):
    hashes: Ints  # in order; each is only once in its flight
    firsts: Ints  # rows
    ends: Ints


def landmarks(target: Floats, lengths: Sequence[int]) -> Landmarks:
    whole = np.round(target)
    of_whole = _landmarks(whole, lengths)
    spans = of_whole[1:].T.ravel()
    ranges = (np.maximum.reduceat(whole, spans) - np.minimum.reduceat(whole, spans))[::2]
    found = np.concatenate([_landmarks(target, lengths), of_whole[:, ranges >= _LEAST_VALUES - 1]], axis=1)
    return Landmarks(*found[:, np.unique(found[0], return_index=True)[1]])


def _landmarks(target: Floats, lengths: Sequence[int]) -> Ints:
    parts = [np.empty((3, 0), np.int64)]
    for first, length in zip(np.cumsum([0, *lengths]), lengths, strict=False):
        steps = np.diff(target[first : first + length])
        sizes = sliding_window_view(np.abs(steps), 2 * _REACH + 1)
        peaks = np.flatnonzero(sizes.argmax(axis=1) == _REACH) + _REACH
        symbols = 2 * np.diff(peaks) + (steps[peaks[1:]] > 0)
        hashes = np.zeros(max(0, len(symbols) - _PEAKS + 1), np.int64)
        for at in range(_PEAKS):
            hashes = (hashes + symbols[at : at + len(hashes)]) * _MULTIPLIER
        parts.append(np.stack([hashes, first + peaks[: len(hashes)], first + peaks[_PEAKS:] + 1]))
    found = np.concatenate(parts, axis=1)
    _, places, counts = np.unique(found[0], return_index=True, return_counts=True)
    return found[:, places[counts == 1]]


class Index:
    """Each landmark of some flights, with the first flight that has it."""

    def __init__(self, flights: Sequence[Landmarks]) -> None:
        self._flights = flights
        owners = np.repeat(np.arange(len(flights)), [len(each.hashes) for each in flights])
        self._hashes, earliest = np.unique(np.concatenate([each.hashes for each in flights]), return_index=True)
        self._owners = owners[earliest]

    def shared(self, ours: Landmarks, place: int) -> Iterator[tuple[int, Span, Span]]:
        """A few of these that flights at other places have: that place, and the rows here and there."""
        if not len(self._hashes):
            return
        at = np.searchsorted(self._hashes, ours.hashes) % len(self._hashes)
        suspects = np.where(self._hashes[at] == ours.hashes, self._owners[at], place)
        counts = np.bincount(suspects[suspects != place])
        for other in np.argsort(-counts, kind="stable")[: min(_SUSPECTS, np.count_nonzero(counts))].tolist():
            theirs, shared = self._flights[other], np.flatnonzero(suspects == other)[:_TRIES]
            for a, b in zip(shared, np.searchsorted(theirs.hashes, ours.hashes[shared]), strict=True):
                yield other, (ours.firsts[a], ours.ends[a]), (theirs.firsts[b], theirs.ends[b])


def overlaps(
    flights: Sequence[Landmarks], rows: Callable[[int, int, int], Columns], target: str
) -> Iterator[tuple[int, int]]:
    """Each flight that shares rows with one before it, and that one. `rows` reads a span of the flight at a place."""
    if not flights:
        return
    index = Index(flights)
    for place, ours in enumerate(flights):
        for other, here, there in index.shared(ours, place):
            if are_same(rows(place, *here), rows(other, *there), target):
                yield place, other
                break


def are_same(one: Columns, other: Columns, target: str) -> bool:
    """The target agrees, as it is or but for an offset, and half of the other columns that move."""
    if one[target].shape != other[target].shape or len(np.unique(one[target])) < _LEAST_VALUES:
        return False
    moving = [name for name in one.keys() & other.keys() - {target} if grain_of(one[name]) and grain_of(other[name])]
    agreeing = sum(_agree(one[name], other[name]) for name in moving)
    offsets = 0, np.median(other[target] - one[target])
    return agreeing >= len(moving) // 2 and any(_agree(one[target] + each, other[target]) for each in offsets)


def _agree(one: Floats, other: Floats) -> bool:
    """But for the rounding of the coarser."""
    return bool(np.mean(np.abs(one - other) >= 0.95 * max(grain_of(one), grain_of(other))) < 0.1)


def grain_of(values: Floats) -> float:
    gaps = np.diff(np.unique(values[~np.isnan(values)]))
    return float(gaps.min()) if len(gaps) else 0.0
