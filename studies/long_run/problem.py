"""The pitch search with the smallest networks and the least training, and its own log of every evaluation."""

import os
import time
import zlib
from collections.abc import Sequence
from random import Random

import numpy as np

from evoring.model.candidate import Candidate, Result, Structure, structure_id
from evoring.pitch import PitchProblem
from evoring.pitch.effort import Effort

LOG = "LONG_RUN_LOG"
RECORD = np.dtype([("time", "f8"), ("id", "V16"), ("fitness", "f8"), ("cpu_s", "f4"), ("crc", "u4")])
MOST_INPUTS, MOST_UNITS = 8, 6


class CheapPitch(PitchProblem):
    def __init__(self) -> None:
        super().__init__(cost_s=0.05, flights=6)
        self._effort = Effort(0.002)  # below what the options allow

    def random(self, rng: Random) -> Structure:
        return _shrunk(super().random(rng))

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        return _shrunk(super().breed(parents, rng))

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        began = time.process_time()
        result = super().evaluate(structure, parents)
        if (path := os.environ.get(LOG)) and not os.environ.get("EVORING_CHECK"):
            cpu_s, crc = time.process_time() - began, zlib.crc32(result.weights)
            with open(path, "ab") as log:
                log.write(np.array((time.time(), structure_id(structure), result.fitness, cpu_s, crc), RECORD).data)
        return result


def _shrunk(structure: Structure) -> Structure:
    assert isinstance(structure, dict)
    layers = [layer | {"size": min(layer["size"], MOST_UNITS)} for layer in structure["layers"][:1]]
    return structure | {"inputs": structure["inputs"][:MOST_INPUTS], "layers": layers}
