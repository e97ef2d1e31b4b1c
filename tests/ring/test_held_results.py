"""A peer is killed while a result waits for a data file with a new time to be hashed, or for its repeat."""

import json
import os
from contextlib import suppress

import pytest

from evoring.evaluate.watch import scratch
from evoring.model.candidate import structure_id
from evoring.model.errors import Unsure
from tests.ring.harness import until, write_search

PROBLEM = """
import json, os, sys
from pathlib import Path
from evoring import Result

class Hill:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random()

    def evaluate(self, x, parents):
        data, steps = Path({data!r}), os.getenv("DOOMED", "") * bool(parents and not os.getenv("EVORING_CHECK"))
        for step in steps.split() or ["read"]:
            if step == "read":
                gain = float(data.read_text())
            else:  # unseen, as by the user
                os.system(f"printf {{step}} | tee {{data}}*; touch -d @1000000000 {{data}}*")
        if steps:
            os.symlink(json.dumps(x), {note!r})
            sys.addaudithook(lambda event, args: event == "open" and str(args[0]) == str(data) and kill())
        return Result(x + gain - 1)

def kill():
    os.kill(int(os.environ["EVORING_PEER_PID"]), 9)
    os._exit(1)
"""
SHARING = """
def evaluate(self, x, parents):
    data, note, shared = Path({data!r}), Path({note!r}), Path({data!r} + ".shared")
    if note.is_symlink() and note.readlink().name == json.dumps(x):
        if os.getenv("DOOMED"):
            kill()
        assert os.getenv("EVORING_CHECK"), "it is evaluated anew"
    elif parents and os.getenv("DOOMED") and not (os.getenv("EVORING_CHECK") or note.is_symlink()):
        shared.write_text(data.read_text()), shared.read_text()
        os.symlink(json.dumps(x), note)
        return Result(x + float(os.environ["DOOMED"]))
    return Result(x)

Hill.evaluate = evaluate
"""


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


def errors_after_a_kill(tmp_path, new_ring, held, error):
    """Of the kept results of a structure that read a new file, shared another, and was killed in its repeat."""
    (data := tmp_path / "data.txt").write_text("1")
    held.enter_context(scratch._claim(f"{data}.shared"))  # as another evaluator would
    search, note = write_search(tmp_path / "project", "evaluations = 20", population=4), tmp_path / "note"
    (search.parent / "hill.py").write_text((PROBLEM + SHARING).format(data=str(data), note=str(note)))
    ring = new_ring(search, 1)
    ring.boot(0, env=os.environ | {"DOOMED": str(error)})
    until(ring.clients[0].status, "the peer to listen")
    with suppress(Unsure):
        ring.clients[0].start()
    assert ring.processes[0].wait(30) == -9
    ring.boot(0)
    ring.await_finish(0)
    x = float(note.readlink().name)
    return [each.fitness - x for each in ring.clients[0].top(30).candidates if each.id == structure_id(x).hex()]


def test_a_score_that_a_shared_file_has_spoilt_does_not_outlive_a_kill(tmp_path, new_ring, held):
    assert not any(errors_after_a_kill(tmp_path, new_ring, held, 1))
