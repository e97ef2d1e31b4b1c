"""Hypervolume against pymoo and Optuna: `python -m studies.fronts.hypervolume FOLDER [tuning] [SYSTEM...]`.

Every system is judged by all the points that it has evaluated. Objectives are scaled so that the true front spans 0 to
1. The reference point is at 1.1, or further out where a rival's median run has hardly anything inside that.
Runs are kept in the folder, and are not made again. Set OMP_NUM_THREADS=1.
"""

import functools
import itertools
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import moocore
import numpy as np
from pymoo.problems import get_problem

from evoring import Float
from evoring.optimize.methods.surrogate import Array
from studies.fronts import ours

Case = tuple[str, int, int]  # a problem, its variables and its objectives

REPORTED = [
    *[(f"zdt{n}", 30, 2) for n in (1, 2, 3)],
    *[(f"zdt{n}", 10, 2) for n in (4, 6)],
    *[(f"dtlz{n}", {1: 7, 7: 22}.get(n, 12), 3) for n in range(1, 8)],
    *[(f"wfg{n}", 24, 3) for n in range(1, 10)],
]
TUNING = [
    ("zdt3", 8, 2),
    ("zdt4", 5, 2),
    ("dtlz1", 5, 2),
    ("dtlz2", 8, 4),
    ("dtlz3", 9, 3),
    ("wfg5", 16, 3),
    ("wfg7", 16, 3),
    *[(f"wfg{n}", 10, 2) for n in (1, 2, 4, 6, 9)],
]
BUDGETS = {"evoring": 1000, "pymoo": 1000, "optuna-nsga2": 1000, "optuna-tpe": 200}


@functools.cache
def problem_of(case: Case) -> Any:
    name, variables, objectives = case
    return get_problem(name, n_var=variables, **({} if name.startswith("zdt") else {"n_obj": objectives}))


def run(system: str, case: Case, seed: int) -> Array:
    problem, evaluations, found = problem_of(case), BUDGETS[system], list[Array]()
    bounds = list(zip(problem.xl.tolist(), problem.xu.tolist(), strict=True))

    def function(x: list[float]) -> Any:
        found.append(problem.evaluate(np.array(x)))
        return found[-1].tolist()

    if system == "evoring":
        ours.search(function, [Float(*each) for each in bounds], evaluations, seed, case[2])
    elif system == "pymoo":
        from pymoo.algorithms.moo.nsga2 import NSGA2
        from pymoo.optimize import minimize

        minimize(problem, NSGA2(), ("n_eval", evaluations), seed=seed, callback=lambda a: found.extend(a.off.get("F")))
    else:
        import optuna

        optuna.logging.set_verbosity(optuna.logging.ERROR)
        sampler = optuna.samplers.TPESampler if system == "optuna-tpe" else optuna.samplers.NSGAIISampler
        study = optuna.create_study(directions=["minimize"] * case[2], sampler=sampler(seed=seed))
        study.optimize(lambda t: function([t.suggest_float(f"x{i}", *b) for i, b in enumerate(bounds)]), evaluations)
    return np.array(found[:evaluations])


def kept_run(folder: Path, job: tuple[str, Case, int]) -> Array:
    system, (name, variables, objectives), seed = job
    if not (path := folder / f"{system}-{name}-{variables}-{seed}.npy").exists():
        np.save(path, run(*job))
    extents = {"zdt3": ([0, -0.773], [0.852, 1]), "zdt6": ([0.281, 0], [1, 0.921]), "dtlz1": (0, 0.5)}
    extents |= {
        "dtlz5": (0, [0.707, 0.707, 1]),
        "dtlz6": (0, [0.707, 0.707, 1]),
        "dtlz7": ([0, 0, 2.614], [0.859, 0.859, 6]),
    }
    low, high = map(np.array, extents.get(name, (0, 2 * np.arange(1, objectives + 1) if "wfg" in name else 1)))
    return np.asarray((np.load(path) - low) / (high - low))


def compared(runs: dict[str, list[Array]], budget: int) -> tuple[float, list[float], float]:
    """The reference, each median, and the share of the budget in which the first system matched the best other."""
    first, *rivals = (each for each in runs.values() if len(each[0]) >= budget)
    nearest = max(float(np.median([each[:budget].max(1).min() for each in rival])) for rival in rivals)
    reference = max(1.1, 1.5 * nearest)

    def median(some: list[Array], count: int) -> float:
        return float(np.median([moocore.hypervolume(each[:count] / reference, ref=1) for each in some]))

    medians = [median(each, budget) for each in (first, *rivals)]
    counts = range(budget // 50, len(first[0]) + 1, budget // 50)
    return reference, medians, next((n for n in counts if median(first, n) >= max(medians[1:])), np.inf) / budget


def main(folder: Path, *words: str) -> None:
    cases, seeds = (TUNING, range(100, 106)) if "tuning" in words else (REPORTED, range(10))
    systems = [each for each in BUDGETS if each in words] or list(BUDGETS)
    folder.mkdir(exist_ok=True)
    jobs = list(itertools.product(systems, cases, seeds))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        runs = dict(zip(jobs, pool.map(functools.partial(kept_run, folder), jobs), strict=True))
    for budget in sorted({200, BUDGETS["evoring"]}):
        names = " | ".join(each for each in systems if BUDGETS[each] >= budget)
        print(f"\n| {budget} evaluations | Reference | {names} | Share needed |")
        shares, wins = [], 0
        for case in cases:
            reference, medians, share = compared({s: [runs[s, case, seed] for seed in seeds] for s in systems}, budget)
            shares.append(share)
            wins += medians[0] == max(medians)
            print(f"| {case[0]} | {reference:.1f} |", *(f"{each:.3f} |" for each in medians), f"{share:.2f} |")
        print(f"No worse than every rival on {wins} of {len(cases)}; the median share is {np.median(shares):.2f}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
