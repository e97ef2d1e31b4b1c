import signal
import subprocess
from contextlib import suppress

from evoring.launch.folder import RingFolder
from evoring.results import gathered
from tests.ring.fixtures.late_gathering import HERE
from tests.ring.harness import evoring, until, write_search


def test_a_joined_machine_stays_for_a_launcher_that_is_paused_at_the_finish(tmp_path, launch):
    search, ring = write_search(tmp_path / "search"), tmp_path / "ring"
    launcher = launch("run", search, "--peers", 1, dir=ring)
    until(lambda: launcher.ask(0, lambda client: client.top().candidates), "a leader")
    evoring("invite", "--dir", ring, "--out", tmp_path / "invitation.toml")
    joiner = launch("join", tmp_path / "invitation.toml", *HERE, "--exit-when-finished", dir=tmp_path / "joined")
    until(lambda: launcher.ask(0, lambda client: client.status().up == 2), "the newcomer")
    launcher.process.send_signal(signal.SIGSTOP)
    try:
        evoring("stop", "--dir", ring, "--wait", 60)
        until(lambda: launcher.ask(0, lambda client: client.status().state == "finished"), "the finish")
        with suppress(subprocess.TimeoutExpired):
            assert joiner.process.wait(30) == 0
    finally:
        launcher.process.send_signal(signal.SIGCONT)
    assert joiner.process.returncode is None, "it has left before the gathering"
    assert launcher.process.wait(90) == joiner.process.wait(90) == 0
    assert gathered.is_whole(RingFolder(ring)), launcher.output
