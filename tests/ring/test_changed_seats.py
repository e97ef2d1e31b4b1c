"""A wiped folder gets back the id that last ran in it, wherever and under whatever name that had joined."""

import shutil
from dataclasses import replace

import pytest

from tests.ring.harness import events, until, write_search


@pytest.fixture
def launch(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()

    def launch(name, folder, *options):
        """Runs a peer until it searches, and gives its id and the outcome of its start."""
        log = tmp_path / f"{name}.jsonl"
        own = {"listen": ring.free_address(), "http": ring.free_address(), "options": ("--events", str(log), *options)}
        process = ring.spawn(replace(ring.command(0), id=None, data=tmp_path / folder, **own), name)
        until(lambda: events(log, "restart") and events(log, "voting"), f"{name} to start")
        process.terminate()
        assert process.wait(60) == 0
        return events(log, "boot")[-1]["peer"], events(log, "restart")[0]["outcome"]

    return launch


@pytest.mark.parametrize("ran_under_the_name", [False, True])
def test_a_machine_that_joined_without_a_name_is_known_under_one(tmp_path, launch, ran_under_the_name):
    """`launch` passes its --host as that name, which it did not before format 3."""
    assert launch("first", "a") == (3, "new")
    if ran_under_the_name:
        assert launch("upgraded", "a", "--machine", "node7")[0] == 3
    shutil.rmtree(tmp_path / "a")
    id, outcome = launch("wiped", "a", "--machine", "node7")
    assert id == 3 and outcome != "new"


def test_an_id_is_known_where_a_takeover_has_moved_it(tmp_path, launch):
    assert launch("first", "peer-m0", "--machine", "one") == (3, "new")
    shutil.copytree(tmp_path / "peer-m0", tmp_path / "peer-m0.1")
    assert launch("moved", "peer-m0.1", "--machine", "other")[0] == 3
    shutil.rmtree(tmp_path / "peer-m0.1")
    id, outcome = launch("wiped", "peer-m0.1", "--machine", "other")
    assert id == 3 and outcome != "new"
