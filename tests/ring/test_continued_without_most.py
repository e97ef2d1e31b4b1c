"""The folders that `recover` gave up say for ever that the run has finished."""

import shutil

from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.results.ending import has_exited
from tests.ring.fixtures.changes import ANYWHERE
from tests.ring.harness import evoring, until, write_search


def test_a_run_that_goes_on_after_recover_has_not_exited(tmp_path, launch):
    folder = RingFolder(tmp_path / "ring")
    evoring("run", write_search(tmp_path, "evaluations = 30"), "--peers", 3, "--dir", folder.path)
    run_file = shutil.copy(folder.run_file, tmp_path / "run.toml")
    ring = launch("launch", run_file, "--ids", 0, *ANYWHERE, dir=folder.path)
    until(lambda: ring.ask(0, Client.status).state == "finished", "the one peer to answer")
    assert has_exited(folder.load_run(), folder)
    evoring("recover", "--dir", folder.path, "--confirm", "--wait", 60)
    evoring("continue", "--dir", folder.path, "--evaluations", 1_000_000, "--wait", 60)
    assert not has_exited(folder.load_run(), folder)
