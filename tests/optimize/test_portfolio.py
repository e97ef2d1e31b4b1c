"""CMA-ES beside the island's operators, and the files through which workers share it."""

import fcntl
from random import Random

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from evoring import Choice, Float, FunctionProblem, Int, List
from evoring.evaluate.protocol import TRIALS
from evoring.evaluate.workers.devices import SLOT
from evoring.model.search import ProblemSettings
from evoring.optimize.methods.blackboard import Blackboard
from evoring.optimize.methods.portfolio import Portfolio
from studies.optimize.operators import search


@pytest.fixture
def problem_for(tmp_path, monkeypatch):
    def make(function, space, direction="minimize"):
        (problem := FunctionProblem(function, space)).use_settings(ProblemSettings(direction=direction))
        return problem

    monkeypatch.setenv(TRIALS, str(tmp_path))
    with threadpool_limits(1):
        yield make


def runs_in(folder):
    return Blackboard(next(folder.iterdir())).use(lambda portfolio: portfolio.runs)


def sharp_ridge(x):
    turned = np.linalg.qr(np.random.default_rng(0).standard_normal((5, 5)))[0] @ (np.array(x) - 1)
    return float(turned[0] ** 2 + 100 * np.linalg.norm(turned[1:]))


@pytest.mark.parametrize(("direction", "sign"), [("minimize", -1), ("maximize", 1)])
def test_a_sharp_ridge_is_followed_further_than_by_the_island_alone(problem_for, direction, sign):
    arguments = (lambda x: -sign * sharp_ridge(x)), [Float(-5, 5)] * 5
    alone = search(FunctionProblem(*arguments), 700, 1, sign, under_way=1)
    both = search(problem_for(*arguments, direction), 700, 1, sign, under_way=1)
    assert abs(both.fitness) < abs(alone.fitness) / 30


def test_a_space_with_choices_and_lists_is_searched_up_to_its_bounds(problem_for, tmp_path):
    space = {"kind": Choice(["a", {"c": Float(0, 1)}]), "n": Int(1, 9), "xs": List(Float(1, 9, log=True), 2, 4)}
    problem = problem_for(lambda p: sum(p["xs"]) + p["n"] + (p["kind"] != "a"), space)
    assert search(problem, 400, 1, under_way=1).structure == {"kind": "a", "n": 1, "xs": [1, 1]}
    assert runs_in(tmp_path) >= 1


def test_a_search_with_few_results_for_each_worker_is_left_to_the_island(problem_for, tmp_path, monkeypatch):
    monkeypatch.setenv(SLOT, "15")
    search(problem_for(sharp_ridge, [Float(-5, 5)] * 5), 200, 1)
    assert runs_in(tmp_path) == 0


def test_children_whose_results_never_come_hold_up_no_generation():
    portfolio, rng = Portfolio(results=1000), np.random.default_rng(1)
    for _ in range(200):
        portfolio.propose(rng.random((9, 3)), np.arange(9.0), np.ones(3, bool), list, rng)
        portfolio.observe(b"another", 1.0)
    assert portfolio.strategy.cma.generation >= 5


def test_a_worker_that_holds_the_lock_stops_no_other(tmp_path):
    (board := Blackboard(tmp_path)).post(bytes(16), 1.0)
    with open(tmp_path / "state", "wb") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        board.post(bytes(16), 2.0)
        assert board.use(lambda portfolio: portfolio.results) is None
    assert board.use(lambda portfolio: portfolio.results) == 2


@pytest.mark.parametrize("name", ["state", "results"])
def test_a_torn_file_costs_no_child(problem_for, tmp_path, name):
    calls = iter(range(10**6))

    def tearing(x):
        if next(calls) == 130:
            with open(next(tmp_path.iterdir()) / name, "ab") as file:
                file.write(Random(1).randbytes(31))
        return sharp_ridge(x)

    assert search(problem_for(tearing, [Float(-5, 5)] * 5), 300, 1, under_way=1).fitness < 50
    assert runs_in(tmp_path) == 1
