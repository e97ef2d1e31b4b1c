"""`evoring.Array`: small ones lie in the structure, and large ones in their result's weights."""

from copy import deepcopy
from random import Random

import numpy as np
import pytest

import evoring
from evoring import Array, Candidate, Choice, Float, FunctionProblem, Result
from evoring.model.candidate import canonical, structure_id
from evoring.model.errors import InvalidInput
from evoring.model.generations import Score
from evoring.model.search import ProblemSettings
from evoring.optimize.methods.choice import method_for
from evoring.optimize.spaces.encoding import Encoding, space_of
from studies.optimize.operators import Owner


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


@pytest.mark.parametrize("settings", [{"start": 1e6, "scale": 0.01}, {"low": 1e6, "high": 1e6 + 0.1}])
def test_a_large_array_whose_steps_float32_would_lose_is_refused(settings):
    Encoding(Array(1000, **settings))
    with pytest.raises(InvalidInput, match=r"near 1e\+06 a step of 0.01 would not change them"):
        Encoding(Array(1001, **settings))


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


def test_a_large_result_outside_new_bounds_is_not_scored_again():
    old, rng = FunctionProblem(distance, Array(2000, -1, 1)), Random(1)
    parent = evaluated(old, old.random(rng))
    child = evaluated(old, old.breed([parent, parent], rng), [parent])
    assert FunctionProblem(distance, Array(2000, -2, 2)).rescore(child).fitness == child.fitness
    with pytest.raises(InvalidInput, match="outside the space's bounds"):
        FunctionProblem(distance, Array(2000, -0.1, 0.1)).rescore(child)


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


def test_the_leaders_of_a_short_noisy_search_are_repeated_by_their_weights():
    def noisy(x):
        return distance(x) + np.random.default_rng(evoring.trial().seed).normal(0, 1e-4)

    found = evoring.minimize(noisy, Array(2000), evaluations=60, workers=2, noisy=True, reevaluations=40)
    assert len(found.reevaluated) > 2 and not any(each.failures for each in found.reevaluated)
    assert abs(distance(found.best.structure) - found.best.fitness) < 3e-4


def test_the_two_of_a_mirrored_pair_share_their_seed_and_no_repeat_does():
    def seeded(x):
        return Result(distance(x) + evoring.trial().seed / 2**41, metrics={"seed": evoring.trial().seed})

    found = evoring.minimize(seeded, Array(2000), evaluations=400, workers=2, noisy=True)
    counts = found.history()["metrics.seed"].value_counts()
    assert counts.max() == 2 and (counts == 2).sum() > 150 and found.standard_error > 0


@pytest.mark.parametrize(
    ("space", "options", "method"),
    [
        (Array(2000), {}, "gradient"),
        (Array(2000), {"method": "islands"}, "islands"),
        (Array(2000), {"niches": (4,)}, "islands"),
        ([Float(0, 1)] * 80, {"noisy": True}, "gradient"),
        ([Float(0, 1)] * 80, {}, "both"),
        (Array(10), {"method": "es"}, "cma"),
        (Array(200), {}, "islands"),
        (Array(200), {"method": "es"}, "gradient"),
    ],
)
def test_the_method_follows_from_the_space_and_the_noise(space, options, method):
    assert method_for(Encoding(space), ProblemSettings(**options)) == method


@pytest.mark.parametrize(
    ("space", "options"),
    [(Choice([1, 2]), {"method": "es"}), (Array(3), {"method": "es", "niches": 3}), (Array(3), {"method": "x"})],
)
def test_a_method_that_cannot_serve_is_refused_at_once(space, options, tmp_path):
    with pytest.raises(InvalidInput, match="method"):
        evoring.minimize(distance, space, evaluations=10, **options)
    assert not list(tmp_path.iterdir())


def test_a_search_is_resumed_with_another_method():
    for budget, method in [(150, "es"), (200, "islands"), (350, "auto")]:
        found = evoring.minimize(distance, Array(2000), evaluations=budget, workers=2, method=method, dir="run")
    assert (found.evaluations, found.failures) == (350, 0) and distance(found.best.structure) == found.best.fitness


def test_a_strategy_that_finds_only_ties_begins_anew_elsewhere():
    problem = FunctionProblem(lambda x: min(0.0, 0.9 - x.max()), Array(150, scale=0.1, low=-1, high=1))
    problem.use_settings(ProblemSettings(direction="minimize", method="es"))
    owner, attempts = Owner(problem.distribution, 1, Random(1)), set()
    for _ in range(1500):
        owner.advance(list, 0)
        owner.scores.append(
            Score(0, (sample := owner.sample()).tag, -problem.evaluate(sample.structure, []).fitness, 0)
        )
        attempts.add(sample.tag[8])
    assert len(attempts) > 1
