"""Nothing says that results are saved, or that none was lost, without evidence. A limit on files is a full disk."""

import os
import signal
import subprocess
import sys

import pytest

from evoring.host.witness import Witness
from evoring.launch.folder import RingFolder
from tests.ring.fixtures.unsaved import fill, fill_and_await_unsaved_results
from tests.ring.harness import PATIENCE_S, events, evoring, until, write_search

MINIMIZE = """
import time, evoring
def slow(point):
    time.sleep(0.05)
    return point["x"]
evoring.minimize(slow, {"x": evoring.Float(0, 1)}, dir="search", workers=1, evaluations=10**6)
"""


@pytest.mark.parametrize("how", ["run", "launch", "adopted", "killed"])
def test_a_launcher_fails_unless_its_peers_confirm_a_save(launch, tmp_path, how):
    search, folder = write_search(tmp_path), tmp_path / "ring"
    launcher = launch("run", search, "--peers", 1, dir=folder)
    launcher.await_evaluations(0, 5)
    if how in ("launch", "killed"):
        launcher.process.terminate()
        launcher.wait(130)
        options = "--host", "127.0.0.1", "--ids", 0, "--port", 0, "--http-port", 0, "--evaluators", 1
        launcher = launch("launch", folder / "run.toml", *options, "--grace-s", 60 * (how == "launch"), dir=folder)
        until(lambda: "Resumed" in launcher.output, "the peer")
    launcher.await_evaluations(0, launcher.await_evaluations(0, 1) + 1)
    if how == "killed":  # its disk hangs, so it cannot exit first
        os.mkfifo(tmp_path / "hangs")
        (tmp_path / "hangs").replace(folder / "peer-0" / "witness")
    else:
        fill(launcher.folder)
    if how == "adopted":
        launcher.kill()
        launcher = launch("run", dir=folder)
        until(lambda: "Dashboard" in launcher.output, "the next launcher")
    launcher.process.terminate()
    output = launcher.wait(1)
    assert "may be lost" in output and f"peer 0, in {folder / 'peer-0'}" in output
    assert "where they were" not in output


def test_minimize_does_not_say_saved_unless_it_is(tmp_path):
    folder = RingFolder(tmp_path / "search")
    with subprocess.Popen([sys.executable, "-c", MINIMIZE], cwd=tmp_path, stderr=subprocess.PIPE, text=True) as caller:
        try:
            until(lambda: events(folder.data(0) / "events.jsonl", "replicated"), "a result")
            fill(folder)
            caller.send_signal(signal.SIGINT)
            output = caller.communicate(timeout=PATIENCE_S)[1]
        finally:
            caller.kill()
    assert "Unsure: the latest results" in output and "stopped and saved" not in output


@pytest.mark.parametrize("fault", ["a full disk", "no room for the note", "a flipped bit", "a deleted log"])
def test_a_database_that_silently_lacks_work_does_not_pass_for_resumed(new_ring, tmp_path, fault):
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()

    def restart():
        ring.boot(0)
        return until(lambda: ring.clients[0].this_peer().restart, "the report").outcome

    def stop():
        ring.processes[0].terminate()
        assert ring.processes[0].wait(PATIENCE_S) == 0

    stop()
    assert restart() == "resumed"
    ring.await_evaluations(0, 5)
    notes = set()
    until(lambda: notes.add(Witness(ring.data(0)).read()) or len(notes) > 2, "commits of that work")
    log = ring.data(0) / "peer.db-wal"
    if (room_bytes := {"a full disk": 20_000, "no room for the note": 0}.get(fault)) is not None:
        fill_and_await_unsaved_results(ring.processes[0].pid, ring.run_file, ring.http[0], room_bytes)
    ring.kill(0)
    if fault == "a flipped bit":
        with log.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 200)[0] ^ 1]), 200)
    elif fault == "a deleted log":
        log.unlink()
    else:
        for spooled in (ring.data(0) / "spool").iterdir():  # a full disk does not take these either
            spooled.unlink()
    assert restart() == "recovered"
    evoring("recover", *ring.at, "--confirm")  # a log that is lost may have held votes
    ring.await_evaluations(0, 1)  # until it has begun to work, it saves nothing, and would rightly say the same again
    stop()
    assert restart() == "resumed"
