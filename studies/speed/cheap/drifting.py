"""A problem that logs its own evaluations. It imports only `evoring.Result`, so any release can run it.

Fitness is a drift plus an exponential draw. The drift follows the number of children that the whole ring has bred, so
the share of results that enter an island does not depend on the rate. Some children come from a small pool that is
replaced now and then, so peers breed each other's repeats.
"""

import math
import mmap
import os
import time
import zlib
from collections.abc import Sequence
from random import Random
from typing import Any

from evoring import Result

FROM_THE_POOL = 0.3
POOL, POOL_LASTS = 10_000, 150  # structures; children
COUNT, WORK_NS, KEYS = range(3)  # the words of a log. The key of each evaluation follows
LOG_BYTES = 256 << 20  # sparse


def _words(path: str, size: int) -> memoryview:
    with open(path, "a+b") as file:
        file.truncate(size)
        return memoryview(mmap.mmap(file.fileno(), size)).cast("q")


class Drifting:
    def __init__(
        self, folder: str, cost_s: float, spread: float, slept: bool, floats: int, metrics: int, drift: float
    ) -> None:
        self._cost_s, self._spread, self._slept, self._drift = cost_s, spread, slept, drift
        self._floats = [math.sqrt(2 + 4 * at) for at in range(floats)]
        self._metrics = {f"metric {at}": at / 7 for at in range(metrics)}
        self._bred = _words(f"{folder}/bred", 8)
        self._log = _words(f"{folder}/log-{os.getpid()}", LOG_BYTES)

    def random(self, rng: Random) -> Any:
        return {"age": 0, "name": rng.getrandbits(40), "x": self._floats}

    def breed(self, parents: Sequence[Any], rng: Random) -> Any:
        age = self._bred[0] = self._bred[0] + 1
        if rng.random() < FROM_THE_POOL:
            return {"age": age - age % POOL_LASTS, "name": int(POOL ** rng.random()), "x": self._floats}
        return {"age": age, "name": rng.getrandbits(40), "x": self._floats}

    def evaluate(self, structure: Any, parents: Sequence[Any]) -> Result:
        log, key = self._log, hash((structure["age"], structure["name"]))
        draw = (zlib.crc32(key.to_bytes(8, signed=True)) + 0.5) / 2**32
        if self._cost_s and parents:  # so that the islands are soon full
            log[WORK_NS] += self._work(key)
        log[KEYS + log[COUNT]] = key
        log[COUNT] += 1
        return Result(structure["age"] * self._drift - math.log(draw), bytes(100), self._metrics)

    def _work(self, key: int) -> int:
        """Gives the time that counts as useful. That of a sleep is what was asked for."""
        began = time.thread_time_ns()
        factor = Random(key).lognormvariate(-(self._spread**2) / 2, self._spread) if self._spread else 1.0
        cost_ns = int(1e9 * self._cost_s * factor)
        if self._slept:
            time.sleep(cost_ns / 1e9)
            return cost_ns
        while (spent_ns := time.thread_time_ns() - began) < cost_ns:
            sum(range(500))
        return spent_ns
