"""Finding a flight again in other units, or at another rate, where no log states them.

Landmarks (`overlaps.py`) do not depend on the unit, and every few rows of the finer flight have those of the coarser.
Averaging or interpolation leaves no landmark. So the *outlines* of the flights' longest stretches are compared too, and
two that look alike are laid over each other row by row.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import product

import numpy as np

from evoring.pitch.arrays import Floats
from evoring.pitch.logs.flight import Flight
from evoring.pitch.logs.overlaps import Columns, Index, are_same, landmarks

_EVERY = 2, 3, 4, 5, 10  # rows
_LEAST_ROWS = 40  # that a landmark may need
_OUTLINE = 32  # points
_ALIKE, _SAME = 0.95, 0.7  # correlations: of the outlines, and of the bends from row to row
_OTHER_RATE = 1.05
_SUSPECTS = 4
_SHIFTS = 21  # that are tried at each end

Rows = Callable[[int, int, int], Columns]  # a span of the flight at a place


def conversions(flights: Sequence[Flight], rows: Rows, target: str) -> list[tuple[int, int]]:
    """The places of flights of which one was made from the other."""
    if len(flights) < 2:
        return []
    found = {*_by_landmarks(flights, rows, target), *_by_outlines(flights, rows, target)}
    return sorted({(min(pair), max(pair)) for pair in found})


def _by_landmarks(flights: Sequence[Flight], rows: Rows, target: str) -> Iterator[tuple[int, int]]:
    index, are_timed = Index([each.landmarks for each in flights]), all(each.step_s for each in flights)
    for place, flight in enumerate(flights):
        ways = [(1, 0)] + [(every, first) for every in _EVERY for first in range(every) if not are_timed]
        values = rows(place, 0, sum(flight.lengths))[target] if ways[1:] else np.empty(0)
        for every, first in ways:
            if every > 1 and len(values) < every * _LEAST_ROWS:
                break
            ours = flight.landmarks if every == 1 else landmarks(thinned := values[first::every], [len(thinned)])
            for other, (start, end), theirs in index.shared(ours, place):
                span = rows(place, first + start * every, first + (end - 1) * every + 1)
                thin = {name: column[::every] for name, column in span.items()}
                if are_same(_rescaled(thin, same := rows(other, *theirs)), same, target):
                    yield place, other


def _rescaled(one: Columns, other: Columns) -> Columns:
    """Each column in the other's unit."""
    rescaled: Columns = {}
    for name in one.keys() & other.keys():
        ours, theirs = one[name].astype(np.float64), other[name].astype(np.float64)
        known = ~np.isnan(ours + theirs) if ours.shape == theirs.shape else np.zeros(len(ours), bool)
        if known.any() and ours[known].std() and theirs[known].std():
            ours = (ours - ours[known].mean()) * theirs[known].std() / ours[known].std() + theirs[known].mean()
        rescaled[name] = ours
    return rescaled


def _by_outlines(flights: Sequence[Flight], rows: Rows, target: str) -> Iterator[tuple[int, int]]:
    def longest(place: int) -> Columns:
        lengths = flights[place].lengths
        first = sum(lengths[: int(np.argmax(lengths))])
        return rows(place, first, first + max(lengths))

    if (is_timed := np.array([bool(each.step_s) for each in flights])).all():
        return
    outlines = np.stack([_outline(longest(place)[target]) for place in range(len(flights))])
    lengths = np.array([max(each.lengths) for each in flights])
    for place, outline in enumerate(outlines):
        likeness = outlines @ outline * (lengths > _OTHER_RATE * lengths[place]) * ~(is_timed & is_timed[place])
        for other in np.argsort(-likeness, kind="stable")[:_SUSPECTS].tolist():
            if likeness[other] > _ALIKE and _is_resampled(longest(place), longest(other), target):
                yield place, other


def _outline(values: Floats) -> Floats:
    sums = np.r_[0, np.cumsum(values, dtype=np.float64)]
    return _standard(np.diff(np.interp(np.linspace(0, len(values), _OUTLINE + 1), np.arange(len(sums)), sums)))


def _is_resampled(coarse: Columns, fine: Columns, target: str) -> bool:
    """The target bends alike from row to row, and so do half of the other columns that move."""
    count, total = len(coarse[target]), len(fine[target])
    ends, shifts = np.array([0.0, total - 1.0]), np.linspace(-2.5, 2.5, _SHIFTS) * total / count

    def likeness(name: str, ends: Floats) -> float:
        laid = np.interp(np.linspace(ends[0], ends[1], count), np.arange(total), fine[name])
        return float(_bends(laid) @ _bends(coarse[name]))

    for scale in (1, 0.1):
        ends = max(
            (ends + scale * np.array(each) for each in product(shifts, shifts)), key=lambda at: likeness(target, at)
        )
    moving = [name for name in coarse.keys() & fine.keys() - {target} if _bends(coarse[name]).any()]
    return likeness(target, ends) > _SAME and sum(likeness(name, ends) > _SAME for name in moving) >= len(moving) // 2


def _bends(values: Floats) -> Floats:
    """Their roots, so that no single jolt decides."""
    bends = np.nan_to_num(np.diff(values.astype(np.float64), 2))
    return _standard(np.sign(bends) * np.sqrt(np.abs(bends)))


def _standard(values: Floats) -> Floats:
    centred: Floats = values - values.mean()
    return centred / (np.linalg.norm(centred) or 1)
