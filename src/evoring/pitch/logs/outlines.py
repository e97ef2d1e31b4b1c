"""An *outline* is the course of the target in a few means. It depends on neither the rate nor the unit."""

from collections.abc import Iterator
from itertools import product

import numpy as np

from evoring.pitch.arrays import Floats

ALIKE = 0.95  # the correlation of two, which is their product
_POINTS = 32
_STEP = 0.02  # of its length, from one span to the next
_LEAST_SHARE, _LEAST_ROWS = 0.1, 64  # of a span


def outline_of(values: Floats) -> Floats:
    sums = np.r_[0, np.cumsum(values, dtype=np.float64)]
    return standard(np.diff(np.interp(np.linspace(0, len(values), _POINTS + 1), np.arange(len(sums)), sums)))


def spans_like(outlines: Floats, values: Floats, count: int) -> Iterator[tuple[int, slice | None]]:
    """The places of the `count` outlines that are most like a span of the values, with that span if it is alike."""
    sums, total = np.r_[0, np.cumsum(values, dtype=np.float64)], len(values)

    def outlines_of(spans: Floats) -> Floats:
        points = np.linspace(spans[:, 0], spans[:, 1], _POINTS + 1, axis=1)
        means: Floats = np.diff(np.interp(points, np.arange(total + 1), sums))
        means -= means.mean(axis=1, keepdims=True)
        means /= np.linalg.norm(means, axis=1, keepdims=True).clip(1e-30)
        return means

    likeness, best, length = np.zeros(len(outlines)), np.zeros((len(outlines), 2)), float(total)
    while length >= max(_LEAST_SHARE * total, _LEAST_ROWS):
        spans = np.arange(0, total - length + 1, _STEP * length)[:, None] + np.array([0, length])
        found = outlines_of(spans) @ outlines.T
        is_better = found.max(axis=0) > likeness
        likeness[is_better], best[is_better] = found.max(axis=0)[is_better], spans[found.argmax(axis=0)[is_better]]
        length *= 1 - _STEP
    moves = np.array(list(product(np.linspace(-1, 1, 9), repeat=2)))
    for place in (each for each in np.argsort(-likeness, kind="stable")[:count].tolist() if likeness[each] > 0):
        if likeness[place] <= ALIKE:
            yield place, None
            continue
        span = best[place]
        for reach in 2 * _STEP * (span[1] - span[0]) / 3 ** np.arange(6):
            spans = (span + reach * moves).clip(0, total)
            span = spans[np.argmax(outlines_of(spans) @ outlines[place])]
        yield place, slice(round(span[0]), round(span[1]))


def to_hex(outline: Floats) -> str:
    return np.round(127 * outline).astype(np.int8).tobytes().hex()


def from_hex(text: str) -> Floats:
    return standard(np.frombuffer(bytes.fromhex(text), np.int8).astype(np.float64))


def standard(values: Floats) -> Floats:
    centred: Floats = values - values.mean()
    return centred / (np.linalg.norm(centred) or 1)
