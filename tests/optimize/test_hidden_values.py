"""The fingerprint sees values wherever a function keeps them, and takes no bystander for one."""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

import evoring
from evoring import Float
from evoring.evaluate.project.contents import digest
from evoring.host.folder import SPOOL
from evoring.launch.folder import RingFolder
from evoring.optimize import outcome
from evoring.optimize.launcher import _recording_function
from evoring.optimize.resuming import additions
from evoring.optimize.resuming.fingerprint import Fingerprint
from evoring.optimize.shipping.packing import shipment
from evoring.optimize.task import Task
from tests.disks import from_disks

CHANGED = {
    "decorated method": """
def timed(method):
    return functools.wraps(method)(lambda *given: method(*given))
class Trainer:
    def __init__(self, penalty): self.penalty = penalty
    @timed
    def loss(self, x): return self.penalty
f = Trainer(CALL).loss
""",
    "made class": "K = dataclasses.make_dataclass('K', [('k', int, CALL)])\ndef f(x): return K().k",
    "future": "data = concurrent.futures.Future()\ndata.set_result(CALL)\ndef f(x): return data.result()",
    "copied variable": "os.environ['PENALTY'] = str(CALL)\ndef f(x): return os.environ.copy()['PENALTY']",
    "formula": "start = CALL\ndef f(x): return fit('y ~ I(x if x > start else 0) + Q(\"a b\")')",
}
SAME = {
    "prose": "start = CALL\ndef f(x):\n    'Takes ~2 s from a cold start.'",
    "console": "import rich.console\nconsole = rich.console.Console()\ndef f(x): console.print(x)",
}


@pytest.mark.parametrize("case", [*CHANGED, *SAME])
def test_a_change_is_seen_only_where_the_function_reaches(case, monkeypatch):
    def prints(call):
        members = {"__name__": "__main__", "CALL": call}
        exec("import concurrent.futures, dataclasses, functools, os\n" + (CHANGED | SAME)[case], members)
        return Fingerprint(members["f"], {}).prints

    monkeypatch.setenv("PENALTY", "")
    assert not any(prints(0).since(prints(0)))
    assert any(prints(1).since(prints(0))) == (case in CHANGED)


def test_a_path_below_the_home_folder_is_no_copy_of_the_environment(monkeypatch, tmp_path):
    monkeypatch.setenv("HOME", "/home/somebody")
    places = {"DATA_HOME": os.path.expanduser("~/data")}
    assert shipment(Task(lambda x: len(places), Float(0, 1), {}, False, tmp_path), []).files


SCRIPT = """
import evoring, glob, random

def loss(x):
    return x + sum(float(open(each).read()) for each in glob.glob("fold*.csv")) + random.random() / 10

evoring.minimize(loss, evoring.Float(0, 1), evaluations=3, workers=1, noisy=True, reevaluations=0, dir="a")
"""


def test_only_a_file_that_the_function_would_list_is_added_data():
    def call():
        return subprocess.run([sys.executable, "tune.py"], capture_output=True, text=True, timeout=90)

    Path("tune.py").write_text(SCRIPT)
    Path("fold1.csv").write_text("1")
    assert call().returncode == 0
    Path("results.csv").write_text("1")
    assert call().returncode == 0
    Path("fold2.csv").write_text("1")
    assert "fold2.csv" in call().stderr


def test_a_call_that_is_killed_has_not_forgotten_the_listings(tmp_path):
    outcome.save_function(folder := RingFolder(tmp_path), outcome.Function(listings={"*.txt": ["a.txt"]}))
    with _recording_function(folder, SimpleNamespace(prints=None, outline=None, scratch=str(tmp_path))):
        assert outcome.saved_function(folder).listings == {"*.txt": ["a.txt"]}


def test_the_outputs_of_a_killed_call_are_no_added_data(tmp_path):
    Path("own.txt").touch()
    Path("added.txt").touch()
    (tmp_path / additions._KNOWN).write_bytes(digest(os.path.abspath("own.txt"), 8))
    (tmp_path / additions._KINDS).write_text(os.path.abspath("*.txt") + "\0")
    assert additions.since(additions.after_a_kill(str(tmp_path), {}), {}, []) == ["added.txt"]


def constrained(x):
    return evoring.Result(x, weights=b"w", violation=float(x < 0.3))


def test_an_earlier_result_with_a_violation_costs_no_exact_rank():
    evoring.minimize(constrained, Float(0, 1), evaluations=8, workers=1, dir="a", points=[0.0, 0.5])
    shutil.rmtree(Path("a/peer-0", SPOOL))  # which has the weights of only the last few evaluations
    evoring.minimize(constrained, Float(0, 2), evaluations=2, workers=1, dir="b", start_from="a")
    folder = RingFolder(Path("b"))
    assert from_disks(folder.load_run(), folder.all_data(), 1).exact_to
