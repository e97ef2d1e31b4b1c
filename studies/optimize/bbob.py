"""The operators on the 24 BBOB functions, without a ring: `python -m studies.optimize.bbob --help`.

Prints the share of COCO's 51 targets, errors from 1e2 to 1e-8, that was reached. Tuning used instances 101 to 103.
"""

import itertools
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from typing import Any, Literal

import cyclopts
import numpy as np
from threadpoolctl import threadpool_limits

from evoring import Float, FunctionProblem
from evoring.model.search import ProblemSettings
from studies.optimize.operators import search

Optimiser = Literal["evoring", "without-cma", "ipop-cma"]
TARGETS = np.logspace(2, -8, 51)


class _Ended(Exception):
    """The budget is spent, or the last target reached."""


def _optimise(name: Optimiser, error: Callable[[Sequence[float]], float], axes: int, seed: int, workers: int) -> None:
    if name == "ipop-cma":
        import cma

        rng, options = np.random.default_rng(seed), {"bounds": [-5, 5], "seed": seed, "verbose": -9, "verb_log": 0}
        cma.fmin2(error, lambda: rng.uniform(-4, 4, axes), 2, options, restarts=20)
        return
    problem = FunctionProblem(error, [Float(-5, 5)] * axes)
    problem.use_settings(ProblemSettings(direction="minimize", method="auto" if name == "evoring" else "islands"))
    search(problem, 10**9, seed, under_way=workers)


def _shares(name: Optimiser, function: int, instance: int, axes: int, budget: int, workers: int) -> list[float]:
    """After a tenth of the budget, and after all of it."""
    import ioh

    problem: Any = ioh.get_problem(function, instance, axes)
    errors: list[float] = []

    def error(point: Sequence[float]) -> float:
        errors.append(problem([*point]) - problem.optimum.y)
        if len(errors) == budget or errors[-1] <= TARGETS[-1]:
            raise _Ended
        return errors[-1]

    with threadpool_limits(1), suppress(_Ended):
        _optimise(name, error, axes, instance, workers)
    return [100 * float(np.mean(min(errors[:count]) <= TARGETS)) for count in (budget // 10, budget)]


def main(
    optimiser: Optimiser = "evoring", *, axes: int = 10, budget: int = 10_000, workers: int = 1, instances: int = 3
) -> None:
    jobs = itertools.product([optimiser], range(1, 25), range(1, instances + 1), [axes], [budget], [workers])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        shares = np.reshape(list(pool.map(_shares, *zip(*jobs, strict=True))), (24, instances, 2))
    for count, each in zip((budget // 10, budget), shares.T, strict=True):
        print(f"{count:,} evaluations: {each.mean():.1f}%; by instance", *each.mean(1).round(1))
        print("  by function", *each.mean(0).round().astype(int))


if __name__ == "__main__":
    cyclopts.run(main)
