"""Failures that are not a structure's own spend no budget, and a slow `breed` overruns no duration."""

import csv
import os
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

import evoring
from evoring.model.vitals import ALL_FAIL
from evoring.optimize import launcher
from tests.ring.harness import evoring as run
from tests.ring.harness import until, write_search

PROBLEMS = """
import os

class Grid(Hill):
    def random(self, rng):
        return {"x": rng.randrange(24)}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        if os.environ.get("EVORING_PEER") == "1":
            raise RuntimeError("the device has fallen off the bus")
        return super().evaluate(structure, parents)

class Endless(Grid):
    random, breed = Hill.random, Hill.breed

class Thoughtful(Hill):
    def breed(self, parents, rng):
        time.sleep(1)
        return super().breed(parents, rng)

    def evaluate(self, structure, parents):
        return Result(-abs(structure["x"]))
"""


def search_of(folder, name, stop, problem=""):
    path = write_search(folder, stop, problem)
    (folder / "hill.py").write_text((folder / "hill.py").read_text() + PROBLEMS)
    path.write_text(path.read_text().replace(":Hill", f":{name}"))
    return path


@pytest.mark.parametrize(("name", "budget", "made"), [("Endless", 40, 40), ("Grid", 1000, 24)])
def test_a_broken_machine_leaves_its_budget_and_its_structures_to_the_others(tmp_path, new_ring, name, budget, made):
    ring = new_ring(search_of(tmp_path, name, f"evaluations = {budget}", "noisy = true"), 2)
    ring.boot(0, 1)
    until(lambda: all(ring.clients[peer].status() for peer in (0, 1)), "both peers to listen")
    run("start", *ring.at)
    ring.await_finish(0)
    status = ring.clients[0].status()
    assert (status.evaluations, status.failures) == (made, 0) and ring.events(1, "evaluation_failed")


def test_a_slow_breed_keeps_to_the_duration_and_its_children_are_evaluated(tmp_path):
    run("run", search_of(tmp_path, "Thoughtful", "duration_s = 5"), "--peers", 1, "--dir", tmp_path / "ring")
    ended = time.time()
    run("history", "--dir", tmp_path / "ring", "--out", out := tmp_path / "history.csv")
    rows = list(csv.DictReader(out.read_text().splitlines()))
    assert sum(bool(row["parents"]) and row["purpose"] != "check" for row in rows) >= 2
    assert ended - (tmp_path / "ring" / "run.toml").stat().st_mtime < 20


def test_an_outage_spends_none_of_a_calls_budget(tmp_path, monkeypatch):
    def loss(x):
        with Path("calls").open("a") as calls:
            calls.write("x" * bool(os.environ.get("EVORING_TRIALS")))
            if 6 <= calls.tell() < 14:
                raise ConnectionRefusedError("no licence")
        return 1 + x

    monkeypatch.chdir(tmp_path)
    found = evoring.minimize(loss, evoring.Float(0, 1), evaluations=12, workers=1, noisy=True)
    assert (found.evaluations, found.failures, len(found.top)) == (12, 0, 12)


@pytest.mark.parametrize(("run_s", "patience_s"), [(5, 1800), (7200, 7200)])
def test_a_call_waits_out_an_outage_for_half_an_hour_or_as_long_as_it_has_run(monkeypatch, run_s, patience_s):
    monkeypatch.setattr(launcher, "time", clock := SimpleNamespace(monotonic=lambda: 0))
    monkeypatch.setattr(launcher, "_note", (notes := []).append)
    follower = launcher._Follower()

    def look(at_s):
        clock.monotonic = lambda: at_s
        follower._watch_for_an_outage(SimpleNamespace(evaluations=9, obstacles=[SimpleNamespace(message=ALL_FAIL)]))

    for at_s in (0, run_s, run_s + 300, run_s + patience_s):
        look(at_s)
    assert len(notes) == 1 and "spends no budget" in notes[0]
    with pytest.raises(evoring.EvoringError, match=r"stops after 9.*the same call resumes"):
        look(run_s + patience_s + 1)


def test_a_search_that_scores_next_to_nothing_raises(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(evoring.EvoringError, match="19 of the 20 evaluations failed"):
        evoring.minimize(lambda x: 1 / (x == 0.123), evoring.Float(0, 1), evaluations=20, points=[0.123], dir="ring")
    assert evoring.load("ring").best.structure == 0.123


def test_a_lone_failure_costs_a_call_no_control(tmp_path, monkeypatch):
    def loss(x):
        with Path("calls").open("a") as calls:
            is_check, mark = "EVORING_CHECK" in os.environ, Path(f"fails-{x}")
            if not is_check and calls.tell() in range(20, 60, 4):
                mark.touch()
            calls.write("c" if is_check else "f" if mark.exists() else "s")
        return 1 / (not mark.exists())

    monkeypatch.chdir(tmp_path)
    assert evoring.minimize(loss, evoring.Float(0, 1), evaluations=70, workers=1).failures == 10
    assert Path("calls").read_text().count("fc") < 5
