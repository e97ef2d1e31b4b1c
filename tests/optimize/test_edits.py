"""A search can be seeded, given points, and started from an earlier one."""

import json
from random import Random

import numpy as np
import pytest

import evoring
from evoring import Choice, Float, Int, List
from evoring.model.errors import InvalidInput
from evoring.optimize.spaces.encoding import Encoding

SPACE = {"x": Float(0, 1)}


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def loss(p):
    return (p["x"] - 2) ** 2


def with_a_gain(p):
    return p["gain"] * (p["x"] - 2) ** 2


def search(function, space, **options):
    return evoring.minimize(function, space, **{"evaluations": 20, "workers": 2, "progress": False} | options)


def scores(result):
    return {each.structure["x"]: each.fitness for each in result.top}


def test_a_structure_is_found_again_from_its_value():
    options = [None, 1, 1.0, True, (2, 3), np.float32(0.5), len, {"kind": "a", "n": Int(1, 9)}, {"kind": "b"}]
    encoding = Encoding(
        {3: Choice(options), "v": (Float(1, 9, log=True), Float(0, 1, step=0.1)), "l": List(Int(0, 5), 0, 3)}
    )
    rng = Random(0)
    for _ in range(300):
        structure = encoding.decode([rng.random() for _ in encoding.axes])
        assert json.dumps(encoding.structure(encoding.value(structure))) == json.dumps(structure)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"points": {"x": 0.5}}, "points is a list"),
        ({"points": [{"x": 0.5}, {"x": 2}]}, r"points\[1\] is not in the space: space.x must be in"),
        ({"points": [{"y": 0.5}]}, "space has no key 'y'"),
        ({"points": [{"x": 0.5}] * 21}, "21 points, and only 20 evaluations"),
        ({"start_from": "nowhere"}, "nowhere holds no search"),
        ({"defaults": {"x": 1}}, "start_from"),
    ],
)
def test_what_cannot_be_begun_with_is_refused(options, message):
    with pytest.raises(InvalidInput, match=message):
        search(loss, SPACE, **options)


@pytest.mark.parametrize("peers", [1, 2])
def test_points_are_evaluated_first_once_and_within_the_budget(peers):
    points = [{"x": np.float64(0.25)}, {"x": 1}, {"x": 0.5}]
    assert scores(search(loss, SPACE, evaluations=3, points=points, peers=peers)) == {1: 1, 0.5: 2.25, 0.25: 3.0625}
    longer = search(loss, SPACE, evaluations=10, points=[*points, {"x": 0.75}])
    tried = list(longer.history()["params.x"])
    assert len(tried) == longer.evaluations == 10 and 0.75 in tried and tried.count(0.25) == 1


def test_each_seed_is_a_search_of_its_own_and_begins_alike_each_time():
    calls = [{"seed": 1}, {"seed": 2}, {"seed": 1, "dir": "again"}]
    one, two, again = (set(scores(search(loss, SPACE, evaluations=8, workers=1, **each))) for each in calls)
    assert one == again and not one & two


def test_an_edited_search_keeps_the_scores_that_hold_and_no_others(capfd):
    first = search(loss, SPACE)
    moved = search(loss, {"x": Float(0.3, 3)}, start_from=first.dir)
    kept = {x: fitness for x, fitness in scores(first).items() if x >= 0.3}
    assert kept.items() <= scores(moved).items() and min(scores(moved)) >= 0.3
    assert moved.evaluations == 20 and not kept.keys() & set(moved.history()["params.x"])

    space = SPACE | {"gain": Float(1, 2)}
    added = search(with_a_gain, space, start_from=first.dir, defaults={"gain": 1})
    with_gain_1 = {each.structure["x"]: each.fitness for each in added.top if each.structure["gain"] == 1}
    assert scores(first).items() <= with_gain_1.items()  # a child may keep its parent's x, and change the gain
    assert len(added.top) == 40 and added.evaluations == 20
    for dir, defaults in {"unknown": None, "mistaken": {"gain": 2}}.items():
        capfd.readouterr()
        result = search(with_a_gain, space, start_from=first.dir, defaults=defaults, dir=dir)
        assert "Evaluating its best 5 again" in capfd.readouterr().err
        assert set(list(scores(first))[:5]) <= set(result.history()["params.x"]) and len(result.top) == 20
        assert all(each.fitness == with_a_gain(each.structure) for each in result.top)
