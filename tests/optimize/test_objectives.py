"""Several objectives, graded constraints and niches, as a caller of `minimize` meets them."""

import csv
import json
import math
import subprocess
import sys
from functools import partial
from pathlib import Path
from random import SystemRandom

import numpy as np
import pytest

import evoring
from evoring import Float, Int, Result
from evoring.model.errors import InvalidInput, NotFound
from evoring.model.search import ArchiveSettings
from evoring.optimize import api
from studies.fronts import ours

SPACE = {"x": Int(0, 20), "y": Int(0, 20)}
AIMS = {"objectives": {"cost": "minimize", "gain": "maximize"}, "niches": (3,), "workers": 2, "progress": False}


def trade(p):
    figures = np.array([p["x"] + p["y"] / 32, p["x"] - p["y"]])
    return Result(figures, b"w%d" % p["x"], violation=max(0, 3 - p["x"]), niche=np.array([p["y"] // 7]))


def command(*words):
    return subprocess.run(
        [sys.executable, "-m", "evoring", *words, "--dir", "a"], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def test_the_front_and_the_niches_are_those_of_the_history_however_they_are_read():
    search = evoring.minimize(trade, SPACE, evaluations=120, dir="a", **AIMS)
    history = search.history()
    assert history["violation"].max() > 0
    feasible = history[history["violation"] == 0]
    points = set(zip(feasible["objectives.cost"], feasible["objectives.gain"], strict=True))
    front = sorted(p for p in points if not any(q != p and q[0] <= p[0] and q[1] >= p[1] for q in points))
    assert [each.objectives for each in search.front] == front
    assert [tuple(trade(each.structure).fitness) for each in search.front] == front
    assert list(search.dataframe("front")["objectives.gain"]) == [gain for _, gain in front]
    cells = feasible.groupby("niche.0")["fitness"].min().to_dict()
    assert {cell: each.fitness for (cell,), each in search.niches.items()} == cells
    assert {each.id for each in search.top} == set(feasible["id"])
    assert search.best.objectives == front[0]

    assert [tuple(each["objectives"]) for each in json.loads(command("front", "--json"))["candidates"]] == front
    assert [line.split()[1] for line in command("niches").splitlines()[1:]] == [e.id for e in search.niches.values()]
    last = search.front[-1]
    command("export", "--id", last.id, "--no-verify", "--out", "one")
    assert Path("one/1/weights.bin").read_bytes() == b"w%d" % last.structure["x"]
    command("history", "--out", "rows.csv")
    row = next(each for each in csv.DictReader(Path("rows.csv").read_text().splitlines()) if each["id"] == last.id)
    assert (tuple(json.loads(row["objectives"])), tuple(json.loads(row["niche"]))) == (last.objectives, last.niche)

    swapped = AIMS | {"objectives": {"gain": "maximize", "cost": "minimize"}}
    with pytest.raises(InvalidInput, match="holds a search with objectives="):
        evoring.minimize(trade, SPACE, evaluations=130, dir="a", **swapped)
    later = evoring.minimize(trade, SPACE, evaluations=2, dir="b", start_from="a", **AIMS)
    assert all(any(e.objectives[0] <= cost and e.objectives[1] >= gain for e in later.front) for cost, gain in front)
    assert min(each.structure["x"] for each in later.top) >= 3


def test_a_search_in_which_nothing_was_feasible_says_so():
    with pytest.raises(NotFound, match=r"no result was feasible\. The least violation was 2, by 0"):
        evoring.minimize(lambda x: Result(-x, violation=x + 2), Int(0, 99), evaluations=10, points=[0], workers=1)


def test_a_search_starts_from_one_in_which_nothing_was_feasible():
    def cost(x):
        return Result(-x, violation=x)

    with pytest.raises(NotFound):
        evoring.minimize(cost, Int(1, 9), evaluations=9, points=range(1, 10), workers=1, dir="a")
    assert evoring.minimize(cost, Int(0, 9), evaluations=1, workers=1, dir="b", start_from="a").best.structure == 0
    relaxed = evoring.minimize(lambda x: x, Int(1, 9999), evaluations=1, workers=1, dir="c", start_from="a")
    assert relaxed.best.structure == 1


def test_violations_lead_to_a_region_that_random_points_miss():
    def cost(x):
        return Result(sum(x), violation=max(0, math.dist(x, [0.7] * 8) - 0.1))  # 4e-8 of the cube is feasible

    found = ours.search(cost, [Float(0, 1)] * 8, 500, seed=1)
    assert min(each.fitness for each in found if not each.violation) < 5.45  # the centre has 5.6, and the best 5.32


def test_the_operators_spread_along_a_front_and_reach_it():
    def distances(x):
        return math.dist(x, [0.3] * 8), math.dist(x, [0.6] * 8)

    length = 0.3 * math.sqrt(8)
    found = ours.search(distances, [Float(0, 1)] * 8, 500, seed=1, objectives=2)
    assert {int(8 * each.fitness / length) for each in found if sum(each.objectives) < 1.1 * length} >= set(range(8))


def test_a_narrower_space_keeps_its_own_elites_whatever_their_rank(monkeypatch):
    def cost(p):
        return Result(100 * p["a"] + p["b"], niche=[p["a"]])

    monkeypatch.setattr(api, "Search", partial(api.Search, archive=ArchiveSettings(size=3)))  # 1,000 would take long
    space, options = {"a": Int(0, 9), "b": Int(0, 3)}, {"niches": 10, "workers": 1}
    points = [{"a": a, "b": b} for a in range(10) for b in range(4)]
    evoring.minimize(cost, space, evaluations=40, dir="a", points=points, **options)
    later = evoring.minimize(cost, space | {"b": Int(1, 3)}, evaluations=1, dir="b", start_from="a", **options)
    assert [each.fitness for each in later.niches.values()] == [100 * a + 1 for a in range(10)]


def test_a_change_to_a_later_objective_is_seen_but_its_noise_is_not_taken_for_one():
    options = {"objectives": ["a", "b"], "workers": 1, "version": "1", "dir": "a"}
    evoring.minimize(lambda x: (x, 2 - x), Float(0, 1), evaluations=4, **options)
    with pytest.raises(InvalidInput, match="other objectives"):
        evoring.minimize(lambda x: (x, 3 - x), Float(0, 1), evaluations=5, **options)
    timed = evoring.minimize(lambda x: (x, SystemRandom().gauss()), Float(0, 1), evaluations=6, **options)
    assert timed.evaluations == 6


@pytest.mark.parametrize("noisy", [False, True])
def test_a_later_objective_that_varies_may_change_as_a_busier_machine_would_change_a_time_but_no_more(noisy):
    def around(mean):
        return lambda x: (x, mean * SystemRandom().uniform(0.9, 1.1))

    options = {"objectives": ["a", "b"], "workers": 1, "version": "1", "dir": "a", "noisy": noisy}
    evoring.minimize(around(1), Float(0, 1), evaluations=4, **options)
    for mean in (1000, -1):
        with pytest.raises(InvalidInput, match="other objectives"):
            evoring.minimize(around(mean), Float(0, 1), evaluations=5, **options)
    if noisy:  # its noise is no sign of a measurement
        with pytest.raises(InvalidInput, match="objective b of one structure has shifted"):
            evoring.minimize(around(10), Float(0, 1), evaluations=5, **options)
        options["measured"] = ["b"]
    assert evoring.minimize(around(10), Float(0, 1), evaluations=5, **options).evaluations == 5


def test_a_change_to_a_noisy_later_objective_is_seen():
    options = {"objectives": ["a", "b"], "workers": 1, "version": "1", "dir": "a", "noisy": True}
    evoring.minimize(lambda x: (x, SystemRandom().gauss(0)), Float(0, 1), evaluations=4, **options)
    with pytest.raises(InvalidInput, match="other objectives"):
        evoring.minimize(lambda x: (x, SystemRandom().gauss(1000)), Float(0, 1), evaluations=5, **options)


def test_a_noisy_search_sees_a_change_to_an_objective_without_noise():
    options = {"objectives": ["a", "b", "c"], "workers": 1, "version": "1", "dir": "a", "noisy": True}
    for evaluations in (4, 5):
        evoring.minimize(lambda x: (x, SystemRandom().gauss(), 2 - x), Float(0, 1), evaluations=evaluations, **options)
    with pytest.raises(InvalidInput, match="other objectives"):
        evoring.minimize(lambda x: (x, SystemRandom().gauss(), 3 - x), Float(0, 1), evaluations=6, **options)
