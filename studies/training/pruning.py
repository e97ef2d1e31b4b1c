"""Pruning on recorded curves in virtual time, without a ring: `python -m studies.training.pruning curves.json`.

Record them with TUNING=1 set. Prints the mean best loss after a half and the whole of the time.
"""

import heapq
import itertools
import json
import math
import statistics
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from typing import Any
from unittest import mock

import evoring
from evoring.evaluate import trial
from evoring.evaluate.trials.rungs import Rungs
from evoring.model.search import ProblemSettings
from studies.training.against_optuna import EPOCHS, GRID_SPACE, interpolated
from studies.training.spaces import suggested

WORKERS = 8
BUDGET_EPOCHS = 2000
SEEDS = 21

Begin = Callable[[], tuple[Any, Callable[[int, float], bool]]]  # gives a point, and what says whether it goes on


def simulate(curves: dict[str, Any], begin: Begin) -> tuple[float, float]:
    whole_s = BUDGET_EPOCHS * statistics.median(epoch_s for epoch_s, _ in curves.values()) / WORKERS
    running: list[tuple[float, int, int, Any]] = []
    now, numbers, results = 0.0, itertools.count(), [(0.0, math.inf)]
    while now < whole_s:
        while len(running) < WORKERS:
            point, goes_on = begin()
            epoch_s, losses = interpolated(curves, point)
            heapq.heappush(running, (now + epoch_s, next(numbers), 1, (epoch_s, losses, goes_on)))
        now, number, epoch, (epoch_s, losses, goes_on) = heapq.heappop(running)
        if goes_on(epoch, losses[epoch - 1]):
            heapq.heappush(running, (now + epoch_s, number, epoch + 1, (epoch_s, losses, goes_on)))
        results += [(now, losses[-1])] * (epoch == EPOCHS)
    return min(loss for at, loss in results if at < whole_s / 2), min(loss for _, loss in results)


def with_evoring(path: str, seed: int) -> tuple[float, float]:
    problem, rng = evoring.FunctionProblem(abs, GRID_SPACE), Random(seed)

    def begin() -> Any:
        structure, id = json.dumps(point := problem.random(rng)).encode(), rng.randbytes(16).hex()

        def goes_on(epoch: int, loss: float) -> bool:
            if epoch == EPOCHS:
                rungs.note_end(id, structure, epoch, -loss)
                return False
            return rungs.rung_of(epoch) == rungs.rung_of(epoch - 1) or rungs.passes(id, structure, epoch, -loss)

        return point, goes_on

    with tempfile.TemporaryDirectory() as folder:
        rungs = Rungs(Path(folder), ProblemSettings().prune_after)
        with mock.patch.object(trial, "rungs", lambda: rungs):
            return simulate(json.loads(Path(path).read_text()), begin)


def with_optuna(path: str, seed: int) -> tuple[float, float]:
    import optuna

    optuna.logging.set_verbosity(optuna.logging.ERROR)
    sampler = optuna.samplers.TPESampler(seed=seed, multivariate=True, constant_liar=True)
    study = optuna.create_study(sampler=sampler, pruner=optuna.pruners.HyperbandPruner(1, EPOCHS), study_name=str(seed))

    def begin() -> Any:
        asked = study.ask()

        def goes_on(epoch: int, loss: float) -> bool:
            asked.report(loss, epoch)
            if epoch == EPOCHS:
                study.tell(asked, loss)
            elif asked.should_prune():
                study.tell(asked, state=optuna.trial.TrialState.PRUNED)
            else:
                return True
            return False

        return suggested(asked, GRID_SPACE), goes_on

    return simulate(json.loads(Path(path).read_text()), begin)


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        for tool in (with_evoring, with_optuna):
            runs = pool.map(tool, [sys.argv[1]] * SEEDS, range(SEEDS))
            print(tool.__name__, *(f"{statistics.mean(each):.4f}" for each in zip(*runs, strict=True)))
