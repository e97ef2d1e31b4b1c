"""A lock of the `filelock` package refuses every fork of its maker, and `minimize` evaluates in forks."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.ring.fixtures.install import pip
from tests.ring.harness import PATIENCE_S

SCRIPT = """
import os, random, sys, time, evoring, filelock

LOCKS = filelock.FileLock("../hard.lock", timeout=30), filelock.SoftFileLock("../soft.lock", timeout=30)

def loss(x):
    for lock in LOCKS:
        with lock:
            os.mkdir(inside := lock.lock_file + ".inside")
            time.sleep(0.1)
            os.rmdir(inside)
    return x + random.random()

loss(0.5)
options = dict(noisy=True, reevaluations=0, dir="a")
found = evoring.minimize(loss, evoring.Float(0, 1), evaluations=int(sys.argv[1]), workers=2, **options)
assert not found.failures
"""


@pytest.mark.usefixtures("package_index")
def test_global_locks_keep_evaluations_apart_and_the_search_resumes(tmp_path):
    pip("install", "--target", site := tmp_path / "site-packages", "filelock==4.8.0")
    Path("project").mkdir(), Path("project/tune.py").write_text(SCRIPT)
    options = {"cwd": "project", "env": os.environ | {"PYTHONPATH": str(site)}, "timeout": PATIENCE_S}
    for evaluations in ("12", "16"):
        done = subprocess.run([sys.executable, "tune.py", evaluations], capture_output=True, text=True, **options)
        assert done.returncode == 0, done.stderr
    assert "resuming the search" in done.stderr
