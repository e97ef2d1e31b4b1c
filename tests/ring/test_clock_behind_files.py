"""A machine whose clock is behind the times of the project's files, as with a file server that runs ahead."""

import subprocess
import sys

PROBLEM = """
import time
from pathlib import Path
from evoring import Result

now_ns, by_clock_ns = time.time_ns, time.clock_gettime_ns
time.time_ns = lambda: now_ns() - 120 * 10**9
time.clock_gettime_ns = lambda clock: by_clock_ns(clock) - 120 * 10**9

class Hill:
    def random(self, rng): return rng.uniform(-10, 10)
    def breed(self, parents, rng): return parents[0].structure + rng.gauss(0, 0.1)
    def evaluate(self, x, parents): return Result(-abs(x - float(Path("peak.txt").read_text())))
"""


def test_a_run_finishes_although_its_files_seem_to_come_from_the_future(tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "hill.py").write_text(PROBLEM)
    (project / "peak.txt").write_text("3")
    (project / "search.toml").write_text('[problem]\nfactory = "hill:Hill"\n[stop]\nevaluations = 50\n')
    command = [sys.executable, "-m", "evoring", "run", "search.toml", "--peers", "1", "--dir", "../ring"]
    done = subprocess.run(command, cwd=project, capture_output=True, text=True, timeout=200)
    assert done.returncode == 0, done.stderr
