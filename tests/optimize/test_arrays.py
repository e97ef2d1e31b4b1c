"""`evoring.Array`: small ones lie in the structure, and large ones in their result's weights."""

from copy import deepcopy
from random import Random

import numpy as np
import pytest

import evoring
from evoring import Array, Candidate, Choice, Float, FunctionProblem, Result
from evoring.model.candidate import canonical, structure_id
from evoring.model.errors import InvalidInput
from evoring.optimize.spaces.encoding import Encoding, space_of


def distance(x):
    return float(((x - 0.3) ** 2).mean())


def evaluated(problem, structure, parents=()):
    result = problem.evaluate(structure, parents)
    return Candidate(structure_id(structure).hex(), structure, result.fitness, result.weights)


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        ({"shape": 0}, "shape"),
        ({"shape": ()}, "shape"),
        ({"shape": (2, 1.5)}, "shape"),
        ({"shape": (10**6, 10**6)}, "limit of 1,000,000"),
        ({"shape": 3, "low": 1, "high": 0}, "low is above"),
        ({"shape": 3, "low": [0, 1]}, "fit"),
        ({"shape": 3, "low": "0"}, "fit"),
        ({"shape": 3, "high": np.nan}, "finite"),
        ({"shape": 3, "start": np.inf}, "finite"),
        ({"shape": 3, "high": 1, "start": 2}, "within its bounds"),
        ({"shape": 3, "scale": [1, 0, 1]}, "above zero"),
    ],
)
def test_a_wrong_array_is_refused(arguments, words):
    with pytest.raises(InvalidInput, match=words):
        Array(**arguments)


def test_the_limits_count_all_arrays():
    with pytest.raises(InvalidInput, match="limit of 1,000,000"):
        Encoding([Array(600_000), Array(600_000)])
    with pytest.raises(InvalidInput, match="outside any Choice"):
        Encoding(Choice([Array(5000), None]))


@pytest.mark.parametrize("size", [4, 2000])
@pytest.mark.parametrize(("low", "high"), [(None, None), (0.1, None), (-np.inf, 0.1), (0.1, 0.3), (0.5, 0.5)])
def test_the_function_gets_its_shape_within_the_bounds(size, low, high):
    seen, rng = [], Random(1)
    space = {"w": Array((size, 2), low, high, scale=5), "x": Float(0, 1)}
    problem = FunctionProblem(lambda point: seen.append(point["w"]) or distance(point["w"]), space)
    members = [evaluated(problem, problem.random(rng)) for _ in range(8)]
    for _ in range(20):
        evaluated(problem, problem.breed(members, rng), members[:2])
    assert {(each.shape, each.dtype, each.flags.writeable) for each in seen} == {((size, 2), np.dtype(float), True)}
    if low == high == 0.5:
        assert (np.array(seen) == 0.5).all()
    else:
        assert (low or -np.inf) <= np.min(seen) < np.max(seen) <= (high or np.inf)


def test_a_small_array_is_exact_and_survives_its_outline():
    start = np.arange(6).reshape(2, 3) / 7
    encoding = Encoding(deepcopy({"w": Array((2, 3), start=start, scale=[1, 2, 3])}))
    again, structure = Encoding(space_of(encoding.outline())), encoding.structure({"w": start * np.pi})
    assert again.description == encoding.description != Encoding({"w": Array((2, 3), start=-start)}).description
    assert (again.value(structure)["w"] == start * np.pi).all()
    assert np.allclose(again.value(again.decode(again.encode(structure)))["w"], start * np.pi)
    assert dict(again.cells(structure, "p"))["p.w.1.2"] == start[1, 2] * np.pi


@pytest.mark.parametrize("size", [3, 3000])
@pytest.mark.parametrize("structure", [[1, 2, 3], None, "", "AAAA", "zz+1", "+-1", "+01", "00+1", "é"])
def test_a_submitted_structure_outside_the_space_is_refused(size, structure):
    with pytest.raises(InvalidInput):
        FunctionProblem(distance, Array(size)).evaluate(structure, [])


def test_a_large_result_is_scored_again_by_its_weights_alone(tmp_path):
    space, rng = {"a": Array((500, 500)), "b": [Array(3, start=1)]}, Random(1)
    problem = FunctionProblem(lambda point: distance(point["a"]) + distance(point["b"][0]), space)
    parent = evaluated(problem, problem.random(rng))
    child = evaluated(problem, problem.breed([parent, parent], rng), [parent])
    assert len(canonical(child.structure)) < 200 and len(child.weights) == 4 * 250_003
    assert problem.rescore(child).fitness == child.fitness != parent.fitness
    with pytest.raises(InvalidInput, match="not given"):
        problem.evaluate(child.structure, [])
    problem.export(child, tmp_path)
    saved = np.load(tmp_path / "arrays.npz")
    assert distance(saved["a"]) + distance(saved["b.0"]) == child.fitness


def test_the_function_of_a_large_array_keeps_no_weights_of_its_own():
    problem = FunctionProblem(lambda x: Result(0.0, b"mine"), Array(5000))
    with pytest.raises(InvalidInput, match="large arrays"):
        problem.evaluate(problem.random(Random(1)), [])


def test_minimize_finds_a_small_array_far_from_its_start():
    found = evoring.minimize(lambda x: distance(x / 20), Array(2), evaluations=500, workers=2, points=[np.zeros(2)])
    assert np.allclose(found.best.structure, 6, atol=0.1)
    assert {"params.0", "params.1"} <= set(found.history())


@pytest.mark.parametrize("size", [2000, 250_000])
def test_minimize_lists_large_arrays_and_resumes(size):
    for budget in (40, 60):
        found = evoring.minimize(distance, Array(size), evaluations=budget, workers=2, dir="run")
        assert found.evaluations == budget and not found.failures
        assert len(found.top) >= 8 and all(distance(each.structure) == each.fitness for each in found.top)
    assert distance(evoring.load("run").best.structure) == found.best.fitness == found.history().fitness.min()
