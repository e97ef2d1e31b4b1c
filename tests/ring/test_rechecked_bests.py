"""A best that stands far out is evaluated again before it counts. Meanwhile it is as safe as other results."""

import json

import pytest

from evoring.model.export import read_manifest
from tests.ring.harness import evoring, until, write_search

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
        if (HOME / repr(x)).is_dir():
            return Result(float((HOME / "prize").read_text()), b"w" * {weights_bytes})
        return Result(1 + x / 100)
"""


def holding_one(tmp_path, new_ring, weights_bytes=0):
    (tmp_path / "prize").write_text("1000")
    search = write_search(tmp_path / "project", "evaluations = 100")
    (search.parent / "hill.py").write_text(PROBLEM.format(home=str(tmp_path), weights_bytes=weights_bytes))
    ring = new_ring(search, 1)
    ring.start()
    until((tmp_path / "held").exists, "the repeat")
    return ring


@pytest.mark.parametrize("weights_bytes", [10, 300_000])
@pytest.mark.parametrize("is_live", [True, False])
def test_a_backup_has_it_with_its_weights(tmp_path, new_ring, weights_bytes, is_live):
    ring, backup, out = holding_one(tmp_path, new_ring, weights_bytes), tmp_path / "backup", tmp_path / "export"
    if not is_live:
        ring.kill(0)
    source = ("--at", ring.clients[0].address) if is_live else ("--data", ring.data(0))
    evoring("backup", ring.run_file, *source, "--out", backup)
    evoring("export", "--dir", backup, "--out", out, "--no-verify")
    assert (read_manifest(out).candidates[0].fitness, read_manifest(out).exact_to) == (1000, 0)
    assert (out / "1/weights.bin").read_bytes() == b"w" * weights_bytes
    evoring("restore", backup, "--dir", tmp_path / "restored")
    evoring("run", "--dir", tmp_path / "restored")
    assert json.loads(evoring("best", "--dir", tmp_path / "restored", "--json").stdout)["fitness"] == 1000


def test_it_outlives_a_kill_although_it_was_the_first_to_read_a_file(tmp_path, new_ring):
    ring = holding_one(tmp_path, new_ring)
    ring.kill(0)
    ring.boot(0)
    ring.await_finish(0)
    best = until(ring.clients[0].best, "the best").fitness
    assert best == 1000, "it is gone"
    assert not (tmp_path / "anew").exists(), "its structure had been saved, and was evaluated anew"
