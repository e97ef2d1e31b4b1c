"""A noisy run without a snapshot is held to the code and data that Python is seen to read, and to no output."""

import os

import pytest

from evoring.cli.init import new_run
from evoring.evaluate.checks.memory import recall
from evoring.evaluate.checks.state import Passes
from evoring.evaluate.protocol import OUTPUT
from evoring.model.files import load_search
from evoring.results import reference
from tests.ring.fixtures.noisy_inputs import boot_a_copy, project
from tests.ring.harness import ask, evoring, until, write_search

LOGS = ("results.csv", "train.log", "epochs.log")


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
