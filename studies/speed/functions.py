"""How fast `minimize` is with quick functions. `python -m studies.speed.functions CASE...` prints a line for each.

free      evaluations a second of a free function of 10 floats, on 8 workers
batch     the same for a vectorised function of 100 floats, in batches of 1,000, on 4 workers
weights   how busy all cores are with 100,000 noisy weights and 50 ms of work, and the memory of the peer
first     seconds from the call to the first evaluation
targets   seconds to a target, on 8 workers, for some functions of 10 floats
"""

import math
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

import evoring
from evoring.host.resources import peak_memory

DURATION_S = 10
TEN = [evoring.Float(-5, 5)] * 10
CORES = sorted(os.sched_getaffinity(0))


def sphere(x: list[float]) -> float:
    return sum((each - 1) ** 2 for each in x)


def rosenbrock(x: list[float]) -> float:
    return sum(100 * (b - a * a) ** 2 + (1 - a) ** 2 for a, b in zip(x, x[1:], strict=False))  # noqa: RUF007


def rastrigin(x: list[float]) -> float:
    return sum((each - 1) ** 2 + 10 - 10 * math.cos(2 * math.pi * (each - 1)) for each in x)


def ridge(x: list[float]) -> float:
    return sum(abs(sum(x[: at + 1]) - 1) * 3**at for at in range(len(x)))


def search(function: object, space: object, workers: int, **options: object) -> tuple["evoring.SearchResult", float]:
    os.sched_setaffinity(0, CORES[:workers])
    with tempfile.TemporaryDirectory() as dir:
        began = time.monotonic()
        found = evoring.minimize(function, space, dir=dir, workers=workers, progress=False, **options)  # type: ignore[arg-type]
        return found, time.monotonic() - began


def rate(found: "evoring.SearchResult", seconds: float) -> str:
    return f"{found.evaluations / DURATION_S:.0f} a second, best {found.best.fitness:.2g}, {seconds:.1f} s in all"


def free() -> str:
    return rate(*search(sphere, TEN, 8, duration_s=DURATION_S))


def batch() -> str:
    """A release without batches gets one point at a time."""
    options = {"batch": 1000} if "batch" in evoring.minimize.__doc__ else {}  # type: ignore[operator]
    space = evoring.Array(100, -5, 5) if options else TEN * 10
    return rate(*search(lambda x: ((np.asarray(x) - 1) ** 2).sum(-1), space, 4, duration_s=DURATION_S, **options))


def weights() -> str:
    def loss(x: Any) -> float:
        began = time.thread_time()
        while time.thread_time() < began + 0.05:
            pass
        return float(((x - 1) ** 2).mean()) + random.random() / 1000

    def note_the_memory() -> None:
        peaks.append(peak_memory(int(subprocess.check_output(["pgrep", "-of", f"evoring peer .*{dir}"]))))

    peaks, cores = list[int](), len(CORES)
    os.sched_setaffinity(0, CORES)
    with tempfile.TemporaryDirectory() as dir:
        threading.Timer(2 * DURATION_S, note_the_memory).start()
        space, seconds = evoring.Array(100_000), 2 * DURATION_S
        rows = evoring.minimize(loss, space, dir=dir, noisy=True, progress=False, duration_s=seconds).history()
    rows = rows[rows.purpose == "search"]
    span_s = rows.time.max() - rows.time.min() + 0.05
    return f"{0.05 * len(rows) / cores / span_s:.1%} of {cores} cores in the search, peer {max(peaks) / 1e6:.0f} MB"


def first() -> str:
    with tempfile.TemporaryDirectory() as folder:

        def loss(x: list[float]) -> float:
            Path(folder, repr(time.monotonic())).touch()
            return sphere(x)

        began = time.monotonic()
        search(loss, TEN, 8, evaluations=8)
        return f"{min(map(float, os.listdir(folder))) - began:.2f} s"


def targets() -> str:
    cases = (sphere, 1e-8), (rosenbrock, 1e-3), (rastrigin, 0.5), (ridge, 1e-2)
    found = ((each, target, *search(each, TEN, 8, target_fitness=target, duration_s=12)) for each, target in cases)
    return ", ".join(
        f"{each.__name__} {seconds:.1f} s" + f" missed at {result.best.fitness:.2g}" * (result.best.fitness > target)
        for each, target, result, seconds in found
    )


if __name__ == "__main__":
    for name in sys.argv[1:]:
        print(f"{name}: {globals()[name]()}", flush=True)
