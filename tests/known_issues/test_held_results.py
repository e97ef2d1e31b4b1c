"""A result waits in memory alone while a data file with a new time is hashed."""

import json
import os
from contextlib import suppress

from evoring.model.errors import Unsure
from tests.known_issues.verdict import demand, known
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
        (data := Path({data!r})).read_text()
        if os.getenv("DOOMED") and not os.getenv("EVORING_CHECK") and parents:
            os.symlink(json.dumps(x), {note!r})
            os.utime(data, (1e9, 1e9))
            sys.addaudithook(lambda event, args: event == "open" and str(args[0]) == str(data) and kill())
        return Result(x)

def kill():
    os.kill(int(os.environ["EVORING_PEER_PID"]), 9)
    os._exit(1)
"""


@known("a result is spooled only once its data has been vouched for")
def test_a_finished_result_outlives_a_kill_while_its_unchanged_data_is_hashed(tmp_path, new_ring):
    (data := tmp_path / "data.txt").write_text("1")
    search = write_search(tmp_path / "project", "evaluations = 20", f"inputs = [{json.dumps(str(data))}]", population=4)
    (search.parent / "hill.py").write_text(PROBLEM.format(data=str(data), note=str(note := tmp_path / "note")))
    ring = new_ring(search, 1)
    ring.boot(0, env=os.environ | {"DOOMED": "1"})
    until(ring.clients[0].status, "the peer to listen")
    with suppress(Unsure):
        ring.clients[0].start()
    assert ring.processes[0].wait(30) == -9 and note.is_symlink()
    ring.boot(0)
    ring.await_finish(0)
    kept = [each.fitness for each in ring.clients[0].top(20).candidates]
    assert len(kept) == 20
    demand(float(note.readlink().name) in kept, kept)
