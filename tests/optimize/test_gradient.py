"""OpenAI-ES, with noise and failures."""

import math
from random import Random

import pytest

from evoring import Array, FunctionProblem
from evoring.model.generations import Score
from evoring.model.search import ProblemSettings
from evoring.optimize.methods import gradient
from studies.optimize.operators import Owner
from tests.optimize.fixtures.gradient import loss_of_the_centre


def test_noise_that_a_pair_shares_does_not_shorten_the_steps():
    slope = lambda x: float(x.mean()), Array(1200, start=0, scale=1), 640
    calm, shaken = loss_of_the_centre(*slope, lambda pair: 0), loss_of_the_centre(*slope, lambda pair: 100 * pair)
    assert shaken < 0.7 * calm < 0


@pytest.mark.parametrize("size", [500, 1100], ids=["small", "large"])
def test_the_centre_of_a_long_search_is_nearer_than_its_jittering_mean(size, monkeypatch):
    def loss():
        noise, bowl = Random(0), lambda x: float(x @ x)
        return loss_of_the_centre(bowl, Array(size, start=0.3, scale=0.1), 12 * size, lambda _: noise.gauss(0, 0.01))

    averaged = loss()
    monkeypatch.setattr(gradient, "AVERAGED_SHARE", 1e-9)
    assert averaged < 0.8 * loss()


@pytest.mark.parametrize(("scores_at_first", "begins_anew"), [(0, True), (100, False)])
def test_an_attempt_whose_samples_all_fail_begins_anew_unless_it_has_worked(scores_at_first, begins_anew):
    (problem := FunctionProblem(sum, Array(1200, start=0))).use_settings(ProblemSettings())
    owner, attempts = Owner(problem.distribution, 1, Random(1)), set()
    for at in range(1000):
        owner.advance(list, 0)
        attempts.add((tag := owner.sample().tag)[8])
        owner.scores.append(Score(0, tag, at, 0) if at < scores_at_first else Score(0, tag, -math.inf, math.inf))
    assert (len(attempts) > 1) == begins_anew
