"""In a noisy run, neither a wrong founder nor the problem's own cache has a right machine refused."""

import os

from tests.ring import test_noisy_outputs
from tests.ring.harness import evoring, until
from tests.ring.test_noisy_inputs import boot_a_copy, slow_ring


def test_a_right_founder_stays_though_a_wrong_one_reads_the_data_first(tmp_path, new_ring, monkeypatch):
    ring = slow_ring(tmp_path, new_ring, monkeypatch, peers=2)
    (gate := tmp_path / "gate").touch()
    boot_a_copy(ring, 1, tmp_path, "data/45")
    os.utime(tmp_path / "copy-1" / "project" / "data" / "45", (1e9, 1e9))
    ring.boot(0, env=os.environ | {"GATE": str(gate)})
    until(lambda: all(client.status() for client in ring.clients), "both to listen")
    evoring("start", *ring.at)
    until(lambda: ring.events(1, "fitness_differs") or ring.evaluations(1), "the wrong one's first result")
    gate.unlink()
    until(lambda: any(ring.events(peer, "fitness_differs") for peer in ring.ids), "a verdict")
    assert not ring.events(0, "fitness_differs")


def test_a_cache_that_another_peer_is_rebuilding_stops_nobody(tmp_path, new_ring):
    line = '"REBUILDS" in os.environ and (Path("file").write_text("2"), time.sleep(600)); Path("file").read_text()'
    ring = new_ring(test_noisy_outputs.project(tmp_path / "home", line), 1)
    ring.boot(0, env=os.environ | {"REBUILDS": "1"})
    evoring("start", *ring.at, "--wait", 60)
    until(lambda: (tmp_path / "home" / "file").read_text() == "2", "the new cache")
    ring.boot(*ring.add(1))
    until(lambda: ring.events(1, "fitness_differs") or ring.events(1, "joined"), "a verdict")
    assert not ring.events(1, "fitness_differs")
