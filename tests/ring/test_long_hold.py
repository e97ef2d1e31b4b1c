import subprocess
import sys

from evoring.launch.folder import RingFolder
from evoring.launch.supervisor import Plan, Supervisor
from tests.ring.harness import PATIENCE_S, evoring, write_search

HELD_AT_ONCE = """
import runpy
from evoring.cli import run

def held(self, status):
    raise run._HeldTooLong("So the run stops")

run._Progress._end_a_long_hold = held
runpy.run_module("evoring", run_name="__main__")
"""


def test_a_run_that_stops_for_a_long_hold_stops_its_peers(tmp_path):
    folder, search = RingFolder(tmp_path / "ring"), write_search(tmp_path / "search")
    command = [sys.executable, "-c", HELD_AT_ONCE, "run", search, "--peers", "1", "--dir", folder.path]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    if were_left := folder.any_running():
        Supervisor(Plan(folder, folder.load_run().run_id, [0]), print, print)._stop_peers()
    assert done.returncode == 2 and "So the run stops" in done.stderr
    assert not were_left


READS_ALL = """
Hill.evaluate = lambda self, structure, parents: Result(sum(float(f.read_text()) for f in Path("data").glob("*.csv")))
"""


def test_a_run_that_is_held_from_its_start_stops_and_names_the_file(tmp_path):
    search = write_search(project := tmp_path / "search", "evaluations = 5")
    (project / "hill.py").write_text((project / "hill.py").read_text() + READS_ALL)
    (project / "data").mkdir()
    (project / "data/a.csv").write_text("1")
    evoring("init", search, "--peers", 1, "--out", run_file := tmp_path / "run.toml")
    (project / "data/b.csv").write_text("7")
    hurried = "import runpy, evoring.cli.run as run; run.HOLD_S = 1; runpy.run_module('evoring', run_name='__main__')"
    command = ["timeout", "60", sys.executable, "-c", hurried, "run", "--dir", run_file.parent]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 2 and "data/b.csv" in done.stderr.splitlines()[-1], done.stderr
    (project / "data/b.csv").unlink()
    evoring("run", "--dir", run_file.parent)


def test_so_does_one_whose_members_are_held_in_their_checks(tmp_path):
    search = write_search(project := tmp_path / "search", "evaluations = 5")
    (project / "hill.py").write_text((project / "hill.py").read_text() + READS_ALL)
    (project / "data").mkdir()
    (project / "data/a.csv").write_text("1")
    evoring("run", search, "--peers", 1, "--dir", ring := tmp_path / "ring")
    (project / "data/b.csv").write_text("7")
    (ring / "peer-0/check.passes").unlink()  # it must pass anew, as after an upgrade
    hurried = "import runpy, evoring.cli.run as run; run.HOLD_S = 1; runpy.run_module('evoring', run_name='__main__')"
    words = "continue", "--dir", ring, "--evaluations", "10"
    command = ["timeout", "60", sys.executable, "-c", hurried, *words]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 2 and "data/b.csv" in done.stderr.splitlines()[-1], done.stderr
    (project / "data/b.csv").unlink()
    evoring("run", "--dir", ring)
