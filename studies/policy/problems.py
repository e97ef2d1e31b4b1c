"""Cheap problems that breed and score a whole batch at once. A loss is lower when better."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

Batch = NDArray[Any]  # a row for each structure
DIMENSIONS = 30


def _crossed(first: Batch, second: Batch, rng: Generator) -> Batch:
    """Half of the children take a stretch of their second parent."""
    count, length = first.shape
    start, end = np.sort(rng.integers(length + 1, size=(2, count, 1)), axis=0)
    places = np.arange(length)
    return np.where((start <= places) & (places < end) & (rng.random((count, 1)) < 0.5), second, first)


class Vectors:
    """A child moves up to three coordinates, by a step of any size from 1e-5 to 3."""

    def __init__(self, loss: Callable[[Batch], Batch]) -> None:
        self.loss = loss

    def random(self, count: int, rng: Generator) -> Batch:
        return rng.uniform(-5, 5, (count, DIMENSIONS))

    def breed(self, first: Batch, second: Batch, rng: Generator) -> Batch:
        children, rows = _crossed(first, second, rng), np.arange(len(first))
        steps = 10 ** rng.uniform(-5, 0.5, len(rows)) * rng.standard_normal((3, len(rows)))
        steps[1:] *= rng.random((2, len(rows))) < 0.5
        children[rows, rng.integers(DIMENSIONS, size=steps.shape)] += steps
        return children


class Bits:
    """A child flips up to four bits."""

    def __init__(self, length: int, loss: Callable[[Batch], Batch]) -> None:
        self.loss = loss
        self._length = length

    def random(self, count: int, rng: Generator) -> Batch:
        return rng.integers(2, size=(count, self._length), dtype=np.uint8)

    def breed(self, first: Batch, second: Batch, rng: Generator) -> Batch:
        children, rows = _crossed(first, second, rng), np.arange(len(first))
        for flip, places in enumerate(rng.integers(self._length, size=(4, len(rows)))):
            children[rows, places] ^= rng.random(len(rows)) < 0.6**flip
        return children


Problem = Vectors | Bits


def ridge(rng: Generator) -> Problem:
    """Schwefel's problem 1.2: convex, with coordinates that depend on each other."""
    return Vectors(lambda x: (np.cumsum(x, axis=1) ** 2).sum(axis=1))


def rastrigin(rng: Generator) -> Problem:
    return Vectors(lambda x: (x**2 + 20 * np.sin(np.pi * x) ** 2).sum(axis=1))


def spin_glass(rng: Generator) -> Problem:
    """200 spins on a ring, each coupled to three of its next 20."""
    others = (np.arange(200) + rng.integers(1, 21, size=(3, 200))) % 200
    couplings = rng.standard_normal((3, 200)).astype(np.float32)
    least = couplings.clip(max=0).sum()
    return Bits(200, lambda x: (x[:, None] ^ x[:, others]).reshape(len(x), -1) @ couplings.ravel() - least)


def hills(rng: Generator) -> Problem:
    """The nearest of 256 summits decides. The higher a hill, the lower its foot."""
    summits = rng.choice([-1.0, 1.0], (128, 256)).astype(np.float32)
    heights = rng.random(256)

    def loss(x: Batch) -> Batch:
        nearness = (2 * x.astype(np.float32) - 1) @ summits / 128
        height, climbed = heights[nearness.argmax(axis=1)], nearness.max(axis=1)
        return np.asarray(1 - climbed + (heights.max() - height) * (climbed - 0.5))

    return Bits(128, loss)


def rosenbrock(rng: Generator) -> Problem:
    return Vectors(lambda x: (100 * (x[:, 1:] - x[:, :-1] ** 2) ** 2 + (1 - x[:, :-1]) ** 2).sum(axis=1))


def nk(rng: Generator) -> Problem:
    """Kauffman's landscape, with N = 96 and K = 5 random neighbours."""
    tables, places = rng.random((96, 64)).ravel(), np.zeros((96, 96), np.float32)
    for gene in range(96):
        neighbours = rng.permutation(np.delete(np.arange(96), gene))[:5]
        places[[gene, *neighbours], gene] = 2 ** np.arange(6)
    return Bits(96, lambda x: tables[(x @ places).astype(int) + 64 * np.arange(96)].mean(axis=1))


def two_funnels(rng: Generator) -> Problem:
    """Lunacek's function. Most of the space leads into the wide funnel, whose least loss is 30."""
    width = 0.6
    wide = -np.sqrt((2.5**2 - 1) / width)

    def loss(x: Batch) -> Batch:
        funnels = np.minimum(((x - 2.5) ** 2).sum(axis=1), DIMENSIONS + width * ((x - wide) ** 2).sum(axis=1))
        return np.asarray(funnels + 20 * (np.sin(np.pi * (x - 2.5)) ** 2).sum(axis=1))

    return Vectors(loss)


def ellipsoid(rng: Generator) -> Problem:
    """Convex and rotated at random, with a condition number of 1,000."""
    axes = np.linalg.qr(rng.standard_normal((DIMENSIONS, DIMENSIONS)))[0] * np.geomspace(1, 1000**0.5, DIMENSIONS)
    return Vectors(lambda x: ((x @ axes) ** 2).sum(axis=1))


def max_sat(rng: Generator) -> Problem:
    """The weight of the unsatisfied among 1,200 random clauses, each of three of 200 variables."""
    variables, wanted = rng.integers(200, size=(3, 1200)), rng.integers(2, size=(3, 1200), dtype=np.uint8)
    weights = 0.5 + rng.random(1200)
    return Bits(200, lambda x: (x[:, variables] ^ wanted).all(axis=1) @ weights)


def traps(rng: Generator) -> Problem:
    """Twenty blocks of ten bits. A block of all ones costs nothing, and in any other each one adds to the loss."""
    return Bits(200, lambda x: ((x.reshape(len(x), 20, 10).sum(axis=2) + 1.0) % 11).sum(axis=1))


TUNING = (ridge, rastrigin, spin_glass, hills, rosenbrock, nk, two_funnels)
REPORTED = (ellipsoid, max_sat, traps)
PROBLEMS = {make.__name__: make for make in (*TUNING, *REPORTED)}
