"""The changelog's step for a run that has been continued until its archive is full."""

import re

from tests.ring.fixtures.upgrade_steps import edit, goes_further
from tests.ring.harness import evoring, until, write_search


def test_a_run_that_is_refused_for_room_goes_on_after_the_step(tmp_path, release, launch):
    search, ring, old = write_search(tmp_path, stop="evaluations = 40"), tmp_path / "ring", release("ec17ae2")
    edit(tmp_path / "hill.py", "else 0.25", "else 1e6")  # so that each finish has new leaders
    edit(tmp_path / "hill.py", "rng.gauss(0, 0.3)", "rng.uniform(10, 11)")
    edit(search, "size = 20", "size = 20\ndisk_mb = 0.1")
    evoring("run", search, "--peers", 1, "--dir", ring, env=old)
    edit(search, "evaluations = 40", "evaluations = 100")
    evoring("run", search, "--dir", ring, env=old)

    edit(search, "evaluations = 100", "evaluations = 200")
    said = evoring("run", search, "--dir", ring, code=2).stderr
    setting = re.search(r"configure (archive\.disk_mb=\d+)", said)[1]
    serving = launch("run", "--keep-serving", dir=ring)
    until(serving.folder.any_running, "the peer")
    evoring("configure", "--dir", ring, setting, "--wait", 60)
    serving.process.terminate()
    serving.process.wait(60)
    goes_further(search, ring)
