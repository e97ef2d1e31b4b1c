"""Data that the function opens for update, as `np.memmap` does by default, is watched on resuming."""

import subprocess
import sys

from evoring.optimize.inputs import Read, gathered

FUNCTION = """
import pathlib, time
from evoring.optimize.inputs import Recorder
Recorder(pathlib.Path(), time.time_ns()).is_on = True
open("data.bin", "r+b").read()
"""


def test_a_file_that_is_open_for_update_is_a_hint(tmp_path):
    (data := tmp_path / "data.bin").write_bytes(b"1")
    subprocess.run([sys.executable, "-c", FUNCTION], cwd=tmp_path, check=True)
    assert gathered(tmp_path, Read()) == Read({}, {str(data): data.stat().st_mtime_ns})
