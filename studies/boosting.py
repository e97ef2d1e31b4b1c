"""Gradient boosting on lagged features, tuned on the validation flights: the rival that the search has to beat.

    pip install '.[pitch,boosting]'
    python -m studies.boosting LOGS --horizon 10

It has the flights, the split and the scored rows of the pitch problem. A random search, and then changes of one
setting at a time, choose its features, its loss and its trees; each fit stops early on the validation flights. The
test flights are read only with `--test`, by the chosen settings.
"""

import argparse
import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

import lightgbm
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from evoring.pitch import PitchProblem
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import WARM_UP, Dataset, Split

Settings = dict[str, Any]

CHOICES: dict[str, tuple[Any, ...]] = {
    "lags": ((1, 2), (1, 2, 3, 4), (1, 2, 4, 8), (1, 2, 3, 5, 10, 20), (1, 2, 4, 8, 16, 32, 60)),
    "channels": (6, 9, 13, 20, 128),  # the most useful, by the gain of a first fit on the training flights
    "windows": ((), (8, 32), (4, 16, 60)),  # over which each channel's mean and spread are features too
    "alpha": (0.5, 1.5, 4.0, 100.0),  # where the Huber loss turns linear, in spreads of the change
    "num_leaves": (7, 15, 31, 63, 127),
    "min_data_in_leaf": (5, 10, 20, 50, 100, 300),
    "feature_fraction": (0.1, 0.2, 0.4, 0.7),
    "bagging_fraction": (0.5, 0.8, 1.0),
    "lambda_l2": (0, 10, 100),
    "extra_trees": (False, True),
}
FIRST = {name: choices[len(choices) // 2] for name, choices in CHOICES.items()} | {"channels": 128}
TUNING_RATE, FINAL_RATE = 0.05, 0.015


def table(data: Dataset, split: Split, columns: list[int], settings: Settings) -> tuple[Floats, Floats]:
    """The features, channel by channel, and the scaled change, of each row that the pitch problem scores."""
    features, changes, horizon = [], [], data.task.horizon
    for first, end in data.layout.stretches[split]:
        rows, target = data.rows[first:end, columns], data.rows[first:end, data.channels.index(data.task.target)]
        past = sliding_window_view(np.pad(rows, ((60, 0), (0, 0)), "edge"), 61, axis=0)[WARM_UP:-horizon, :, ::-1]
        now, lags = past[..., 0], settings["lags"]
        parts = [now, *(now - past[..., lag] for lag in lags)]
        parts += [past[..., lag] - past[..., lag + 1] for lag in lags[:2]]
        for window in settings["windows"]:
            parts += [now - past[..., :window].mean(axis=2), past[..., :window].std(axis=2)]
        features.append(np.stack(parts, axis=2).reshape(len(now), -1))
        changes.append((target[horizon:] - target[:-horizon])[WARM_UP:] / data.task.change_spread)
    return np.concatenate(features), np.concatenate(changes)


class Booster:
    def __init__(self, data: Dataset, ranking: list[int], settings: Settings, rate: float, seed: int = 0) -> None:
        self._data, self._columns, self._settings = data, ranking[: settings["channels"]], settings
        trees = {name: value for name, value in settings.items() if name not in ("lags", "channels", "windows")}
        fixed = {"objective": "huber", "metric": "l2", "bagging_freq": 1, "max_bin": 127, "num_threads": 1}
        training, validation = (lightgbm.Dataset(*self._table(split)) for split in ("training", "validation"))
        self._model = lightgbm.train(
            trees | fixed | {"learning_rate": rate, "seed": seed, "verbosity": -1},
            training,
            round(60 / rate),
            [validation],
            callbacks=[lightgbm.early_stopping(round(3 / rate), verbose=False)],
        )

    def error(self, split: Split) -> float:
        features, change = self._table(split)
        predicted = np.asarray(self._model.predict(features, num_threads=1))
        return float(np.mean((predicted - change) ** 2) * self._data.task.change_spread**2)

    def ranking(self) -> list[int]:
        gains = self._model.feature_importance("gain").reshape(len(self._columns), -1).sum(axis=1)
        return [self._columns[place] for place in np.argsort(-gains)]

    def _table(self, split: Split) -> tuple[Floats, Floats]:
        return table(self._data, split, self._columns, self._settings)


def tune(data: Dataset, ranking: list[int], trials: int, pool: ThreadPoolExecutor) -> Settings:
    rng = Random(0)
    tried: list[tuple[float, Settings]] = []

    def attempt(number: int) -> None:
        settings = {name: rng.choice(choices) for name, choices in CHOICES.items()}
        if number >= trials // 2 and tried:
            changed = rng.sample(list(CHOICES), 2)
            settings = min(tried, key=lambda each: each[0])[1] | {name: settings[name] for name in changed}
        tried.append((Booster(data, ranking, settings, TUNING_RATE).error("validation"), settings))
        print(f"{tried[-1][0]:.5f} {json.dumps(settings)}", flush=True)

    list(pool.map(attempt, range(trials)))
    return min(tried, key=lambda each: each[0])[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs")
    parser.add_argument("--horizon", type=int, default=1)
    parser.add_argument("--options", type=json.loads, default={}, help="more of the problem's, as JSON")
    parser.add_argument("--trials", type=int, default=80)
    parser.add_argument("--settings", type=json.loads, help="those that an earlier call chose, in place of tuning")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--test", action="store_true")
    given = parser.parse_args()
    data = PitchProblem(data=given.logs, horizon=given.horizon, **given.options).data
    ranking = Booster(data, list(range(len(data.channels))), FIRST, TUNING_RATE).ranking()
    with ThreadPoolExecutor(given.jobs) as pool:
        settings = given.settings or tune(data, ranking, given.trials, pool)
        fits = list(pool.map(lambda seed: Booster(data, ranking, settings, FINAL_RATE, seed), range(given.seeds)))
    print(f"channels {[data.channels[column] for column in ranking]}\nchosen {json.dumps(settings)}")
    splits: list[Split] = ["validation", "test"] if given.test else ["validation"]
    for split in splits:
        errors = [fit.error(split) for fit in fits]
        print(f"{split} error: median {statistics.median(errors):.5f} ({min(errors):.5f} to {max(errors):.5f})")


if __name__ == "__main__":
    main()
