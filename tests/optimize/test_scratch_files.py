"""Evaluations that pass data through a file of a fixed name get their own scores, and no others have to wait."""

import subprocess
import sys
import time
from pathlib import Path

import pytest

import evoring
from evoring import Float


@pytest.mark.parametrize("reader", ["python", "program"])
def test_no_structure_gets_the_score_of_another(reader):
    def loss(point):
        Path("input.txt").write_text(repr(point["x"]))
        time.sleep(0.05)
        text = Path("input.txt").read_text() if reader == "python" else subprocess.check_output(["cat", "input.txt"])
        return float(text)

    found = evoring.minimize(loss, {"x": Float(1, 2)}, evaluations=30, workers=2, progress=False)
    assert (found.evaluations, found.failures) == (30, 0)
    assert [each.fitness for each in found.top] == [each.structure["x"] for each in found.top]


# In the middle of its first try at 1, another evaluator makes one try at 2.
OVERLAP = """
import fcntl, os, subprocess, sys
from pathlib import Path
from evoring.host.evaluator.scratch import Scratch

def run(command, **options):
    return subprocess.run(command, shell=True, text=True, **{{"stdout": subprocess.PIPE}} | options).stdout

def evaluate(x, middle):
    {before}
    middle()
    return float({after})

def other():
    tries.append(1)
    if len(tries) == 1:
        os.write(start, b".")
        os.read(ended, 1)

(started, start), (ended, end), tries = os.pipe(), os.pipe(), []
if os.fork() == 0:
    os.read(started, 1)
    Scratch(int).undisturbed(lambda: evaluate(2, int), lambda: os._exit(0))
    os._exit(0)
os.close(end)
scratch = Scratch(int)
for _ in range({earlier}):
    scratch.undisturbed(lambda: evaluate(0, int), int)
print(scratch.undisturbed(lambda: evaluate(1, other), int), len(tries))
"""
WRITE = "Path('f').write_text(str(x))"
OUTPUT = "run(f'echo {x} > f')", "Path('f').read_text()"
SCRATCH = {
    "read back": (WRITE, "Path('f').read_text()"),
    "named to a program": (WRITE, "run('cat f')"),
    "found by a program, and removed": (WRITE, "[run('sh sim'), Path('f').unlink(True)][0] or 0"),
    "written by a program": OUTPUT,
}
OTHERS = {
    "an output": (WRITE, "x"),
    "an output beside a program": ("Path('notes').write_text(str(x))", "run(f'echo {x}')"),
    "a program's log": ("run('echo a', stdout=open('log', 'w'))", "x"),
    "a log that is read": ("print(x, file=open('f', 'a'), flush=True)", "Path('f').read_text() and x"),
    "a cache that is updated": (f"Path('f').read_text(); {WRITE}", "Path('f').read_text() and x"),
    "a renamed file": ("Path(f'{x}').write_text('a'); os.replace(f'{x}', 'f')", "Path('f').read_text() and x"),
    "a name of its own": ("Path(f'{x}').write_text(str(x))", "run(f'cat {x}')"),
    "under a lock": (f"fcntl.flock(lock := open('sim'), fcntl.LOCK_EX); {WRITE}; open('f').read(); lock.close()", "x"),
}


def overlapped(before, after, earlier=1):
    """The score of 1, and the tries that it took."""
    Path("f").write_text("0")
    Path("sim").write_text("cat f")
    script = OVERLAP.format(before=before, after=after, earlier=earlier)
    return subprocess.check_output([sys.executable, "-c", script], text=True, timeout=120).split()


@pytest.mark.parametrize("kind", SCRATCH)
def test_an_evaluation_whose_scratch_file_another_has_used_is_made_again(kind):
    assert overlapped(*SCRATCH[kind]) == ["1.0", "2"]


@pytest.mark.parametrize("kind", OTHERS)
def test_other_files_cost_no_evaluation(kind):
    assert overlapped(*OTHERS[kind]) == ["1.0", "1"]
