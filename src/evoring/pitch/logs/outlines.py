"""An *outline* is the course of the target in a few means. It depends on neither the rate nor the unit."""

import numpy as np

from evoring.pitch.arrays import Floats

ALIKE = 0.95  # the correlation of two, which is their product
_POINTS = 32


def outline_of(values: Floats) -> Floats:
    sums = np.r_[0, np.cumsum(values, dtype=np.float64)]
    return standard(np.diff(np.interp(np.linspace(0, len(values), _POINTS + 1), np.arange(len(sums)), sums)))


def to_hex(outline: Floats) -> str:
    return np.round(127 * outline).astype(np.int8).tobytes().hex()


def from_hex(text: str) -> Floats:
    return standard(np.frombuffer(bytes.fromhex(text), np.int8).astype(np.float64))


def standard(values: Floats) -> Floats:
    centred: Floats = values - values.mean()
    return centred / (np.linalg.norm(centred) or 1)
