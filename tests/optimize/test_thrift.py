"""When a search with a budget of time uses its model."""

import numpy as np
import pytest

from evoring import Choice, Float, Int, minimize
from evoring.model.search import StopRules
from evoring.optimize.methods.operators import Operators
from evoring.optimize.methods.thrift import DEAR_S, FIRST_SLICES, SLICE_S, Thrift
from evoring.optimize.spaces.encoding import Encoding


def share_of_the_model(evaluation_s, shrinks):
    """`shrinks[wants_the_model]` is the factor on all losses in one slice."""
    now, best, chosen = [0.0], 1.0, []
    thrift = Thrift(True, lambda: now[0])
    for at in range(1, 200):
        now[0] = at * SLICE_S
        thrift.note_evaluations(100, 100 * evaluation_s)
        chosen.append(thrift.wants_the_model)
        thrift.note_losses((best := best * shrinks[chosen[-1]]) * np.arange(1, 6))
    assert all(chosen[:FIRST_SLICES])
    return np.mean(chosen[40:])


def test_a_quick_function_gets_the_model_only_while_that_gains_more_in_the_same_time():
    assert share_of_the_model(1e-5, {True: 0.5, False: 0.9}) > 0.7
    assert 0 < share_of_the_model(1e-5, {True: 0.9, False: 0.5}) < 0.1
    assert 0 < share_of_the_model(1e-5, {True: 1.0, False: 1.0}) < 0.1


def test_a_dear_function_always_gets_it():
    assert share_of_the_model(2 * DEAR_S, {True: 1.0, False: 0.5}) == 1


@pytest.mark.parametrize(
    ("rules", "counts"),
    [
        ({"evaluations": 10**9}, True),
        ({"evaluations_without_improvement": 100}, True),
        ({"evaluations": 5000, "duration_s": 10}, True),
        ({"evaluations": 10**9, "duration_s": 10}, False),
        ({"duration_s": 10}, False),
        ({"target_fitness": 0}, False),
    ],
)
def test_only_a_budget_that_can_end_the_search_makes_evaluations_dear(rules, counts):
    assert StopRules(**rules).counts_evaluations == counts


def test_a_brood_lies_in_the_space_and_leaves_an_island_that_has_converged():
    encoding = Encoding({"x": Float(0, 1), "model": Choice([{"depth": Int(1, 99)}, "linear"])})
    members = np.array([encoding.encode({"x": 0.5, "model": "linear"})] * 8)
    children = list(map(encoding.decode, Operators(encoding.axes).brood(members, np.random.default_rng(0)).tolist()))
    assert all(map(encoding.encode, children))
    assert len({each["x"] for each in children}) > 20 and any(each["model"] != "linear" for each in children)


def test_a_search_without_a_budget_of_evaluations_reaches_its_target():
    found = minimize(lambda x: sum(each**2 for each in x), [Float(-5, 5)] * 3, target_fitness=1e-12, workers=2)
    assert found.best.fitness <= 1e-12
