"""Evaluations pass data through a file of one name."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import evoring
from evoring import Float
from tests.known_issues.verdict import demand, known
from tests.ring.harness import until


def loss(point):
    """The first call reads only once another has written."""
    file, mine, deadline = Path("input.txt"), repr(point["x"]), time.monotonic() + 60
    try:
        os.mkdir("first")
    except FileExistsError:
        while not Path("first/read").exists() and time.monotonic() < deadline:
            file.write_text(mine)
            time.sleep(0.05)
        return point["x"]
    file.write_text(mine)
    while (text := file.read_text()) in (mine, "") and time.monotonic() < deadline:
        time.sleep(0.01)
    Path("first/read").touch()
    return float(text)


@known("no noisy score shows a clash")
@pytest.mark.filterwarnings("ignore:no leader of this noisy search")
def test_no_structure_gets_the_score_of_another():
    options = {"noisy": True, "reevaluations": 0}
    found = evoring.minimize(loss, {"x": Float(1, 2)}, evaluations=8, workers=2, progress=False, **options)
    scores = [(each.structure["x"], each.fitness) for each in found.top]
    demand(all(x == fitness for x, fitness in scores), scores)


GUARDED = """
import fcntl, os, signal, time, evoring
from pathlib import Path

def loss(x):
    with open("lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        Path("input.txt").write_text(repr(x))
        x = float(Path("input.txt").read_text())
    time.sleep(4)
    os.makedirs(f"{'repeated' if 'EVORING_CHECK' in os.environ else 'ended'}/{x}", exist_ok=True)
    return x

signal.signal(signal.SIGINT, signal.default_int_handler)
evoring.minimize(loss, evoring.Float(0, 100), evaluations=7, workers=3, dir="search", version="1")
"""


@known("a result that waits for its repeat is only in the spool", strict=False)
def test_ctrl_c_saves_the_results_that_are_being_repeated():
    Path("go.py").write_text(GUARDED)
    with subprocess.Popen([sys.executable, "go.py"]) as caller:
        until(lambda: len(list(Path().glob("ended/*"))) >= 3, "three results")
        time.sleep(1)
        caller.send_signal(signal.SIGINT)
    saved = evoring.load("search").evaluations
    demand(saved >= 3, saved)
