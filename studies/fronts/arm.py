"""The planar arm against pyribs' MAP-Elites: `python -m studies.fronts.arm JOINTS SIDE EVALUATIONS [SEEDS]`.

The niche is where the arm ends, and the loss is the standard deviation of its angles. A cell adds `1 - loss / pi` to
the QD score. Prints the medians of the cells that are filled and of that score, at several budgets.
"""

import itertools
import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np

from evoring import Float, Result
from studies.fronts import ours

SYSTEMS = "evoring", "Gaussian 0.1", "Gaussian 0.5", "iso+line"
BATCH = 36


def arm(angles: Any, side: int) -> Result:
    end = np.exp(1j * np.cumsum(angles)).mean()
    return Result(np.std(angles), niche=[min(side - 1, int((each + 1) / 2 * side)) for each in (end.real, end.imag)])


def pyribs(system: str, joints: int, side: int, evaluations: int, seed: int) -> list[Result]:
    from ribs.archives import GridArchive
    from ribs.emitters import GaussianEmitter, IsoLineEmitter
    from ribs.schedulers import Scheduler

    archive = GridArchive(solution_dim=joints, dims=(side, side), ranges=[(0, side)] * 2, seed=seed)
    founders = np.random.default_rng(seed).uniform(-math.pi, math.pi, (BATCH, joints))
    options = {
        "initial_solutions": founders,
        "bounds": [(-math.pi, math.pi)] * joints,
        "batch_size": BATCH,
        "seed": seed,
    }
    if system == "iso+line":
        emitter = IsoLineEmitter(archive, **options)
    else:
        emitter = GaussianEmitter(archive, sigma=float(system.split()[1]), **options)
    scheduler, found = Scheduler(archive, [emitter]), list[Result]()
    while len(found) < evaluations:
        found += (batch := [arm(each, side) for each in scheduler.ask()])
        scheduler.tell([-each.fitness for each in batch], np.array([each.niche for each in batch]) + 0.5)
    return found


def scores(system: str, joints: int, side: int, budgets: list[int], seed: int) -> list[tuple[int, float]]:
    found: Any
    if system == "evoring":
        space = [Float(-math.pi, math.pi)] * joints
        found = ours.search(lambda angles: arm(angles, side), space, budgets[-1], seed, niches=(side, side))
    else:
        found = pyribs(system, joints, side, budgets[-1], seed)
    pairs = [(tuple(each.niche), 1 - each.fitness / math.pi) for each in found]
    grids = (dict(sorted(pairs[:budget])) for budget in budgets)
    return [(len(cells), sum(cells.values())) for cells in grids]


def main(joints: int, side: int, evaluations: int, seeds: int = 10) -> None:
    budgets = [200, 2000, evaluations]
    print("| Cells, QD score |", *(f"{each:,} |" for each in budgets))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for system in SYSTEMS:
            runs = pool.map(scores, *map(itertools.repeat, (system, joints, side, budgets)), range(seeds))
            print(f"| {system} |", *(f"{cells:.0f}, {score:.1f} |" for cells, score in np.median(list(runs), axis=0)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
