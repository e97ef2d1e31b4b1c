"""`evoring.minimize` beside Optuna's TPE and CMA-ES. Needs `pip install -e '.[optuna]'`.

    python -m studies.optimize.against_optuna run 0 1 2 3 4 > results.jsonl
    python -m studies.optimize.against_optuna report results.jsonl

Each search is a fresh process, timed from its launch, so imports and start-up count. The function itself sleeps and
logs each result. Optuna gets the quickest set-up that can use several cores: one sampler with its storage in memory,
asked for the next trial whenever a process of a forked pool is free. Unlike the ring, that saves nothing to disk.
"""

import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from functools import cache, partial
from pathlib import Path
from typing import Any

from studies.optimize.functions import REPORTED, TUNING

FUNCTIONS = REPORTED | TUNING
WORKERS = 16
COST_S = 0.05
EVALUATIONS = 2000
STAGGER_S = 8.0
RIVALS = ("tpe", "cma")

Log = list[tuple[float, float]]  # seconds since the launch, and the loss


@cache
def _instance(name: str, seed: int) -> Any:
    return FUNCTIONS[name].instance(seed)


def evaluate(name: str, seed: int, log: str, point: list[float]) -> float:
    time.sleep(COST_S)
    loss: float = _instance(name, seed)(point)
    with open(log, "a") as file:
        file.write(f"[{time.time()}, {loss}]\n")
    return loss


def with_evoring(name: str, seed: int, log: str) -> None:
    import evoring

    function = FUNCTIONS[name]
    space = [evoring.Float(function.low, function.high)] * function.dimensions
    loss = partial(evaluate, name, seed, log)
    evoring.minimize(loss, space, evaluations=EVALUATIONS, workers=WORKERS, dir=f"{log}.run", progress=False)


def with_optuna(sampler_name: str, name: str, seed: int, log: str) -> None:
    import optuna

    optuna.logging.set_verbosity(optuna.logging.ERROR)
    function = FUNCTIONS[name]
    space = {
        f"x{at:02}": optuna.distributions.FloatDistribution(function.low, function.high)
        for at in range(function.dimensions)
    }
    if sampler_name == "tpe":
        sampler = optuna.samplers.TPESampler(seed=seed, multivariate=True, constant_liar=True)
    else:
        sampler = optuna.samplers.CmaEsSampler(seed=seed, popsize=WORKERS)
    study, asked = optuna.create_study(sampler=sampler), 0
    running: dict[Future[float], Any] = {}
    with ProcessPoolExecutor(WORKERS) as pool:
        while running or asked < EVALUATIONS:
            # CMA-ES ignores the trials that come after a generation is full, so it asks for one generation at a time.
            free = 0 if sampler_name == "cma" and running else WORKERS - len(running)
            for _ in range(min(free, EVALUATIONS - asked)):
                trial, asked = study.ask(space), asked + 1
                running[pool.submit(evaluate, name, seed, log, [trial.params[key] for key in space])] = trial
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                study.tell(running.pop(future), future.result())


def _timed(tool: str, name: str, seed: int) -> tuple[Log, float]:
    with tempfile.TemporaryDirectory() as folder:
        log, began = Path(folder, "log"), time.time()
        command = [sys.executable, "-m", "studies.optimize.against_optuna", "one", tool, name, str(seed), str(log)]
        subprocess.run(command, check=True, stderr=subprocess.DEVNULL, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"})
        wall_s = time.time() - began
        entries = sorted(map(json.loads, log.read_text().splitlines()))[:EVALUATIONS]
    return [(at - began, loss) for at, loss in entries], wall_s


def compare(name: str, seed: int) -> dict[str, Any]:
    """For each tool its best and wall time; for a rival, also when it found that and when evoring matched it."""
    ours, wall_s = _timed("evoring", name, seed)
    row: dict[str, Any] = {"function": name, "seed": seed, "evoring": _brief(min(loss for _, loss in ours), wall_s)}
    for rival in RIVALS:
        theirs, wall_s = _timed(rival, name, seed)
        found_s, best = min(theirs, key=lambda entry: entry[1])
        row[rival] = _brief(best, wall_s, found_s, next((at for at, loss in ours if loss <= best), math.inf))
    return row


def run(seed: int) -> None:
    """The searches mostly sleep, so the functions overlap; they are staggered so that their start-ups do not."""
    with ThreadPoolExecutor(len(REPORTED)) as threads:
        rows = []
        for name in REPORTED:
            rows.append(threads.submit(compare, name, seed))
            time.sleep(STAGGER_S)
        for row in rows:
            print(json.dumps(row.result()), flush=True)


def _brief(*numbers: float) -> list[float]:
    return [float(f"{number:.3g}") for number in numbers]


def report(rows: list[dict[str, Any]]) -> None:
    """Each cell is the median, and in brackets the worst run."""

    def cell(values: list[float], style: str) -> str:
        return f"{statistics.median(values):{style}} ({max(values):{style}})".replace("inf", "never")

    print("Best loss and wall seconds of evoring, TPE and CMA-ES. Then evoring's time to match TPE and CMA-ES:")
    print("over their wall time, and over the time at which they found their best.")
    for name in dict.fromkeys(row["function"] for row in rows):
        runs = [row for row in rows if row["function"] == name]
        cells = [cell([run[tool][0] for run in runs], ".2g") for tool in ("evoring", *RIVALS)]
        cells += [cell([run[tool][1] for run in runs], ".1f") for tool in ("evoring", *RIVALS)]
        cells += [cell([run[rival][3] / run[rival][at] for run in runs], ".2f") for at in (1, 2) for rival in RIVALS]
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["one", "evoring", name, seed, log]:
            with_evoring(name, int(seed), log)
        case ["one", sampler, name, seed, log]:
            with_optuna(sampler, name, int(seed), log)
        case ["run", *seeds]:
            for seed in seeds:
                run(int(seed))
        case ["report", path]:
            report(list(map(json.loads, Path(path).read_text().splitlines())))
        case _:
            sys.exit(__doc__)
