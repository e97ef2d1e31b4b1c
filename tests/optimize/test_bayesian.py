import functools
import statistics
from random import Random

import numpy as np
import pytest

import evoring
from evoring.evaluate import trial
from evoring.evaluate.trials.rungs import Rungs
from evoring.optimize import problem
from evoring.optimize.methods.operators import Operators
from evoring.optimize.spaces.encoding import Encoding
from studies.optimize.operators import search
from studies.training.spaces import TUNING


def test_a_small_budget_goes_further_with_the_model(monkeypatch):
    space, loss = TUNING["many options"]

    def usual_best():
        problems = (evoring.FunctionProblem(functools.partial(loss, seed), space) for seed in range(3))
        return statistics.mean(search(each, 100, seed, under_way=4).fitness for seed, each in enumerate(problems))

    with_model = usual_best()
    monkeypatch.setattr(problem, "MODEL_SHARE", 0)
    assert with_model < usual_best()


@pytest.mark.parametrize("losses", [[0, 0, 0, 1], [-1e308, 0, 1, 1e308], [0, 1e-320, 1, 1], [1, 1, 1, 1], [0, 1, 1, 1]])
@pytest.mark.filterwarnings("error")
def test_any_losses_give_a_point_of_the_space(losses):
    encoding = Encoding(evoring.Choice([{"x": evoring.Float(0, 1)}, evoring.List(evoring.Int(0, 3), 0, 2)]))
    rng = np.random.default_rng(0)
    points = np.array([encoding.encode(encoding.decode(rng.random(len(encoding.axes)).tolist())) for _ in losses])
    child = Operators(encoding.axes).choose(points, np.array(losses, dtype=float), rng)
    assert ((child >= 0) & (child <= 1)).all()


def test_breeding_learns_from_evaluations_that_were_pruned(tmp_path, monkeypatch):
    rungs, rng = Rungs(tmp_path, 1.0), Random(0)
    for at in range(20):
        rungs.passes(str(at), b"%f" % (x := rng.random()), 1, -abs(x - 0.7))
    rungs.note_end("late", b"0.72", 9, -5.0)
    assert rungs.standings()[0] == (0, 0.72), "to have come further counts for more than the score"
    monkeypatch.setattr(trial, "rungs", lambda: rungs)
    searched = evoring.FunctionProblem(abs, evoring.Float(0, 1))
    assert sum(abs(searched.random(rng) - 0.7) < 0.1 for _ in range(20)) >= 14
