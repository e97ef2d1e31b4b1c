"""`minimize` beside Optuna, where evaluations are few or long. Needs `pip install -e '.[dev,optuna]'`.

    python -m studies.training.against_optuna choices                  # 100 evaluations, against TPE
    python -m studies.training.against_optuna race 4 40                # a real network: workers and seconds
    python -m studies.training.against_optuna record curves.json
    python -m studies.training.against_optuna race 32 30 curves.json   # recorded learning curves, with slept time

In a race Optuna has TPE with the constant liar and its Hyperband pruner, and neither tool saves checkpoints. Each
search is a fresh process, timed from its launch. The function itself logs the result of each whole training.
"""

import functools
import itertools
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import evoring
from evoring import Choice, Float, Int
from evoring.evaluate.workers.child import ONE_THREAD
from evoring.evaluate.workers.worker_main import NICENESS
from studies.training.spaces import REPORTED, suggested

SEEDS = range(10, 15)  # earlier ones were seen before the operators had their present settings
EPOCHS = 30
SLOWER = 10  # slept time, against recorded processor time
DIVERGED = 10.0
ACTIVATIONS = Choice(["relu", "tanh", "logistic"])
SPACE = {
    "activation": ACTIVATIONS,
    "depth": Int(1, 3),
    "width": Int(16, 256, log=True),
    "batch": Int(16, 256, log=True),
    "rate": Float(1e-5, 1e-1, log=True),
    "alpha": Float(1e-6, 10, log=True),
}
GRID: dict[str, list[Any]] = {
    "depth": [1, 2],
    "width": [16, 32, 64, 128],
    "batch": [32, 96, 256],
    "rate": [1e-4, 3e-4, 1e-3, 3e-3, 1e-2, 3e-2, 1e-1],
    "alpha": [1e-4, 1e-2, 1e-1, 1.0],
}
GRID_SPACE = {"activation": ACTIVATIONS, **{name: Float(0, len(GRID[name]) - 1) for name in GRID}, "depth": Int(0, 1)}

Point = dict[str, Any]


@functools.cache
def _digits() -> Any:
    from sklearn import datasets, model_selection

    images, labels = datasets.load_digits(return_X_y=True)
    if "TUNING" in os.environ:  # another task, on which pruning was tuned
        images, labels = datasets.make_classification(
            700, 16, n_informative=8, n_classes=5, class_sep=1.5, random_state=0
        )
        images *= 6
    return model_selection.train_test_split(images / 16, labels, test_size=0.5, random_state=0)


def trained(point: Point) -> Iterator[float]:
    """The cross entropy on held-out images, after each epoch."""
    import numpy as np
    from sklearn import neural_network

    images, held_out, labels, truth = _digits()
    settings = {"alpha": point["alpha"], "batch_size": point["batch"], "learning_rate_init": point["rate"]}
    layers = [point["width"]] * point["depth"]
    model = neural_network.MLPClassifier(layers, point["activation"], random_state=0, **settings)
    for _ in range(EPOCHS):
        model.partial_fit(images, labels, classes=range(10))
        chances = model.predict_proba(held_out)[np.arange(len(truth)), truth]
        yield min(DIVERGED, float(-np.log(chances + 1e-12).mean()))


def _key(point: Point) -> str:
    return " ".join(str(point[name]) for name in GRID_SPACE)


def _recorded(point: Point) -> tuple[float, list[float]]:
    _digits()
    began, losses = time.process_time(), list(trained(point | {name: GRID[name][point[name]] for name in GRID}))
    return (time.process_time() - began) / EPOCHS, losses


def record(path: str) -> None:
    levels = itertools.product(ACTIVATIONS.options, *(range(len(values)) for values in GRID.values()))
    points = [dict(zip(GRID_SPACE, each, strict=True)) for each in levels]
    with ProcessPoolExecutor(4) as pool:
        Path(path).write_text(json.dumps(dict(zip(map(_key, points), pool.map(_recorded, points), strict=True))))


def interpolated(curves: dict[str, Any], point: Point) -> tuple[float, list[float]]:
    """The time of an epoch, and the losses. 32 workers would soon have tried the whole grid itself."""
    import numpy as np

    logs = np.zeros(1 + EPOCHS)
    for corner in itertools.product(*({math.floor(point[name]), math.ceil(point[name])} for name in GRID)):
        levels = dict(zip(GRID, corner, strict=True))
        epoch_s, losses = curves[_key(point | levels)]
        logs += math.prod(1 - abs(point[name] - levels[name]) for name in GRID) * np.log([epoch_s, *losses])
    epoch_s, *losses = np.exp(logs).tolist()
    return epoch_s, losses


def _replayed(curves: dict[str, Any], point: Point) -> Iterator[float]:
    epoch_s, losses = interpolated(curves, point)
    for loss in losses:
        time.sleep(SLOWER * epoch_s)
        yield loss


def _logged(losses: Iterator[float], report: Callable[[int, float], None], log: str) -> float:
    epoch, loss = 0, math.inf
    try:
        for epoch, loss in enumerate(losses, 1):
            report(epoch, loss)
    finally:
        with open(log, "a") as file:
            file.write(f"[{time.time()}, {epoch}, {loss}]\n")
    return loss


def with_evoring(train: Any, space: Point, workers: int, seconds: float, seed: int, log: str) -> None:
    def loss(point: Point) -> float:
        return _logged(train(point), evoring.trial().report, log)

    evoring.minimize(
        loss, space, duration_s=seconds, workers=workers, prune=True, seed=seed, dir=f"{log}.run", version="1"
    )


def with_optuna(train: Any, space: Point, workers: int, seconds: float, seed: int, log: str) -> None:
    """Real training needs processes, and so a storage on disk. Slept training has threads, which is quicker."""
    import optuna
    from optuna.storages import JournalStorage, journal

    def loss(trial: optuna.Trial) -> float:
        def report(epoch: int, value: float) -> None:
            trial.report(value, epoch)
            if epoch < EPOCHS and trial.should_prune():
                raise optuna.TrialPruned

        return _logged(train(suggested(trial, space)), report, log)

    def search(number: int, storage: Any, threads: int) -> None:
        sampler = optuna.samplers.TPESampler(seed=100 * seed + number, multivariate=True, constant_liar=True)
        pruner = optuna.pruners.HyperbandPruner(1, EPOCHS)
        study = optuna.create_study(
            storage=storage, sampler=sampler, pruner=pruner, study_name=str(seed), load_if_exists=True
        )
        study.optimize(loss, timeout=seconds, n_jobs=threads)

    if space is GRID_SPACE:
        return search(0, None, workers)
    for number in range(workers):
        if os.fork() == 0:
            os.nice(NICENESS)  # as evoring's evaluators do
            search(number, JournalStorage(journal.JournalFileBackend(f"{log}.journal")), 1)
            os._exit(0)
    for _ in range(workers):
        os.wait()
    return None


def _timed(tool: str, seed: int, workers: str, seconds: str, *curves: str) -> list[tuple[float, int, float]]:
    """When each training ended, after how many epochs, and with what loss."""
    with tempfile.TemporaryDirectory() as folder:
        log, began = Path(folder, "log"), time.time()
        command = [sys.executable, "-m", __spec__.name, "one", tool, workers, seconds, str(seed), str(log), *curves]
        subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
        entries = [(at - began, *rest) for at, *rest in map(json.loads, log.read_text().splitlines())]
    return [each for each in sorted(entries) if each[0] <= float(seconds)]


def race(*arguments: str) -> None:
    print("Best loss, trainings begun and epochs, of evoring and of Optuna. Then when evoring had Optuna's final loss,")
    print("as a share of the whole time, and when Optuna had it.")
    rows = []
    for seed in SEEDS:
        logs = [_timed(tool, seed, *arguments) for tool in ("evoring", "optuna")]
        whole = [[(at, loss) for at, epochs, loss in log if epochs == EPOCHS] for log in logs]
        bests = [min((loss for _, loss in each), default=math.inf) for each in whole]
        times = [next((at for at, loss in each if loss <= bests[1]), math.inf) / float(arguments[1]) for each in whole]
        rows.append([*bests, *map(len, logs), *(sum(epochs for _, epochs, _ in log) for log in logs), *times])
        print(seed, *(f"{each:.4g}" for each in rows[-1]), sep=" | ", flush=True)
    print("median", *(f"{statistics.median(each):.4g}" for each in zip(*rows, strict=True)), sep=" | ")


def _after_100(name: str, seed: int) -> tuple[float, float]:
    """evoring has 4 workers. TPE has one, which is its best case."""
    import optuna

    space, loss = REPORTED[name].space, functools.partial(REPORTED[name].loss, seed)
    optuna.logging.set_verbosity(optuna.logging.ERROR)
    study = optuna.create_study(sampler=optuna.samplers.TPESampler(seed=seed))
    study.optimize(lambda trial: loss(suggested(trial, space)), 100)
    with tempfile.TemporaryDirectory() as folder:
        ours = evoring.minimize(loss, space, evaluations=100, workers=4, seed=seed, dir=folder, progress=False)
    return ours.best.fitness, study.best_value


def choices() -> None:
    print("The median and the worst of the best losses, of evoring and of TPE; seeds won, tied and lost")
    for name in REPORTED:
        runs = [_after_100(name, seed) for seed in SEEDS]
        cells = [f"{statistics.median(each):.4g} ({max(each):.4g})" for each in zip(*runs, strict=True)]
        signs = [(ours > theirs) - (ours < theirs) for ours, theirs in runs]
        print(name, *cells, [signs.count(sign) for sign in (-1, 0, 1)], sep=" | ", flush=True)


if __name__ == "__main__":
    os.environ.update(ONE_THREAD)
    warnings.simplefilter("ignore")
    match sys.argv[1:]:
        case ["one", tool, workers, seconds, seed, log, *curves]:
            train = functools.partial(_replayed, json.loads(Path(curves[0]).read_text())) if curves else trained
            if not curves:
                _digits()
            run = with_evoring if tool == "evoring" else with_optuna
            run(train, GRID_SPACE if curves else SPACE, int(workers), float(seconds), int(seed), log)
        case ["race", *arguments]:
            race(*arguments)
        case ["record", path]:
            record(path)
        case ["choices"]:
            choices()
        case _:
            sys.exit(__doc__)
