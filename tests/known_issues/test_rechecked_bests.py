"""A best that stands far out is evaluated again before it counts. Meanwhile it is less safe than other results."""

import signal
from pathlib import Path

from evoring.model.export import read_manifest
from tests.known_issues.verdict import demand, known
from tests.ring.harness import PATIENCE_S, evoring, until, write_search

PROBLEM = """
import os, time
from pathlib import Path
from evoring import Result

HOME = Path({home!r})

class Hill:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random()

    def evaluate(self, x, parents):
        if "EVORING_CHECK" not in os.environ:
            if (HOME / repr(x)).is_dir():
                (HOME / "anew").mkdir(exist_ok=True)
            with open(HOME / "calls", "a") as calls:
                if calls.write(".") and calls.tell() == 80:
                    (HOME / repr(x)).mkdir()
        elif (HOME / repr(x)).is_dir() and not (HOME / "held").is_dir():
            (HOME / "held").mkdir()
            time.sleep(600)
        time.sleep(0.02)
        return Result(float((HOME / "prize").read_text()) if (HOME / repr(x)).is_dir() else 1 + x / 100)
"""


@known("a peer serves no result that is in doubt")
def test_a_backup_of_the_live_ring_has_it(caller):
    def best_in(source):
        evoring("export", "--dir", source, "--out", out := Path(f"export-of-{source}"))
        return read_manifest(out).candidates[0].fitness

    Path("leap").mkdir()
    until(Path("held").exists, "the repeat")
    evoring("backup", "--dir", "search", "--out", "backup")
    caller.send_signal(signal.SIGINT)
    caller.wait(PATIENCE_S)
    assert best_in("search") == 0
    demand((best := best_in("backup")) == 0, best)


@known("a result whose score and inputs are both in doubt is not spooled")
def test_it_outlives_a_kill_although_it_was_the_first_to_read_a_file(tmp_path, new_ring):
    (tmp_path / "prize").write_text("1000")
    search = write_search(tmp_path / "project", "evaluations = 100")
    (search.parent / "hill.py").write_text(PROBLEM.format(home=str(tmp_path)))
    ring = new_ring(search, 1)
    ring.start()
    until((tmp_path / "held").exists, "the repeat")
    ring.kill(0)
    ring.boot(0)
    ring.await_finish(0)
    best = until(ring.clients[0].best, "the best").fitness
    assert best == 1000 or best < 2
    demand(best == 1000, "it is gone")
    demand(not (tmp_path / "anew").exists(), "its structure had been saved, and was evaluated anew")
