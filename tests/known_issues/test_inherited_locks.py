"""`minimize` evaluates in forks of its caller, which some objects refuse to serve."""

import subprocess
import sys
from pathlib import Path

from tests.known_issues.verdict import demand, known
from tests.ring.harness import PATIENCE_S

SCRIPT = """
import os, threading, evoring

class Lock:  # it refuses a fork and cannot be pickled
    def __init__(self):
        self.maker, self.guard = os.getpid(), threading.RLock()

    def held(self):
        if self.maker != os.getpid():
            raise RuntimeError("the lock was inherited across fork")
        return self.guard

LOCK = Lock()

def loss(x):
    with LOCK.held():
        return x

assert loss(0.5) == 0.5
assert not evoring.minimize(loss, evoring.Float(0, 1), evaluations=4, workers=1).failures
"""


@known("neither a fork nor a new process makes a script's objects anew")
def test_a_script_may_use_a_global_lock_that_refuses_forks():
    Path("search.py").write_text(SCRIPT)
    done = subprocess.run([sys.executable, "search.py"], capture_output=True, text=True, timeout=PATIENCE_S)
    is_refused = any(each in done.stderr for each in ("fails in a fork of this program", "inherited across fork"))
    demand(not (done.returncode and is_refused), done.stderr)
    assert done.returncode == 0, done.stderr
