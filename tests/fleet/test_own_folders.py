"""A host's folder is found by what is in it, whatever the host is called now and wherever its login ends."""

import json
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from evoring.fleet import bootstrap, rollout
from evoring.fleet.hosts import Fleet, Host
from evoring.launch.folder import RingFolder
from evoring.model.search import Search

AS_A_MACHINE = "import sys, evoring.fleet.bootstrap as b; b._machine = lambda: sys.argv[1]; b.serve(b.Receiver())"


@pytest.fixture
def entered(tmp_path, monkeypatch):
    """Takes each listed name's machine and home. Gives the folder that each has entered, and the names given up."""

    class Login:
        def __init__(self, fleet, host, *_, **__):
            self.host, self.address, (machine, home) = host, "", listed[host.name]
            (start := tmp_path / home / listed.get("cd", "")).mkdir(parents=True, exist_ok=True)
            env = os.environ | {"HOME": str(tmp_path / home), "SSH_CONNECTION": f"- - {host.name}"}
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            self.process = subprocess.Popen([sys.executable, "-c", AS_A_MACHINE, machine], cwd=start, env=env, **pipes)

        def call(self, do, pieces=None, **arguments):
            self.process.stdin.write(json.dumps({"do": do, **arguments}).encode() + b"\n")
            self.process.stdin.flush()
            return json.loads(self.process.stdout.readline().removeprefix(bootstrap.MARK.encode()))

        def hang_up(self):
            self.process.stdin.close()

        def close(self, _):
            with self.process:
                pass

    def enter(before, create=True, cd="", **hosts):
        listed.update(hosts, cd=cd)
        fleet, run = Fleet("fleet", hosts=tuple(map(Host, before))), SimpleNamespace(problem=Search().problem)
        with rollout.Rollout(RingFolder(tmp_path), fleet, print, run) as fleet:
            fleet.connect(list(map(Host, hosts)), create)
            folders = {each.host.name: os.readlink(f"/proc/{each.process.pid}/cwd") for each in fleet.sessions}
        return {name: os.path.relpath(each, tmp_path) for name, each in folders.items()}, fleet.renamed

    listed = {}
    monkeypatch.setattr(rollout, "Session", Login)
    return enter


@pytest.mark.parametrize("homes", [("one", "two"), ("shared", "shared")])
def test_hosts_that_trade_names_keep_their_folders(entered, homes):
    first, second = ("first", homes[0]), ("second", homes[1])
    before, _ = entered("", a=first, b=second)
    assert entered("ab", b=first, c=second) == ({"b": before["a"], "c": before["b"]}, [Host("a")])
    assert entered("bc", c=first, b=second) == ({"c": before["a"], "b": before["b"]}, [])


def test_a_clone_that_shares_the_home_gets_a_folder_of_its_own(entered):
    entered("", a=("clone", "home"))
    folders, _ = entered("a", a=("clone", "home"), b=("clone", "home"))
    assert folders == {"a": "home/.evoring/fleet/a", "b": "home/.evoring/fleet/b"}


@pytest.mark.parametrize("cd", [("", "work"), ("work", "")])
def test_the_folder_is_found_wherever_the_login_ends(entered, cd):
    assert entered("", cd=cd[0], a=("first", "home"))[0] == {"a": "home/.evoring/fleet/a"}
    assert entered("a", False, cd[1], a=("first", "home"))[0] == {"a": "home/.evoring/fleet/a"}
