"""Results of evaluations that share a file are repeated, which must not keep them from being saved."""

import signal
import subprocess
import sys
import time
from pathlib import Path

from evoring.launch.folder import RingFolder
from evoring.optimize import outcome
from tests.ring.harness import until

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


def test_ctrl_c_saves_the_results_that_are_being_repeated():
    Path("go.py").write_text(GUARDED)
    with subprocess.Popen([sys.executable, "go.py"]) as caller:
        until(lambda: len(list(Path().glob("ended/*"))) >= 3, "three results")
        time.sleep(1)
        caller.send_signal(signal.SIGINT)
    saved = outcome.stored(RingFolder(Path("search")))  # `load` has no best until a record has had its repeat
    assert saved.evaluations >= 3 and len(saved.history()) == saved.evaluations
