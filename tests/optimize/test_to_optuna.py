import sys
from collections import Counter
from random import Random

import matplotlib
import msgspec
import optuna
import pytest
from optuna.distributions import FloatDistribution, IntDistribution
from optuna.visualization import matplotlib as plots

import evoring
from evoring import Choice, Float, Int, List
from evoring.model.errors import EvoringError
from evoring.model.rows import Evaluation
from evoring.model.search import ProblemSettings
from evoring.optimize.spaces.encoding import Encoding
from evoring.optimize.to_optuna import study_of

matplotlib.use("agg")
pytestmark = pytest.mark.filterwarnings("ignore::optuna.exceptions.ExperimentalWarning")
SPACE = {
    "rate": Float(1e-4, 1, log=True),
    "layers": List(Int(1, 10, step=4), 0, 2),
    "model": Choice([{"kind": "tree", "size": Int(1, 9)}, {"kind": "net", "size": Float(0.1, 9, log=True)}, None]),
    "alike": Choice([1, True, (1, 2)]),
    "third": Float(0, 1, step=1 / 3),
    "fixed": "constant",
}


def row(at, structure, **fields):
    return Evaluation(0, at, str(at), 1e9 + at, 2.0, (), msgspec.Raw(msgspec.json.encode(structure)), **fields)


def test_options_keep_their_own_parameters_and_optuna_draws_them():
    encoding, rng = Encoding(SPACE), Random(0)
    structures = [encoding.decode([rng.random() for _ in encoding.axes]) for _ in range(40)]
    rows = [row(at, each, fitness=each["rate"]) for at, each in enumerate(structures)]
    study = study_of(rows[::-1], ProblemSettings(), encoding)
    assert study.best_params["rate"] == max(each["rate"] for each in structures)
    for trial, structure in zip(study.trials, structures, strict=True):
        model = structure["model"]
        expected = {"model": model["kind"], f"model[{model['kind']}].size": model["size"]} if model else {"model": None}
        assert {name: value for name, value in trial.params.items() if name.startswith("model")} == expected
        assert [trial.params[f"layers.{at}"] for at in range(trial.params["layers.length"])] == structure["layers"]
        assert trial.duration.total_seconds() == 2
    found = {name: each for trial in study.trials for name, each in trial.distributions.items()}
    assert (found["rate"], found["layers.0"]) == (FloatDistribution(1e-4, 1, log=True), IntDistribution(1, 9, step=4))
    assert len({trial.params["alike"] for trial in study.trials}) == 3
    assert next(iter(optuna.importance.get_param_importances(study))) == "rate"
    assert len(plots.plot_slice(study, ["model", "model[net].size"])) == 2


@pytest.mark.parametrize("objectives", [{}, {"a": "maximize", "b": "minimize"}])
def test_only_a_feasible_result_can_be_best(objectives):
    def result(value):
        return {"fitness": value, "objectives": (value, 0.0) if objectives else ()}

    rows = [
        row(0, 0.5, **result(1.0)),
        row(1, 0.5, **result(9.0), violation=0.1),
        row(2, 0.5, outcome="pruned", metrics={"step": 3.0, "value": 8.0}),
        row(3, "submitted", outcome="failed", error="no"),
        row(4, 0.5, outcome="infeasible"),
        row(5, 0.5, **result(9.0), purpose="check"),
        row(6, 0.5, purpose="inherited"),
    ]
    study = study_of(rows, ProblemSettings(objectives=objectives), Encoding(Float(0, 1)))
    assert [each.state.name for each in study.trials] == ["COMPLETE", "COMPLETE", "PRUNED", "FAIL", "FAIL"]
    assert [each.number for each in study.best_trials] == [0]
    assert study.trials[2].intermediate_values == {3: 8.0}
    assert study.trials[3].user_attrs["error"] == "no"


def trade_off(x):
    if x == [2, 2]:
        raise ValueError("no")
    return x[0] + x[1], x[0]


def test_a_search_has_the_same_front_in_optuna(tmp_path, monkeypatch):
    objectives = {"cost": "minimize", "gain": "maximize"}
    search = evoring.minimize(
        trade_off,
        [Int(0, 5)] * 2,
        objectives=objectives,
        evaluations=20,
        points=[[2, 2]],
        workers=1,
        dir=tmp_path / "run",
    )
    study = evoring.load(search.dir).to_optuna()
    assert {tuple(each.values) for each in study.best_trials} == {each.objectives for each in search.front}
    assert Counter(each.state.name for each in study.trials) == {
        "COMPLETE": 20 - search.failures,
        "FAIL": search.failures,
    }
    assert plots.plot_pareto_front(study).get_xlabel() == "cost"
    monkeypatch.setitem(sys.modules, "optuna", None)
    with pytest.raises(EvoringError, match="pip install optuna"):
        search.to_optuna()


def test_an_optuna_whose_trials_take_no_constraints_gets_them_as_attributes(monkeypatch):
    create = optuna.trial.create_trial

    def before_5(*, state, values, params, distributions, intermediate_values, user_attrs, system_attrs=None):
        return create(**{name: each for name, each in locals().items() if name != "create"})

    monkeypatch.setattr(optuna.trial, "create_trial", before_5)
    study = study_of([row(0, 0.5, fitness=1.0, violation=2.0)], ProblemSettings(), Encoding(Float(0, 1)))
    assert study.trials[0].system_attrs["constraints"] == [2.0]
