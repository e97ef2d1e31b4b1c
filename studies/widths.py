"""What a search finds at equal evaluations, by the number of its peer's evaluators and the time that each takes.

Run `python -m studies.widths --help`. It is the real peer code in the simulator, so it shows what stale parents cost.
"""

import itertools
import os
import statistics
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor

import cyclopts
import numpy as np

from evoring.model.candidate import Problem
from evoring.model.search import IslandSettings
from studies.hills import Hills
from studies.policy.problems import PROBLEMS
from studies.policy.simulated import OneAtATime
from studies.rings import Setting, run_ring

ARCHIVE_SIZE = 20
ISLANDS = {"default": IslandSettings(), "one": IslandSettings(count=1), "full": IslandSettings(founders=200)}


def loss(name: str, evaluators: int, cost_s: float, islands: str, evaluations: int, seed: int) -> float:
    problem: Problem = Hills(seed) if name == "hills" else OneAtATime(PROBLEMS[name](np.random.default_rng(seed)))
    setting = Setting(1, evaluations, ISLANDS[islands], ARCHIVE_SIZE, cost_s, evaluators)
    return (name == "hills") - max(each.fitness for each in run_ring(problem, setting, seed)[0])


def main(
    *,
    problems: Sequence[str] = ("hills", "ellipsoid", "rastrigin", "traps"),
    evaluators: Sequence[int] = (1, 8, 64),
    cost_s: Sequence[float] = (0.001, 0.8),
    islands: Sequence[str] = ("default",),
    evaluations: int = 6000,
    seeds: int = 10,
) -> None:
    """Prints the mean loss, its standard error, and the median. Lower is better."""
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for case in itertools.product(problems, evaluators, cost_s, islands):
            found = [run.result() for run in [pool.submit(loss, *case, evaluations, seed) for seed in range(seeds)]]
            mean, error = statistics.fmean(found), statistics.stdev(found) / seeds**0.5
            print(*case, f"{mean:.4g} ± {error:.2g}, median {statistics.median(found):.4g}", flush=True)


if __name__ == "__main__":
    cyclopts.run(main)
