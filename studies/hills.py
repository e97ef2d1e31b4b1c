"""A cheap problem with many optima, in which the early leader is seldom the best.

A structure is a hill and a string of bits. Fitness climbs from the hill's foot to its summit as the bits come to match
the hill's own. Feet and summits are drawn independently. A child stays on its first parent's hill, so a hill is a
family, and a family that dies out never returns.
"""

from collections.abc import Sequence
from random import Random

from evoring.model.candidate import Candidate, Result, Structure


class Hills:
    def __init__(self, seed: int, count: int = 64, bits: int = 256) -> None:
        rng = Random(f"hills {seed}")
        self.feet = [rng.uniform(0, 0.2) for _ in range(count)]
        self.summits = [rng.uniform(0.7, 1) for _ in range(count)]
        self._targets = [rng.getrandbits(bits) for _ in range(count)]
        self._bits = bits

    def random(self, rng: Random) -> Structure:
        return {"hill": rng.randrange(len(self.feet)), "bits": f"{rng.getrandbits(self._bits):x}"}

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        child = parents[0].structure
        bits = int(child["bits"], 16)
        for _ in range(rng.randint(2, 4)):
            bits ^= 1 << rng.randrange(self._bits)
        return {**child, "bits": f"{bits:x}"}

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        hill = structure["hill"]
        climbed = 1 - 2 * (int(structure["bits"], 16) ^ self._targets[hill]).bit_count() / self._bits  # random bits: 0
        return Result(self.feet[hill] + climbed * (self.summits[hill] - self.feet[hill]))
