"""Finding a flight again in other units, or at another rate, where no log states them.

Landmarks (`overlaps.py`) do not depend on the unit, and the finer flight has those of the coarser once it is thinned,
averaged or rounded alike. Interpolation leaves no landmark. So the *outlines* of the flights' longest stretches are
compared too, also with parts of each other, and two that look alike are laid over each other row by row.
A smoothed one is found by fitting the filter.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from evoring.pitch.arrays import Floats
from evoring.pitch.logs.flight import Flight
from evoring.pitch.logs.outlines import ALIKE, spans_like, standard
from evoring.pitch.logs.overlaps import Columns, Index, are_same, grain_of, landmarks

_EVERY = range(2, 11)  # rows
_GRAINS = 4  # the coarsest roundings among the flights, which are tried on the others
_LEAST_ROWS = 40  # that a landmark may need
_SAME = 0.7  # the correlation of the bends from row to row
_OTHER_RATE = 1.05
_SUSPECTS = 4
_SHIFTS = 21  # that are tried at each end
_REACH = 40  # the rows to each side that a filter may take in
_ROWS_PER_REACH = 20  # so that no fit comes by chance
_UNEXPLAINED = 0.1  # of the variance of the changes, which leaves room for rounding

Rows = Callable[[int, int, int], Columns]  # a span of the flight at a place


class _Way(NamedTuple):
    """In which a coarser flight may have been made."""

    every: int = 1  # rows
    first: int = 0
    width: int = 1  # the rows of each mean
    grain: float = 0  # to which it is rounded

    def applied_to(self, values: Floats) -> Floats:
        means: Floats = sliding_window_view(values, self.width)[:: self.every].mean(axis=1)
        return np.round(means / self.grain) * self.grain if self.grain else means


def conversions(flights: Sequence[Flight], rows: Rows, target: str) -> list[tuple[int, int]]:
    """The places of flights of which one was made from the other."""
    if len(flights) < 2:
        return []
    found = {*_by_landmarks(flights, rows, target), *_by_outlines(flights, rows, target)}
    return sorted({(min(pair), max(pair)) for pair in found})


def _by_landmarks(flights: Sequence[Flight], rows: Rows, target: str) -> Iterator[tuple[int, int]]:
    def whole(place: int) -> Floats:
        return rows(place, 0, sum(flights[place].lengths))[target]

    index, are_timed = Index([each.landmarks for each in flights]), all(each.step_s for each in flights)
    grains = [float(f"{grain_of(whole(place)):.3g}") for place in range(len(flights))]
    coarsest = sorted(set(grains))[-_GRAINS:]
    thinner = [_Way(every, first, width) for every in _EVERY for first in range(every) for width in (1, every)]
    for place, flight in enumerate(flights):
        values = whole(place)
        finest = max(grains[place], np.spacing(np.abs(values).max()))
        ways = [_Way(grain=each) for each in coarsest if each > finest]
        ways += [way for way in thinner if not are_timed and len(values) >= way.every * _LEAST_ROWS]
        for way in (_Way(), *ways):
            made = way.applied_to(values[way.first :])
            ours = flight.landmarks if way == _Way() else landmarks(made, [len(made)])
            for other, (start, end), theirs in index.shared(ours, place):
                span = rows(place, way.first + start * way.every, way.first + (end - 1) * way.every + way.width)
                thin = {name: way._replace(grain=0).applied_to(column) for name, column in span.items()}
                same = rows(other, *theirs)
                if are_same(thin if way.grain else _rescaled(thin, same), same, target):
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
    outlines = np.stack([each.outline for each in flights])
    lengths = np.array([max(each.lengths) for each in flights])
    for place, outline in enumerate(outlines):
        likeness = outlines @ outline * (lengths > _OTHER_RATE * lengths[place]) * ~(is_timed & is_timed[place])
        for other in np.argsort(-likeness, kind="stable")[:_SUSPECTS].tolist():
            if likeness[other] > ALIKE and _is_resampled(longest(place), longest(other), target):
                yield place, other
        may_be_a_part = (np.arange(len(flights)) != place) & (lengths >= _LEAST_ROWS) & ~(is_timed & is_timed[place])
        whole = longest(place)
        for other, span in spans_like(outlines * may_be_a_part[:, None], whole[target], _SUSPECTS):
            part, there = longest(other), span and {name: each[span] for name, each in whole.items()}
            if (there and _is_resampled(part, there, target)) or _is_filtered(part, whole, target):
                yield place, other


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


def _is_filtered(part: Columns, source: Columns, target: str) -> bool:
    """Each of its changes is the same weighted sum of the source's nearby ones, as after any linear smoothing.

    That holds for the target, and for half of the other columns that move. A flight that only looks alike fails it.
    """

    def changes(columns: Columns, name: str) -> Floats:
        return np.nan_to_num(np.diff(columns[name].astype(np.float64)))

    def is_explained(name: str) -> bool:
        ours, theirs = changes(part, name)[max(0, -lag) :], changes(source, name)[max(0, lag) :]
        count = min(len(ours), len(theirs))
        if (reach := min(_REACH, count // _ROWS_PER_REACH)) < 1:
            return False
        nearby, ours = sliding_window_view(theirs[:count], 2 * reach + 1), ours[reach : count - reach]
        rest = ours - nearby @ np.linalg.lstsq(nearby, ours, rcond=None)[0]
        return bool(rest @ rest < _UNEXPLAINED * (ours @ ours))

    ours, theirs = changes(part, target), changes(source, target)
    size = len(ours) + len(theirs)
    products = np.fft.irfft(np.fft.rfft(theirs, size) * np.fft.rfft(ours, size).conj(), size)
    lag = (int(np.argmax(products)) + len(ours)) % size - len(ours)
    moving = [name for name in part.keys() & source.keys() - {target} if changes(part, name).any()]
    return is_explained(target) and sum(map(is_explained, moving)) >= len(moving) // 2


def _bends(values: Floats) -> Floats:
    """Their roots, so that no single jolt decides."""
    bends = np.nan_to_num(np.diff(values.astype(np.float64), 2))
    return standard(np.sign(bends) * np.sqrt(np.abs(bends)))
