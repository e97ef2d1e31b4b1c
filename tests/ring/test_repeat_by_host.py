"""A repeat of `drain --host` does not depend on what one machine remembers."""

import subprocess

from evoring.client import Client
from evoring.peer.membership.config import Config, Newcomer
from evoring.peer.membership.place import Place
from tests.ring.harness import argv, evoring, until, write_search

HERE = ("--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1)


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
    assert (again.returncode, again.stdout) == (0, "Left: 3.\n"), again.stderr


def test_a_host_is_forgotten_once_another_peer_joins_there():
    here, there = Place(host="here"), Place(host="there")
    config = Config.of_roster(4).placed({0: here, 1: there}).without({0, 1})
    assert dict(config.former_hosts) == {0: "here", 1: "there"}
    assert dict(config.joined([Newcomer(None, 1, 1, here)]).former_hosts) == {1: "there"}
