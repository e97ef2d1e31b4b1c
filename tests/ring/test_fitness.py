"""Edits to a problem's code and data outside a snapshot, met by real evaluators."""

import json
import os
import time

import pytest

from evoring.cli.init import new_run
from evoring.model.files import load_search
from evoring.results import reference
from tests.ring.fixtures.fitness import EDITS, PROBLEM, edit, search_of
from tests.ring.harness import evoring, until


def ring_of(tmp_path, new_ring, **problem):
    ring = new_ring(search_of(tmp_path, **problem), 1)
    ring.drop_the_snapshot()
    ring.start()
    ring.await_evaluations(0, 5)
    return ring


@pytest.mark.parametrize(("what", "when"), [("module", "restart"), ("module", "recycle"), ("data", "running")])
def test_an_edited_fitness_stops_the_peer_and_adds_nothing(tmp_path, new_ring, what, when):
    ring = ring_of(tmp_path, new_ring, problem=PROBLEM + "os.getpid()\n")  # so that a new worker loads the edit
    edit(tmp_path, *EDITS[what])
    if when == "restart":
        ring.kill(0)
        ring.boot(0)
    elif when == "recycle":
        (tmp_path / "recycle").touch()
    assert ring.processes[0].wait(60) == 2
    said = (ring.folder / "peer-0.log").read_text()
    assert "fitness function differs" in said and "noisy = true" in said
    edit(tmp_path, "shape.py", "def height(x):\n    return -x\n")
    edit(tmp_path, "offset", "0")
    ring.boot(0)
    until(lambda: ring.clients[0].this_peer().restart, "the restart")
    ring.await_evaluations(0, 5)
    entries = [ring.anyone.get(each.id) for each in ring.anyone.top(20).candidates]
    assert [entry.fitness for entry in entries] == [-entry.structure["x"] for entry in entries]


def test_a_wave_of_machines_with_stale_data_never_joins(tmp_path, new_ring):
    ring = ring_of(tmp_path, new_ring)
    *wrong, right = ring.add(4)
    ring.boot(*wrong, env=os.environ | {"STALE": "0.01"})
    ring.boot(right)
    assert [ring.processes[each].wait(60) for each in wrong] == [2] * 3
    assert not any(ring.events(each, "applying") for each in wrong)
    until(lambda: ring.events(right, "joined"), "the right machine to join")
    assert ring.clients[0].status().peers == 2


def test_a_noisy_problem_is_held_to_its_code_and_data_but_not_to_its_comments(tmp_path, new_ring):
    ring = ring_of(tmp_path, new_ring, noisy=True)
    ring.kill(0)
    edit(tmp_path, "hill.py", "# A hill\n\n" + PROBLEM.replace("import shape", "import shape  # of it"))
    ring.boot(0)
    until(lambda: len(ring.events(0, "fitness_verified")) == 2, "the check")
    edit(tmp_path, *EDITS["data"])
    assert ring.processes[0].wait(60) == 2
    assert "its code or data has changed" in (ring.folder / "peer-0.log").read_text()


def test_init_refuses_noise_that_is_not_declared(tmp_path):
    search = search_of(tmp_path, PROBLEM.replace("+ error", "+ time.time() % 1"))
    assert "noisy = true" in evoring("init", search, "--out", tmp_path / "run.toml", code=2).stderr
    assert not (tmp_path / "run.toml").exists()


def test_init_does_not_wait_for_a_long_evaluation(tmp_path, monkeypatch):
    monkeypatch.setattr(reference, "SLOW_REFERENCE_S", 0.3)
    search, began = load_search(search_of(tmp_path, PROBLEM.replace("sleep(0.05)", "sleep(3600)"))), time.monotonic()
    found = new_run(search, None).reference
    assert time.monotonic() - began < 30
    assert found.hashes and found.record() is None


def test_a_comment_costs_one_check_and_shows_in_each_results_origin(tmp_path, new_ring):
    ring = ring_of(tmp_path, new_ring)
    first = until(lambda: ring.anyone.get(ring.anyone.best().id), "a best").origin.code
    for text in (PROBLEM, PROBLEM.replace("rng.uniform(1, 9)", "rng.uniform(0.5, 1)") + "# better\n"):
        ring.kill(0)
        if text != PROBLEM:
            assert len(ring.events(0, "fitness_verified")) == 1, "an unchanged peer was checked again"
            edit(tmp_path, "hill.py", text)
        ring.boot(0)
        until(lambda: ring.clients[0].this_peer().restart, "the restart")
        ring.await_evaluations(0, 5)
    assert len(ring.events(0, "fitness_verified")) == 2
    until(lambda: ring.anyone.best().fitness > -1, "a result of the new code")
    evoring("export", *ring.at, "--out", tmp_path / "out", "--top", 20)
    entries = json.loads((tmp_path / "out" / "export.json").read_text())["candidates"]
    old, new = ({each["origin"]["code"] for each in entries if (each["fitness"] > -1) == is_new} for is_new in (0, 1))
    assert len(new) == 1 and old - new <= {first} and first not in new
    best = ring.anyone.get(entries[0]["id"])
    assert (best.origin.peer, {best.origin.code}, best.metrics) == (0, new, {"a": "=b", "c": None})
    assert ",=b" not in (tmp_path / "out" / "archive.csv").read_text()


def test_a_record_outlives_a_kill_while_it_is_evaluated_again(tmp_path, new_ring):
    leap = """\
        if Path("leap").exists() and "EVORING_CHECK" not in os.environ:
            os.rename("leap", repr(structure["x"]))
            return Result(1e6)
        if Path(repr(structure["x"])).exists():
            if not Path("again").exists():
                Path("again").touch()
                time.sleep(600)
            return Result(1e6)
"""
    ring = ring_of(tmp_path, new_ring, problem=PROBLEM.replace("        error =", leap + "        error ="))
    ring.await_evaluations(0, 20)
    (tmp_path / "leap").touch()
    until((tmp_path / "again").exists, "the check")
    ring.kill(0)
    ring.boot(0)
    until(lambda: ring.anyone.best().fitness == 1e6, "the record")
