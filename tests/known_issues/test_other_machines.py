"""Commands and checks that depend on what one machine remembers or sees."""

import signal
import subprocess
from contextlib import suppress

from evoring.client import Client
from tests.known_issues.verdict import demand, known
from tests.ring.harness import argv, evoring, until, write_search

HERE = ("--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1)


@known("the ring forgets the hosts of former members, and only the user's cache has them")
def test_another_user_can_repeat_the_drain_of_a_host(tmp_path, launch, monkeypatch):
    launcher = launch("run", write_search(tmp_path / "search"), "--peers", 3, dir=(ring := tmp_path / "ring"))
    until(lambda: launcher.ask(0, lambda client: client.top().candidates), "a leader")
    evoring("invite", "--dir", ring, "--out", tmp_path / "invitation.toml")
    launch("join", tmp_path / "invitation.toml", "--host", "127.0.0.2", *HERE[2:], dir=tmp_path / "joined")
    until(lambda: (status := launcher.ask(0, Client.status)) and status.up == 4, "the newcomer")
    drain = "drain", "--dir", ring, "--host", "127.0.0.2", "--until-left", "--wait", "60"
    evoring(*drain)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "another"))
    again = subprocess.run(argv(*drain), capture_output=True, text=True, timeout=90, check=False)
    assert again.returncode == 0 or "no member" in again.stderr, again.stderr
    demand(again.returncode == 0, again.stderr)


@known("a peer that exits at the finish does not know that the first machine has yet to gather")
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
    demand(joiner.process.returncode is None, "it has left before the gathering")
