"""A library that `pip install --target` has put on PYTHONPATH is no code of the user's."""

import os
import subprocess
import sys

from tests.known_issues.verdict import demand, known

SCRIPT = """\
import library
from evoring.optimize.resuming.fingerprint import Fingerprint

print(*Fingerprint(lambda p: library.fit(p), {}).prints.sure)
"""


@known("only the folders of a Python's own installation, and those named site-packages, count as installed")
def test_a_library_in_a_target_folder_counts_by_its_version(tmp_path):
    def hashed_from(folder):
        (record := folder / "library-1.0.dist-info/RECORD").parent.mkdir(parents=True)
        record.write_text("library.py,,\n")
        (folder / "library.py").write_text("__version__ = '1.0'\ndef fit(p): return solve(p)\ndef solve(p): return 1\n")
        variables = os.environ | {"PYTHONPATH": str(folder)}
        return subprocess.check_output([sys.executable, "-c", SCRIPT], env=variables, text=True)

    assert "solve" not in hashed_from(tmp_path / "site-packages")
    demand("solve" not in hashed_from(tmp_path / "libraries"), "all the code that the function reaches there is hashed")
