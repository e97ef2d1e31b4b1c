"""A search whose leaders are found all through the run, and that keeps its own log of every evaluation."""

import os
import time
from collections.abc import Sequence
from random import Random

from evoring import Candidate, Result
from evoring.model.candidate import Structure

LOG = "FLEET_LOG"


def weights_of(ticket: int, size: int) -> bytes:
    return Random(ticket).randbytes(size)


class Lottery:
    def __init__(self, cost_s: float, burns: bool, size: int) -> None:
        self._cost_s, self._burns, self._size = cost_s, burns, size

    def random(self, rng: Random) -> Structure:
        return rng.getrandbits(48)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        return self.random(rng)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        assert isinstance(structure, int)
        ends = time.thread_time() + self._cost_s
        while self._burns and time.thread_time() < ends:
            pass
        time.sleep(0.0 if self._burns else self._cost_s)
        if (path := os.environ.get(LOG)) and not os.environ.get("EVORING_CHECK"):
            with open(path, "a") as log:
                log.write(f"{time.time():.2f} {structure}\n")
        return Result(float(structure), weights_of(structure, self._size))
