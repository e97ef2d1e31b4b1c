import subprocess
import sys

from evoring.launch.folder import RingFolder
from evoring.launch.supervisor import Plan, Supervisor
from tests.ring.harness import PATIENCE_S, write_search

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
