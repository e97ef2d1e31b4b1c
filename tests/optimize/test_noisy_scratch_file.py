"""Evaluations pass data through a file of one name."""

import pytest

import evoring
from evoring import Float
from tests.optimize.fixtures.noisy_scratch_file import loss


@pytest.mark.filterwarnings("ignore:no leader of this noisy search")
def test_no_structure_gets_the_score_of_another():
    options = {"noisy": True, "reevaluations": 0}
    found = evoring.minimize(loss, {"x": Float(1, 2)}, evaluations=8, workers=2, progress=False, **options)
    scores = [(each.structure["x"], each.fitness) for each in found.top]
    assert scores and all(x == fitness for x, fitness in scores)
