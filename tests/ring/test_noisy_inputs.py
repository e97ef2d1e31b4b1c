"""A noisy run without a snapshot is held to the code and data that Python is seen to read, and to no output."""

import os
import shutil

import pytest
from msgspec.structs import replace

from evoring.cli.init import new_run
from evoring.evaluate.checks.check import Passes
from evoring.evaluate.checks.memory import recall
from evoring.evaluate.protocol import OUTPUT
from evoring.model.files import load_search, write_run
from evoring.results import reference
from tests.ring.harness import ask, evoring, until, write_search

PROBLEM = """\
import os, subprocess, sys, time
from pathlib import Path
import evoring

class Hill:
    def __init__(self):
        self.outside = [each.read_text() for each in Path("..", "sets").iterdir()]

    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        time.sleep(float(os.environ.get("SLEEP", 0.05)))
        while os.path.exists(os.environ.get("GATE", "")):
            time.sleep(0.01)
        if "INFEASIBLE" in os.environ:
            raise evoring.Infeasible("no")
        import late
        subprocess.run([sys.executable, "-S", "train.py", "epochs.log"], check=True)
        [each.read_text() for each in sorted(Path("data").iterdir())]
        with open("results.csv", "a") as file:
            print(structure, file=file)
        return evoring.Result(structure["x"])
"""
SCRIPT = """\
import model, sys
open(sys.argv[1], "a").write(".")
open("labels.txt").read()
open("train.log", "a").write(".")
"""
FILES = ("late.py", "train.py", "model.py", "labels.txt", "data/45", "../sets/a")
LOGS = ("results.csv", "train.log", "epochs.log")


def project(tmp_path, *others):
    home = tmp_path / "home" / "project"
    (home / "data").mkdir(parents=True)
    (home.parent / "sets").mkdir()
    search = write_search(home, problem="noisy = true")
    for name in (*FILES, *others, *(f"data/{n:02}" for n in range(50))):
        (home / name).write_text(SCRIPT if name == "train.py" else "1\n")
        os.utime(home / name, (1e9, 1e9))
    (home / "hill.py").write_text(PROBLEM)
    return search


def slow_ring(tmp_path, new_ring, monkeypatch, *others, peers=1):
    """`init` has seen no evaluation end."""
    ring = new_ring(project(tmp_path, *others), peers)
    with monkeypatch.context() as patch:
        patch.setattr(reference, "SLOW_REFERENCE_S", 0.1)
        patch.setenv("SLEEP", "3600")
        ring.drop_the_snapshot()
    if peers == 1:
        ring.start()
    return ring


def boot_a_copy(ring, peer, tmp_path, edited, env=None):
    copy = shutil.copytree(tmp_path / "home", tmp_path / f"copy-{peer}") / "project"
    if edited:
        (copy / edited).write_text("2\n")
    write_run(replace(ring.run, problem=replace(ring.run.problem, directory=str(copy))), copy / "run.toml")
    ours, ring.run_file = ring.run_file, copy / "run.toml"
    ring.boot(peer, env=env)
    ring.run_file = ours


def join_from_a_copy(ring, tmp_path, edited):
    (peer,) = ring.add(1)
    boot_a_copy(ring, peer, tmp_path, edited)
    until(lambda: ring.processes[peer].poll() is not None or ring.events(peer, "joined"), "a verdict")
    return peer


@pytest.mark.parametrize("edited", ["late.py", "train.py", "data/45", "../sets/a"])
def test_a_newcomer_with_another_file_is_refused(tmp_path, new_ring, monkeypatch, edited):
    ring = slow_ring(tmp_path, new_ring, monkeypatch)
    peer = join_from_a_copy(ring, tmp_path, edited)
    assert not ring.events(peer, "applying") and ring.processes[peer].wait(60) == 2
    assert "its code or data has changed" in (ring.folder / f"peer-{peer}.log").read_text()


def test_a_founder_is_held_to_the_data_that_another_has_read_first(tmp_path, new_ring, monkeypatch):
    ring = slow_ring(tmp_path, new_ring, monkeypatch, peers=2)
    (gate := tmp_path / "gate").touch()
    boot_a_copy(ring, 1, tmp_path, "data/45", os.environ | {"GATE": str(gate)})
    os.utime(tmp_path / "copy-1" / "project" / "data" / "45", (1e9, 1e9))
    ring.boot(0)
    until(lambda: all(client.status() for client in ring.clients), "both to listen")
    evoring("start", *ring.at)
    ring.await_evaluations(0, 1)
    gate.unlink()
    assert ring.processes[1].wait(30) == 2


def test_the_problems_own_log_locks_nobody_out(tmp_path, new_ring, monkeypatch):
    ring = slow_ring(tmp_path, new_ring, monkeypatch, *LOGS)
    until(lambda: recall(ring.data(0), Passes).files.get("epochs.log") == OUTPUT, "the last output to be known")
    ring.kill(0)
    ring.boot(0, env=os.environ | {"HOSTNAME": "another"})
    until(lambda: len(ring.events(0, "fitness_verified")) == 2 or ring.events(0, "fitness_differs"), "the check")
    assert not ring.events(0, "fitness_differs")
    assert ring.events(join_from_a_copy(ring, tmp_path, None), "joined")


def test_a_script_that_is_edited_under_a_running_peer_stops_it(tmp_path, new_ring):
    ring = new_ring(search := project(tmp_path), 1)
    ring.drop_the_snapshot()
    ring.start()
    (search.parent / "train.py").write_text("2\n")
    assert ring.processes[0].wait(30) == 2


def test_a_run_whose_first_structures_are_infeasible_has_a_hash(tmp_path, monkeypatch):
    monkeypatch.setenv("INFEASIBLE", "1")
    assert new_run(load_search(project(tmp_path)), None).reference.hashes


def test_reevaluate_uses_the_runs_own_code(tmp_path):
    search, dir = write_search(tmp_path, "evaluations = 10", "noisy = true"), tmp_path / "ring"
    evoring("run", search, "--peers", 1, "--dir", dir)
    source = (tmp_path / "hill.py").read_text()
    (tmp_path / "hill.py").write_text("# a comment\n" + source)
    evoring("reevaluate", "--dir", dir, "--evaluations", 8)
    (tmp_path / "hill.py").write_text(source.replace("sign=1", "sign=-1"))
    winner = ask("reevaluate", "--dir", dir, "--evaluations", 8)["reevaluated"][0]
    assert winner["mean"] == pytest.approx(winner["archived_fitness"])
