"""A peer is killed while a result waits for a data file with a new time to be hashed, or for its repeat."""

import json
import os
from contextlib import suppress

import pytest

from evoring.model.errors import Unsure
from tests.ring.fixtures.held_results import PROBLEM, errors_after_a_kill
from tests.ring.harness import until, write_search


@pytest.mark.parametrize(
    ("steps", "is_declared"),
    [("1 read", False), ("2 read", False), ("2 read", True), ("2 read 1", False), ("2 read 1", True)],
)
def test_a_result_outlives_the_kill_only_if_its_data_was_right(tmp_path, new_ring, steps, is_declared):
    (data := tmp_path / "data.txt").write_text("1")
    declared = f"inputs = [{json.dumps(str(data))}]" * is_declared
    search = write_search(tmp_path / "project", "evaluations = 20", declared, population=4)
    (search.parent / "hill.py").write_text(PROBLEM.format(data=str(data), note=str(note := tmp_path / "note")))
    ring = new_ring(search, 1)
    ring.boot(0, env=os.environ | {"DOOMED": steps})
    until(ring.clients[0].status, "the peer to listen")
    with suppress(Unsure):
        ring.clients[0].start()
    assert ring.processes[0].wait(30) == -9 and note.is_symlink()
    if data.read_text() != "1":
        data.write_text("1")
    ring.boot(0)
    ring.await_finish(0)
    kept = [each.fitness for each in ring.clients[0].top(20).candidates]
    assert len(kept) == 20 and max(kept) < 1
    assert "2" in steps or pytest.approx(float(note.readlink().name)) in kept


def test_a_score_that_a_shared_file_has_spoilt_does_not_outlive_a_kill(tmp_path, new_ring, held):
    assert not any(errors_after_a_kill(tmp_path, new_ring, held, 1))


def test_it_outlives_a_kill_although_it_was_the_first_to_read_a_file(tmp_path, new_ring, held):
    assert errors_after_a_kill(tmp_path, new_ring, held, 0) == [0]
