"""CMA-ES beside the island's operators."""

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from evoring import Choice, Float, FunctionProblem, Int, List
from evoring.model.search import ProblemSettings
from evoring.optimize.methods import portfolio
from studies.optimize import operators
from studies.optimize.operators import search


@pytest.fixture
def problem_for():
    def make(function, space, direction="minimize", **settings):
        (problem := FunctionProblem(function, space)).use_settings(ProblemSettings(direction=direction, **settings))
        return problem

    with threadpool_limits(1):
        yield make


@pytest.fixture
def states(monkeypatch):
    """Of every generation."""
    seen, encode = [], operators.Generation.after

    def after(last, author, step, sign):
        seen.append(portfolio._decode(step.state))
        return encode(last, author, step, sign)

    monkeypatch.setattr(operators.Generation, "after", after)
    return seen


def sharp_ridge(x):
    turned = np.linalg.qr(np.random.default_rng(0).standard_normal((5, 5)))[0] @ (np.array(x) - 1)
    return float(turned[0] ** 2 + 100 * np.linalg.norm(turned[1:]))


@pytest.mark.parametrize(("direction", "sign"), [("minimize", -1), ("maximize", 1)])
def test_a_sharp_ridge_is_followed_further_than_by_the_island_alone(problem_for, direction, sign):
    arguments = (lambda x: -sign * sharp_ridge(x)), [Float(-5, 5)] * 5
    alone = search(FunctionProblem(*arguments), 700, 1, sign, under_way=1)
    both = search(problem_for(*arguments, direction), 700, 1, sign, under_way=1)
    assert abs(both.fitness) < abs(alone.fitness) / 30


def test_a_space_with_choices_and_lists_is_searched_up_to_its_bounds(problem_for, states):
    space = {"kind": Choice(["a", {"c": Float(0, 1)}]), "n": Int(1, 9), "xs": List(Float(1, 9, log=True), 2, 4)}
    problem = problem_for(lambda p: sum(p["xs"]) + p["n"] + (p["kind"] != "a"), space)
    assert search(problem, 400, 1, under_way=1).structure == {"kind": "a", "n": 1, "xs": [1, 1]}
    assert states[-1].runs >= 1


def test_a_search_with_few_results_for_each_worker_is_left_to_the_island(problem_for, states):
    search(problem_for(sharp_ridge, [Float(-5, 5)] * 5), 200, 1)
    assert states[-1].runs == 0


def test_children_whose_results_never_come_hold_up_no_generation(problem_for, states, monkeypatch):
    def lose_half(owner, *arguments, advance=operators.Owner.advance):
        owner.scores = [each for each in owner.scores if each.tag[-8] % 2]
        advance(owner, *arguments)

    monkeypatch.setattr(operators.Owner, "advance", lose_half)
    search(problem_for(sharp_ridge, [Float(-5, 5)] * 5, method="es"), 400, 1, under_way=1)
    assert states[-1].strategy.cma.generation >= 5


def test_many_cores_keep_it_going_with_late_results(problem_for, states):
    assert search(problem_for(sharp_ridge, [Float(-5, 5)] * 5, method="es"), 8000, 1, under_way=100).fitness < 0.01
    reached = {each.runs: each.strategy.cma.generation for each in states}  # a third run may begin at the very end
    assert max(reached.values()) > 8000 / 100 and sum(reached.values()) > 3 * 8000 / 100


def test_a_generation_of_another_method_gives_way_to_a_new_one(problem_for):
    space, rng = [Float(-5, 5)] * 70, operators.Random(1)
    owner = operators.Owner(problem_for(sum, space, noisy=True).distribution, 1, rng)
    for kind, noisy in [("gradient", True), ("cma", False), ("gradient", True)]:
        owner._distribution = problem_for(sum, space, method="es", noisy=noisy).distribution
        owner._terms = operators.Terms("", 0)
        owner.advance(list, 0)
        assert owner.generation.structure["terms"]["kind"] == kind and len(owner.sample().structure) == 70
