"""The problem that the peers run. It improves or worsens steadily, and logs each evaluation where no fault reaches.

A structure is a name and its own fitness, so the checker knows the truth without asking the ring.
"""

import hashlib
import json
import math
import os
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random, SystemRandom
from typing import Any

from evoring import Result

SHARED = 0.1  # of all children; every peer breeds these at the same moment


def weights_of(name: str, size: int) -> bytes:
    return hashlib.shake_128(name.encode()).digest(size)


@dataclass
class Rising:
    origin: float
    cost_s: float
    weight_bytes: int
    padding: int
    ties: bool
    sign: int
    rise_per_s: float

    def random(self, rng: Random) -> dict[str, Any]:
        with suppress(KeyError, FileNotFoundError):
            planted = Path(os.environ["BLACKBOX_PLANTED"])
            return dict(json.loads(planted.rename(planted.with_suffix(".taken")).read_text()))
        age = time.time() - self.origin
        if rng.random() < SHARED:
            name, age = f"shared-{int(age)}", int(age)
            luck = 3 + Random(name).expovariate(1)
        else:
            name, luck = os.urandom(8).hex(), SystemRandom().expovariate(1)
        score = age * self.rise_per_s + luck
        padding = {"padding": weights_of(name, self.padding).hex()} if self.padding else {}
        return {"name": name, "f": self.sign * (math.floor(score) if self.ties else score), **padding}

    def breed(self, parents: Sequence[object], rng: Random) -> dict[str, Any]:
        return self.random(rng)

    def evaluate(self, structure: dict[str, Any], parents: Sequence[object]) -> Result:
        name, start = structure["name"], time.time()
        if structure.keys() == {"name"}:
            raise ValueError(name)
        fitness = structure["about"] + SystemRandom().random() if "about" in structure else float(structure["f"])
        path, is_check = os.environ.get("BLACKBOX_LOG"), "EVORING_CHECK" in os.environ
        fitness += float(os.environ.get("BLACKBOX_ERROR", 0))
        time.sleep(self.cost_s)
        weights = weights_of(name, self.weight_bytes)
        if path and not is_check:
            with open(path, "a") as log:
                log.write(json.dumps({"name": name, "fitness": fitness, "start": start, "end": time.time()}) + "\n")
        return Result(fitness=fitness, weights=weights)
