"""Edits to a problem's code and data, met by real evaluators."""

import json

import pytest

from tests.ring.harness import evoring, until, write_search

PROBLEM = """\
import os, time
from pathlib import Path
import shape
from evoring import Result

class Hill:
    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        return {"x": rng.uniform(1, 9)}

    def evaluate(self, structure, parents):
        time.sleep(0.05)
        if Path("recycle").exists():
            os.unlink("recycle")
            os._exit(1)
        return Result(shape.height(structure["x"]) + float(Path("offset").read_text()), metrics={"a": "=b", "c": None})
"""
EDITS = {  # each is too small to make a record stand out
    "module": ("shape.py", "def height(x):\n    return -x - 0.125\n"),
    "data": ("offset", "-0.125"),
}


def ring_of(tmp_path, new_ring, peers=1):
    search = write_search(tmp_path)
    (tmp_path / "hill.py").write_text(PROBLEM)
    (tmp_path / "shape.py").write_text("def height(x):\n    return -x\n")
    (tmp_path / "offset").write_text("0")
    ring = new_ring(search, peers)
    ring.start()
    ring.await_evaluations(0, 5)
    return ring


def edit(folder, name, text):
    (folder / "draft").write_text(text)
    (folder / "draft").rename(folder / name)


@pytest.mark.parametrize(("what", "when"), [("module", "restart"), ("module", "recycle"), ("data", "running")])
def test_an_edited_fitness_stops_the_peer_and_adds_nothing(tmp_path, new_ring, what, when):
    ring = ring_of(tmp_path, new_ring)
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
