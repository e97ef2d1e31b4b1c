"""The problem that the peers run. It improves for ever, and logs each evaluation where no fault reaches.

A structure is a name and its own fitness, so the checker knows the truth without asking the ring.
"""

import hashlib
import json
import math
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass
from random import Random, SystemRandom
from typing import Any

from evoring import Result

RISE_PER_S = 0.1  # against noise of 1, so over half of the best hundred are older than P8's 5 s
SHARED = 0.1  # of all children; every peer breeds these at the same moment


def weights_of(name: str, size: int) -> bytes:
    return hashlib.shake_128(name.encode()).digest(size)


@dataclass
class Rising:
    origin: float
    cost_s: float
    weight_bytes: int
    ties: bool
    sign: int

    def random(self, rng: Random) -> dict[str, Any]:
        age = time.time() - self.origin
        if rng.random() < SHARED:
            name, age = f"shared-{int(age)}", int(age)
            luck = 3 + Random(name).expovariate(1)
        else:
            name, luck = os.urandom(8).hex(), SystemRandom().expovariate(1)
        score = age * RISE_PER_S + luck
        return {"name": name, "f": self.sign * (math.floor(score) if self.ties else score)}

    def breed(self, parents: Sequence[object], rng: Random) -> dict[str, Any]:
        return self.random(rng)

    def evaluate(self, structure: dict[str, Any], parents: Sequence[object]) -> Result:
        name, fitness, start = structure["name"], float(structure["f"]), time.time()
        time.sleep(self.cost_s)
        weights = weights_of(name, self.weight_bytes)
        if path := os.environ.get("BLACKBOX_LOG"):
            with open(path, "a") as log:
                log.write(json.dumps({"name": name, "fitness": fitness, "start": start, "end": time.time()}) + "\n")
        return Result(fitness=fitness, weights=weights)
