"""Functions and problems that score many points in one call."""

import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import evoring
from evoring import Array, Choice, Float, minimize

QUICK = {"dir": "a", "workers": 2, "progress": False}


def note(*values):
    with open("calls", "a") as calls:
        calls.write(" ".join(map(str, values)) + "\n")


def sizes():
    return [int(line.split()[0]) for line in Path("calls").read_text().splitlines()]


def test_an_array_arrives_stacked_and_each_point_gets_its_own_score():
    def loss(points):
        note(*points.shape)
        return ((points - 1) ** 2).sum((1, 2))

    search = minimize(loss, Array((2, 3), -5, 5), batch=100, evaluations=3000, **QUICK)
    assert search.evaluations == 3000 and not search.failures and search.best.fitness < 1
    assert all(each.fitness == ((each.structure - 1) ** 2).sum() for each in search.top)
    assert max(sizes()) == 100 and sum(each for each in sizes() if each >= 50) > 2000
    assert minimize(loss, Array((2, 3), -5, 5), batch=50, evaluations=3500, **QUICK).evaluations == 3500


def test_another_space_arrives_as_a_list_and_results_may_have_metrics_and_objectives():
    async def losses(points):
        note(len(points))
        return [evoring.Result((p["x"], 1 - p["x"] + (p["kind"] == "b")), metrics={"x": p["x"]}) for p in points]

    space = {"x": Float(0, 1), "kind": Choice(["a", "b"])}
    search = minimize(losses, space, batch=16, evaluations=120, objectives=["one", "other"], **QUICK)
    assert max(sizes()) == 16 and len(search.front) > 3
    assert all(each.metrics["x"] == each.structure["x"] == each.objectives[0] for each in search.front)


def test_a_large_array_arrives_stacked_too():
    def loss(points):
        note(*points.shape)
        return (points**2).sum(1, keepdims=True)

    search = minimize(loss, Array(2000), batch=20, evaluations=300, **QUICK)
    assert max(sizes()) == 20 and search.best.fitness == pytest.approx((search.best.structure**2).sum())


@pytest.mark.parametrize("way", ["raises", "infeasible", "crashes", "hangs", "nan", "returns an error"])
def test_a_batch_that_fails_costs_only_its_bad_points(way):
    def loss(points):
        is_bad = [len(points) > 8 and at == 5 and not os.path.exists("bad") for at in range(len(points))]
        if any(is_bad):
            Path("bad").write_text(repr(points[5]))
        bad = float(Path("bad").read_text()) if os.path.exists("bad") else None
        if bad in points and way in ("raises", "infeasible"):
            raise ValueError if way == "raises" else evoring.Infeasible
        if bad in points and way in ("crashes", "hangs"):
            os.kill(os.getpid(), signal.SIGABRT if way == "crashes" else signal.SIGSTOP)
        return [(np.nan if way == "nan" else ValueError()) if x == bad else x for x in points]

    options = QUICK | {"workers": 1, "version": "1", "outputs": ["bad"], "timeout_s": 3 if way == "hangs" else 600}
    history = minimize(loss, Float(0.5, 1, log=True), batch=16, evaluations=100, **options).history()
    searched = history[history.purpose == "search"]
    assert len(searched) == 100 and set(searched[searched.fitness.isna()].params) == {float(Path("bad").read_text())}
    assert (searched.fitness == searched.params).sum() == searched.fitness.count()


def test_a_wrong_number_of_results_says_so(capfd):
    with pytest.raises(evoring.EvoringError):
        minimize(lambda points: 1.0, Float(0, 1), batch=8, evaluations=20, **QUICK)
    assert "needs a list or an array of as many results" in capfd.readouterr().err


def test_no_score_of_a_batch_counts_that_has_read_changed_data():
    def loss(points):
        if sum(sizes()) > 100:
            subprocess.run(["sed", "-i", "s/1/2/", "gain"], check=True)
        note(len(points))
        return [int(Path("gain").read_text()) + x for x in points]

    Path("gain").write_text("1")
    Path("calls").touch()
    with pytest.raises(evoring.EvoringError):
        minimize(loss, Float(0, 0.5), batch=16, evaluations=400, inputs=["gain"], outputs=["calls"], **QUICK)
    assert {int(each.fitness) for each in evoring.load("a").top} == {1}


def test_a_noisy_batch_has_a_winner():
    def loss(points):
        return [x + random.gauss(0, 0.1) for x in points]

    search = minimize(loss, Float(0, 1), batch=32, evaluations=600, noisy=True, **QUICK)
    assert search.standard_error and search.best.structure < 0.3


PROBLEM = """
import os, signal
from evoring import Result

class Hill:
    def random(self, rng): return rng.uniform(-10, 10)
    def breed(self, parents, rng): return parents[0].structure + rng.gauss(0, 0.1)
    def evaluate_batch(self, structures, parents):
        assert len(parents) == len(structures) and all(len(each) in (0, 2) for each in parents)
        with open("../calls", "a") as calls:
            calls.write(f"{len(structures)}\\n")
            if calls.tell() > 100 and not os.path.exists("../killed"):
                open("../killed", "w").close()
                os.kill(int(os.environ["EVORING_PEER_PID"]), signal.SIGKILL)
        return [Result(-abs(x - 3), weights=repr(x).encode()) for x in structures]
"""


def test_a_problem_needs_only_evaluate_batch_and_goes_on_after_its_peer_is_killed():
    (project := Path("project")).mkdir()
    (project / "hill.py").write_text(PROBLEM)
    settings = '[problem]\nfactory = "hill:Hill"\nbatch = 50\noutputs = ["../calls", "../killed"]\n'
    (project / "search.toml").write_text(f"{settings}[stop]\nevaluations = 5000\n")
    command = [sys.executable, "-m", "evoring", "run", "search.toml", "--peers", "2", "--dir", "../ring"]
    done = subprocess.run(command, cwd=project, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr
    search = evoring.load("ring")
    assert Path("killed").exists() and max(sizes()) == 50 and search.evaluations >= 5000
    assert search.best.fitness == -abs(search.best.structure - 3) > -0.01
    assert float(search.best.weights) == search.best.structure


class Model:
    weight = 0.0

    def fit(self, rate):
        self.weight += rate
        return self.weight


def test_each_point_gets_an_object_of_the_space_unchanged_and_still_comes_in_a_batch():
    def losses(points):
        note(sum(each["data"] is data for each in points))
        return [each["model"].fit(each["rate"]) for each in points]

    space = {"model": Model(), "data": (data := Model()), "rate": Float(0, 1)}
    search = minimize(losses, space, batch=16, evaluations=200, **QUICK)
    assert len(search.top) > 100 and all(each.fitness == each.structure["rate"] for each in search.top)
    assert not search.failures and sum(each for each in sizes() if each > 4) > 100
