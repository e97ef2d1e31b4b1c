"""Problems with choices, each a space and a loss. The operators were tuned on TUNING, and never on REPORTED."""

import functools
import itertools
import math
import warnings
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from evoring import Choice, Float, Int


class Problem(NamedTuple):
    space: dict[str, Any]
    loss: Callable[[int, dict[str, Any]], float]  # of an instance's number and a point


def _mixed(numbers: int, choices: int, options: int) -> dict[str, Any]:
    floats = {f"x{at}": Float(0, 1) for at in range(numbers)}
    return floats | {f"c{at}": Choice([str(each) for each in range(options)]) for at in range(choices)}


def _parts(point: dict[str, Any]) -> tuple[Any, list[int]]:
    return np.array([v for k, v in point.items() if k[0] == "x"]), [int(v) for k, v in point.items() if k[0] == "c"]


def _bowl(seed: int, point: dict[str, Any]) -> float:
    """Each option has a cost, and moves the best numbers a little."""
    (x, chosen), rng = _parts(point), np.random.default_rng(seed)
    centre, cost = rng.uniform(0.2, 0.8, len(x)), 0.0
    for option in chosen:
        centre += rng.normal(0, 0.07, (10, len(x)))[option]
        cost += 0.1 * rng.permutation(10)[option] / 3
    return float(cost + np.geomspace(5, 0.2, len(x)) @ (x - centre) ** 2)


def _cliffs(seed: int, point: dict[str, Any]) -> float:
    """Like a training: rough, with a plateau on one side and divergence on the other."""
    x, _ = _parts(point)
    rough = 0.01 * math.sin(1e4 * float(x.sum()))
    return 100.0 if x[0] + 0.3 * x[1] > 1.05 else math.tanh(_bowl(seed, point)) + rough


def _ripples(seed: int, point: dict[str, Any]) -> float:
    x, _ = _parts(point)
    return _bowl(seed, point) + 0.1 * float(np.sum(1 - np.cos(25 * x + seed)))


def _ackley(seed: int, point: dict[str, Any]) -> float:
    """Half of its variables are choices among shuffled values."""
    (x, chosen), rng = _parts(point), np.random.default_rng(seed)
    z = np.append(8 * (x - rng.uniform(0.2, 0.8, len(x))), [rng.permutation(5)[each] - 2.0 for each in chosen])
    return float(20 + math.e - 20 * np.exp(-0.2 * np.sqrt(np.mean(z**2))) - np.exp(np.mean(np.cos(2 * np.pi * z))))


def _pairs(seed: int, point: dict[str, Any]) -> float:
    """Only choices, of which neighbours interact."""
    (_, chosen), rng = _parts(point), np.random.default_rng(seed)
    return float(sum(rng.random((4, 4))[one, other] for one, other in itertools.pairwise(chosen)))


@functools.cache
def _data(name: str) -> Any:
    from sklearn import datasets, preprocessing

    features, targets = getattr(datasets, f"load_{name}")(return_X_y=True)
    return preprocessing.scale(features), targets


def _validated(model: Any, name: str, seed: int, scoring: str) -> float:
    from sklearn import model_selection

    features, targets = _data(name)
    split = model_selection.ShuffleSplit(1, test_size=0.6, random_state=seed)
    with warnings.catch_warnings(action="ignore"):
        return -float(model_selection.cross_val_score(model, features, targets, cv=split, scoring=scoring).mean())


def _svm(seed: int, point: dict[str, Any]) -> float:
    from sklearn import svm

    return 1 + _validated(svm.SVC(C=point["C"], max_iter=2000, **point["kernel"]), "digits", seed, "accuracy")


def _boosting(seed: int, point: dict[str, Any]) -> float:
    from sklearn import ensemble

    model = ensemble.GradientBoostingRegressor(n_estimators=40, random_state=0, **point)
    return _validated(model, "diabetes", seed, "neg_root_mean_squared_error")


def _linear(seed: int, point: dict[str, Any]) -> float:
    from sklearn import linear_model

    return 1 + _validated(linear_model.SGDClassifier(max_iter=8, random_state=0, **point), "digits", seed, "accuracy")


def _svr(seed: int, point: dict[str, Any]) -> float:
    from sklearn import svm

    return _validated(svm.SVR(max_iter=2000, **point), "diabetes", seed, "neg_mean_absolute_error")


def _tree(seed: int, point: dict[str, Any]) -> float:
    from sklearn import tree

    return _validated(tree.DecisionTreeClassifier(random_state=0, **point), "breast_cancer", seed, "neg_brier_score")


def _sgd_regression(seed: int, point: dict[str, Any]) -> float:
    from sklearn import linear_model

    model = linear_model.SGDRegressor(max_iter=10, random_state=0, **point)
    return _validated(model, "diabetes", seed, "neg_mean_absolute_error")


_GAMMA = Float(1e-5, 10, log=True)
_KERNELS = [
    {"kernel": "rbf", "gamma": _GAMMA},
    {"kernel": "poly", "gamma": _GAMMA, "degree": Int(2, 5), "coef0": Float(0, 3)},
    {"kernel": "sigmoid", "gamma": _GAMMA, "coef0": Float(-3, 3)},
]
_BOOSTING = {
    "loss": Choice(["squared_error", "absolute_error", "huber"]),
    "max_features": Choice(["sqrt", 0.6, None]),
    "learning_rate": Float(1e-3, 1, log=True),
    "subsample": Float(0.2, 1),
    "max_depth": Int(1, 6),
    "min_samples_leaf": Int(1, 60, log=True),
}
_LINEAR = {
    "loss": Choice(["hinge", "log_loss", "modified_huber", "squared_hinge", "perceptron"]),
    "penalty": Choice(["l2", "l1", "elasticnet"]),
    "learning_rate": Choice(["constant", "optimal", "invscaling"]),
    "average": Choice([False, True]),
    "alpha": Float(1e-7, 1, log=True),
    "eta0": Float(1e-5, 1, log=True),
}
_SVR = {
    "kernel": Choice(["rbf", "poly", "sigmoid"]),
    "C": Float(1e-2, 1e4, log=True),
    "gamma": _GAMMA,
    "coef0": Float(-2, 2),
    "epsilon": Float(0.1, 100, log=True),
}
_TREE = {
    "criterion": Choice(["gini", "entropy"]),
    "splitter": Choice(["best", "random"]),
    "max_features": Float(0.05, 1),
    "max_depth": Int(1, 10),
    "min_samples_leaf": Int(1, 60, log=True),
    "ccp_alpha": Float(1e-5, 0.3, log=True),
}
TUNING = {
    "SVR": Problem(_SVR, _svr),
    "tree": Problem(_TREE, _tree),
    "SGD regression": Problem(_LINEAR | {"loss": Choice(["squared_error", "huber"])}, _sgd_regression),
    "bowl": Problem(_mixed(4, 3, 5), _bowl),
    "wide bowl": Problem(_mixed(10, 4, 4), _bowl),
    "many options": Problem(_mixed(2, 5, 8), _bowl),
    "cliffs": Problem(_mixed(5, 2, 4), _cliffs),
    "ripples": Problem(_mixed(4, 2, 4), _ripples),
}
REPORTED = {
    "SVM on digits": Problem({"C": Float(1e-3, 1e3, log=True), "kernel": Choice(_KERNELS)}, _svm),
    "boosting on diabetes": Problem(_BOOSTING, _boosting),
    "SGD on digits": Problem(_LINEAR, _linear),
    "mixed Ackley": Problem(_mixed(4, 4, 5), _ackley),
    "ten linked choices": Problem(_mixed(0, 10, 4), _pairs),
}


def suggested(trial: Any, space: Any, name: str = "") -> Any:
    """A value of the space from an Optuna trial."""
    match space:
        case Float():
            return trial.suggest_float(name, space.low, space.high, log=space.log)
        case Int():
            return trial.suggest_int(name, space.low, space.high, log=space.log)
        case Choice():
            options = list(space.options)
            at = trial.suggest_categorical(name, range(len(options)))
            return suggested(trial, options[at], f"{name}.{at}")
        case dict():
            return {key: suggested(trial, part, f"{name}.{key}") for key, part in space.items()}
    return space
