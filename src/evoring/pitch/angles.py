"""A target that goes round, such as a heading. Its *period* is a whole turn. Other targets have none."""

import math

import numpy as np

from evoring.pitch.arrays import Floats

PERIODS = 360.0, math.tau
_ROUNDING = 0.002  # of a turn
_LEAST_VALUES = 20  # a switch or a mode has fewer


def wrapped(changes: Floats, period: float | None) -> Floats:
    """Each change by the shorter way round."""
    return changes - period * np.round(changes / period) if period else changes


def period_of(stretches: list[Floats]) -> float:
    """An angle fits into one turn, and every leap of over half a turn is a small step the other way round."""
    values, steps = np.concatenate(stretches), np.concatenate([np.diff(each) for each in stretches])
    for period in PERIODS:
        leaps = steps[np.abs(steps) > period / 2]
        fits = any(np.abs(values - middle).max() <= period * (0.5 + _ROUNDING) for middle in (0, period / 2))
        if fits and len(leaps) and np.median(np.abs(wrapped(leaps, period))) < period / 8:
            return period if len(np.unique(values)) >= _LEAST_VALUES else 0.0
    return 0.0
