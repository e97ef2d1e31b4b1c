"""Numbers that a recorder writes for "no data". The value only nominates one: a climb passes 9999 ft without a leap."""

import re
from collections.abc import Iterator

import numpy as np

from evoring.pitch.arrays import Floats, Ints

_NINES = [10**whole - 10**-decimals for whole in range(2, 11) for decimals in range(5)]
_LIMITS = [-(2**15), 1 - 2**15, 2**15 - 1, 2**16 - 1, -(2**31), 2**31 - 1, 2**32 - 1]
_LEAST = 32
_SCALED = [limit / 10**decimals for limit in _LIMITS for decimals in range(8) if abs(limit) > _LEAST * 10**decimals]
_USUAL = np.unique(np.array([*_NINES, *np.negative(_NINES), *_SCALED, -999.25, -8888, -7777], np.float32))
_USUAL = _USUAL[(np.abs(_USUAL) > 1e7) | (np.log10(np.abs(_USUAL)) % 1 > 1e-7)]  # too many nines round to 10**n
_LEAP = 10  # times the largest usual step
_APART = 20  # times the range of all other values
_VARIED = 20  # values, which a switch or a selector does not have
_SMALL = 0, -1
_JOLT = 3  # times the largest usual step. It is enough if the column then stands still as it never does otherwise
_PAUSE, _STANDSTILL = 3, 10  # rows
_INERT = re.compile(r"(pitch|roll|bank)([ _]?angle)?([ _]*[(\[]?(deg|rad)[a-z]*[)\]]?)?")


def is_only_a_mark(values: Floats) -> bool:
    low, high = np.fmin.reduce(values), np.fmax.reduce(values)
    return bool(low == high and _is_never_a_setting(low) and low in _USUAL)


def find_marks(values: Floats) -> list[float]:
    """Of a column that also has other values."""
    known = values[~np.isnan(values)]
    if not len(known) or np.abs(known).max() < _LEAST:
        return []
    is_usual = np.isin(known, _USUAL)
    marks = [mark for mark in np.unique(known[is_usual]) if _is_leapt_to(mark, known, ~is_usual)]
    rest = known[~np.isin(known, marks)] if marks else known
    for extreme in (rest.min(), rest.max()):
        others = rest[rest != extreme]
        is_apart = len(others) and np.abs(others[0] - extreme) > (_APART + 1) * np.ptp(others)
        if is_apart and abs(extreme) >= 99 and len(np.unique(others)) >= _VARIED:
            marks.append(extreme)
    return [float(mark) for mark in marks]


def _is_leapt_to(mark: float, known: Floats, is_plain: np.ndarray) -> bool:
    plain, is_mark = known[is_plain], known == mark
    if len(plain) < 2:
        return False
    steps = np.abs(np.diff(plain))
    if not steps.any() and not _is_never_a_setting(mark):
        return False
    beside = np.concatenate([known[1:][is_mark[:-1] & is_plain[1:]], known[:-1][is_mark[1:] & is_plain[:-1]]])
    leaps = np.abs((beside if len(beside) else plain) - mark)
    is_inside = plain.min() < mark < plain.max()
    pace = np.quantile(steps, 0.99) or steps.max()
    return bool(np.median(leaps) > _LEAP * pace and (not is_inside or (len(beside) > 2 and _is_never_a_setting(mark))))


def _is_never_a_setting(mark: float) -> bool:
    return not -999 < mark < 9999


def small_marks(values: Floats, name: str) -> Iterator[tuple[int, Ints]]:
    """0 and -1, each with the rows at which the column has dropped to it out of a smooth course.

    Elsewhere it is a value. So it may be here too, as when a pump is switched off, unless the column `has_inertia`.
    """
    for mark in _SMALL:
        if not (values == mark).any():
            continue
        at = np.flatnonzero(~np.isnan(values))
        known = values[at]
        is_plain = ~np.isin(known, _SMALL)
        steps = np.abs(np.diff(known))[is_plain[1:] & is_plain[:-1]]
        if len(steps) < _VARIED or not (pace := np.quantile(steps, 0.99)):
            continue
        firsts, ends = np.flatnonzero(np.diff(known == mark, prepend=False, append=False)).reshape(-1, 2).T
        beside = np.pad(known, 1, constant_values=np.nan)[[firsts, ends + 1]] - mark
        leaps = np.fmin.reduce(np.abs([beside, np.abs(beside) - 360]), axis=(0, 1))  # an angle may go round
        if not has_inertia(name):  # it must go on where it left off
            leaps = np.where(np.abs(beside[0] - beside[1]) < leaps / 2, leaps, 0)
        is_gap = leaps > _JOLT * pace
        if not is_gap.any() or len(np.unique(known)) < _VARIED:
            continue
        longest_hold = np.diff(np.flatnonzero(np.r_[True, steps > 0, True])).max()
        is_gap &= (leaps > _LEAP * pace) | (ends - firsts > 2 * longest_hold + 2)
        if is_gap.any():
            yield mark, np.concatenate([at[first:end] for first, end in zip(firsts[is_gap], ends[is_gap], strict=True)])


def standstills(values: Floats) -> list[tuple[int, int]]:
    """The spans in which an attitude that has moved stands still at 0 or -1, as it does at no other value."""
    firsts, held, lengths = _holds(values)
    is_plain = ~np.isin(held, _SMALL) & ~np.isnan(held)
    if len(np.unique(held[is_plain])) < _VARIED:
        return []
    is_long = np.isin(held, _SMALL) & (lengths >= max(_STANDSTILL, _LEAP * lengths[is_plain].max())) & (firsts > 0)
    return list(zip(firsts[is_long].tolist(), (firsts + lengths)[is_long].tolist(), strict=True))


def pauses(values: Floats) -> Iterator[tuple[int, int]]:
    """Likewise, if only for a few rows, where it wavers on both sides."""
    firsts, held, lengths = _holds(values)
    is_small = np.isin(held, _SMALL)
    for at in np.flatnonzero(is_small & (lengths >= _PAUSE)):
        near, span = slice(max(0, at - _VARIED), at + _VARIED + 1), (int(firsts[at]), int(firsts[at] + lengths[at]))
        is_varied = len(np.unique(held[near])) >= _VARIED
        if is_varied and lengths[at] > lengths[near][~is_small[near]].max() and is_amid_noise(values, *span):
            yield span


def _holds(values: Floats) -> tuple[Ints, Floats, Ints]:
    """Of each run of equal values: its first row, the value and its length."""
    firsts = np.flatnonzero(np.r_[True, values[1:] != values[:-1]])
    return firsts, values[firsts], np.diff(firsts, append=len(values))


def is_amid_noise(values: Floats, first: int, end: int) -> bool:
    """Whether the values waver on both sides of a span, by more than their rounding could hide within it."""
    grain = np.diff(np.unique(values[~np.isnan(values)])).min()
    sides = np.diff(values[:first][-_VARIED:]), np.diff(values[end:][:_VARIED])
    return all((steps[1:] * steps[:-1] < 0).sum() > 2 and np.median(np.abs(steps)) > 2.5 * grain for steps in sides)


def has_inertia(name: str) -> bool:
    """Whether this is the name of an aircraft's attitude, which cannot leap."""
    return bool(_INERT.fullmatch(name.casefold()))
