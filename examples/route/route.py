"""The shortest round trip through some airfields. A structure is the order of the stops after the first."""

import math
from collections.abc import Sequence
from random import Random

from evoring import Candidate, Result


class Route:
    def __init__(self, airfields: int = 20) -> None:
        places = Random(0)
        self.places = [(places.uniform(0, 500), places.uniform(0, 500)) for _ in range(airfields)]
        self.identity = {"version": "1"}  # a peer with another version is refused

    def random(self, rng: Random) -> list[int]:
        return rng.sample(range(1, len(self.places)), len(self.places) - 1)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> list[int]:
        stops = list(parents[0].structure)
        for _ in range(rng.choice((1, 1, 2, 3))):
            start, end = sorted(rng.sample(range(len(stops) + 1), 2))
            stops[start:end] = reversed(stops[start:end])
        return stops

    def evaluate(self, structure: list[int], parents: Sequence[Candidate]) -> Result:
        if sorted(structure) != list(range(1, len(self.places))):  # a client may submit anything
            raise ValueError("a route visits each airfield once")
        trip = [self.places[stop] for stop in (0, *structure, 0)]
        legs = list(map(math.dist, trip, trip[1:]))
        return Result(fitness=sum(legs), metrics={"longest_leg": max(legs)})
