"""In a noisy run, neither a wrong founder nor the problem's own cache has a right machine refused."""

import os

import pytest

from tests.ring.fixtures import noisy_outputs as noisy_outputs_fixtures
from tests.ring.fixtures.noisy_inputs import boot_a_copy, project
from tests.ring.harness import evoring, until


@pytest.mark.parametrize("edited", ["data/45", "model.py", "labels.txt"])
def test_a_right_founder_stays_though_a_wrong_one_starts_first(tmp_path, new_ring, edited):
    ring = new_ring(project(tmp_path), 2)
    boot_a_copy(ring, 1, tmp_path, edited)
    assert ring.processes[1].wait(60) == 2 and f"differs in {edited}." in (tmp_path / "peer-1.log").read_text()
    boot_a_copy(ring, 0, tmp_path, None)
    until(lambda: ring.events(0, "fitness_verified"), "the right one to pass")


def test_a_cache_that_another_peer_is_rebuilding_stops_nobody(tmp_path, new_ring):
    line = '"REBUILDS" in os.environ and (Path("file").write_text("2"), time.sleep(600)); Path("file").read_text()'
    ring = new_ring(noisy_outputs_fixtures.project(tmp_path / "home", line), 1)
    ring.drop_the_snapshot()
    ring.boot(0, env=os.environ | {"REBUILDS": "1"})
    evoring("start", *ring.at, "--wait", 60)
    until(lambda: (tmp_path / "home" / "file").read_text() == "2", "the new cache")
    ring.boot(*ring.add(1))
    until(lambda: ring.events(1, "fitness_differs") or ring.events(1, "joined"), "a verdict")
    assert not ring.events(1, "fitness_differs")
