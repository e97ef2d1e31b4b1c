"""Numbers that a recorder writes for "no data". The value only nominates one: a climb passes 9999 ft without a leap."""

import numpy as np

from evoring.pitch.arrays import Floats

_NINES = [10**whole - 10**-decimals for whole in range(2, 11) for decimals in range(5)]
_LIMITS = [-(2**15), 1 - 2**15, 2**15 - 1, 2**16 - 1, -(2**31), 2**31 - 1, 2**32 - 1]
_LEAST = 32
_SCALED = [limit / 10**decimals for limit in _LIMITS for decimals in range(8) if abs(limit) > _LEAST * 10**decimals]
_USUAL = np.unique(np.array([*_NINES, *np.negative(_NINES), *_SCALED, -999.25, -8888, -7777], np.float32))
_USUAL = _USUAL[(np.abs(_USUAL) > 1e7) | (np.log10(np.abs(_USUAL)) % 1 > 1e-7)]  # too many nines round to 10**n
_LEAP = 10  # times the largest usual step
_APART = 20  # times the range of all other values
_VARIED = 20  # values, which a switch or a selector does not have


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
