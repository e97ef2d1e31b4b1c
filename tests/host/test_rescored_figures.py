"""Where only `rescore` confirms a fitness, it must confirm the other figures too."""

import itertools
from types import SimpleNamespace

import pytest

from evoring import Result
from evoring.evaluate.problem import reproduces
from evoring.model.record import Traits, seal

TIMES = itertools.count(100)


def agrees(cost):
    """Of a machine that trains to other weights than the run's, and has that cost for weights."""

    def rescore(candidate):
        return Result((candidate.weights[0], cost(candidate.weights[0])))

    def record(weight, second):
        return seal(bytes(16), b"0", (), Result(float(weight), bytes([weight])), traits=Traits((weight, second)))

    return reproduces(SimpleNamespace(rescore=rescore), record(1, 10), record(2, cost(2)), 1e-4, 1.0)


@pytest.mark.parametrize(
    ("cost", "is_right"), [(lambda w: 10 * w, True), (lambda w: 5 * w, False), (lambda _: next(TIMES), True)]
)
def test_a_later_objective_that_repeats_must_be_the_runs(cost, is_right):
    assert agrees(cost) == is_right
