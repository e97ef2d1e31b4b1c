"""In a finished ring, a launcher whose peer stays a member exits with 0 only if nobody was to stay."""

import os
import signal

import pytest

from tests.ring.fixtures.changes import ANYWHERE
from tests.ring.harness import evoring, until, write_search


def finished_ring(tmp_path, launch, peers, grace_s):
    run_file, folder = tmp_path / "run.toml", tmp_path / "ring"
    evoring("init", write_search(tmp_path, "evaluations = 5"), "--out", run_file)
    leaving = (*ANYWHERE, "--leave-on-exit", "--grace-s", grace_s)
    launchers = [launch("launch", run_file, *leaving, "--machine", machine, dir=folder) for machine in range(peers)]
    evoring("start", "--dir", folder, "--min-peers", peers, "--wait", 60)
    logs = [folder / f"peer-m{machine}.log" for machine in range(peers)]
    until(lambda: all("The run has finished" in log.read_text() for log in logs), "the finish")
    return launchers


@pytest.mark.deadline
def test_one_that_could_not_leave_says_so(tmp_path, launch):
    silent, noticed = finished_ring(tmp_path, launch, 2, grace_s=6)
    os.kill(silent.pids()["m0"], signal.SIGSTOP)
    noticed.process.terminate()
    assert "did not leave the ring" in noticed.wait(code=3)


def test_the_last_member_has_nobody_to_leave(tmp_path, launch):
    (last,) = finished_ring(tmp_path, launch, 1, grace_s=60)
    last.process.terminate()
    assert "did not leave" not in last.wait()
