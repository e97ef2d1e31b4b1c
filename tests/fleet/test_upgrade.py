"""A repeated `up` from another build, against real sshds."""

import os
import shutil
from pathlib import Path

import evoring as package
from tests.ring.harness import ask, events, evoring, until, write_search


def next_release(folder, breaks=""):
    """Gives the environment in which `evoring` is a copy that speaks another protocol."""
    shutil.copytree(Path(package.__file__).parent, copy := folder / "evoring", dirs_exist_ok=True)
    wire = copy / "host/network/envelope.py"
    wire.write_text(wire.read_text().replace("\nWIRE_VERSION = ", f"\n{breaks}\nWIRE_VERSION = 1 + "))
    return os.environ | {"PYTHONPATH": str(folder)}


def test_an_upgrade_loses_nothing_and_answers_reads_while_a_member_is_down(hosts):
    search, ring = write_search(hosts.hidden / "project"), hosts.hidden / "ring"
    hosts.boot(1, 2, 3)
    hosts.list(1, 2, 3)
    evoring("up", search, *hosts.options, "--dir", ring)
    acknowledged = ask("submit", "--dir", ring, '{"x": 0.25}', "--wait", 60)
    launchers = [(hosts.place(each) / "launcher.json").read_text() for each in (1, 2, 3)]
    until(lambda: ask("status", "--dir", ring)["margin"] == 1, "three voters")
    hosts.power_off(3)

    broken = next_release(hosts.hidden / "next", "import sys; assert 'agent' not in sys.orig_argv[-1], 'a bad build'")
    assert "a bad build" in evoring("up", "--dir", ring, env=broken, code=1).stderr
    assert [(hosts.place(each) / "launcher.json").read_text() for each in (1, 2, 3)] == launchers

    upgraded = next_release(hosts.hidden / "next")
    done = evoring("up", "--dir", ring, env=upgraded, code=1)
    assert "Restarting 2" in done.stdout and "1 of the hosts failed:\n  h3" in done.stderr
    assert ask("best", "--dir", ring, "--wait", 30)["id"] == acknowledged["id"]
    for each in (1, 2):
        assert events(hosts.place(each) / "ring/peer-m0/events.jsonl", "restart")[-1]["outcome"] == "resumed"
        assert len(list((hosts.place(each) / "builds").iterdir())) == 1

    hosts.boot(3)
    assert "Restarting" not in evoring("up", "--dir", ring, env=upgraded).stdout
    assert ask("submit", "--dir", ring, '{"x": 0.3}', "--wait", 60)["fitness"] < 0
