"""The problems of the stored searches on one peer."""

from random import SystemRandom

import evoring

few, many = evoring.Array(5, low=-5, high=5), evoring.Array(1100, start=0)


def exact(x):
    return float(((x - 2) ** 2).mean())


def noisy(x):
    return exact(x) + SystemRandom().uniform(0, 1e-4)


class Walk:
    def random(self, rng):
        return rng.uniform(5, 9)

    def breed(self, parents, rng):
        return rng.gauss(parents[0].structure, 0.1)

    def evaluate(self, structure, parents):
        return evoring.Result(abs(structure - 2))
