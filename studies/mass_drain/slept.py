"""A problem that sleeps, and logs when each evaluation ended, so that the ring's counts can be checked."""

import os
import time
from collections.abc import Sequence
from random import Random

from evoring import Candidate, Result

COST_S = 0.8
LOG = "EVALUATION_LOG"


class Slept:
    def random(self, rng: Random) -> int:
        return rng.getrandbits(48)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> int:
        return self.random(rng)

    def evaluate(self, structure: int, parents: Sequence[Candidate]) -> Result:
        time.sleep(COST_S)
        if LOG in os.environ and "EVORING_CHECK" not in os.environ:
            with open(os.environ[LOG], "a") as log:
                log.write(f"{time.time():.2f}\n")
        rng = Random(structure)
        return Result(rng.expovariate(1), weights=rng.randbytes(5000))
