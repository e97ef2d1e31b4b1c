"""An export that is killed leaves no process behind."""

import subprocess

from tests.host.support import is_alive
from tests.ring.harness import argv, evoring, until, write_search

HANGS = """

def _hang(self, candidate):
    import os
    Path("inspector").write_text(str(os.getpid()))
    time.sleep(600)

Hill.assess = _hang
"""


def test_the_process_that_scores_again_ends_with_the_command(tmp_path):
    search = write_search(tmp_path, stop="evaluations = 5", outputs=["inspector"])
    (tmp_path / "hill.py").write_text((tmp_path / "hill.py").read_text() + HANGS)
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    with subprocess.Popen(argv("export", "--dir", tmp_path / "ring", "--out", tmp_path / "export")) as export:
        pid = int(until(lambda: (told := tmp_path / "inspector").exists() and told.read_text(), "the inspector"))
        export.kill()
    until(lambda: not is_alive(pid), "its end")
