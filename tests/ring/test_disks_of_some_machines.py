"""The disks in a folder of `launch` stand for the ring only if it cannot be running without them."""

import pytest

from evoring.launch.takeover import life_lock
from tests.ring.fixtures.disks_of_some_machines import (
    finished,  # noqa: F401
    one_machine,  # noqa: F401
)
from tests.ring.harness import ask, evoring

# ruff: noqa: F811


@pytest.mark.parametrize("command", ["history --out h.csv", "failures", "export", "plot", "reevaluate"])
def test_one_machine_of_three_is_refused(one_machine, command):
    said = evoring(*command.split(), "--dir", one_machine, code=1, cwd=one_machine.parent).stderr
    assert "may be running" in said and f"--data {one_machine}/peer-0" in said


@pytest.mark.parametrize("remedy", [("--partial",), ("--data", "peer-0")])
def test_what_is_read_all_the_same_is_called_incomplete(one_machine, remedy):
    exported = ask("export", "--dir", ".", *remedy, cwd=one_machine)
    assert exported["candidates"] and exported["exact_to"] == 0
    assert "1 of 3" in ask("history", "--dir", ".", "--out", "h.csv", *remedy, cwd=one_machine)["notes"][-1]


def test_a_peer_that_outstays_the_finished_ring_keeps_nobody_from_reading_it(finished, tmp_path):
    with life_lock(finished.data(0)):
        exported = ask("export", "--dir", finished.path, "--out", tmp_path / "out")
        assert exported["exact_to"] and exported["candidates"][0]["id"] == ask("best", "--dir", finished.path)["id"]
        history = ask("history", "--dir", finished.path, "--out", tmp_path / "h.csv")
        assert history["rows"] >= 30 and not history["notes"]
