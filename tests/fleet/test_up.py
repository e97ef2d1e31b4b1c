"""`evoring up` and `evoring down`, against real sshds."""

import shutil

from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from tests.ring.harness import ask, evoring, until, write_search


def peers_up(ring):
    with Client(ring / "run.toml", RingFolder(ring).contacts().http) as client:
        return {each.host for each in client.ring().members if each.up}


def test_a_fleet_starts_grows_takes_an_edit_stops_and_resumes_past_a_host_that_is_down(hosts, monkeypatch):
    search = write_search(project := hosts.hidden / "project", problem='inputs = ["data"]\nenvironment = ["TOKEN"]')
    (project / "data").mkdir()
    (project / "data/peak").write_text("0.5")
    search.write_text(search.read_text() + '[problem.options]\npeak_file = "data/peak"\n')
    (project / "hill.py").write_text("import joblib\n" + (project / "hill.py").read_text())
    monkeypatch.setenv("TOKEN", "a value that is private")
    hosts.file, ring = project / "hosts.txt", project / "runs/hill"
    hosts.boot(1, 2)
    assert hosts.run(1, "python3 -c 'import evoring; print(1)'; python3 -c 'print(2)'") == "2\n"
    hosts.list("1 east", "2 west", "3 north")

    first = evoring("up", search, *hosts.options, "--dir", ring, code=1)
    assert "1 of the hosts failed:\n  h3: ssh: connect to host" in first.stderr
    assert "h1: peer" in first.stdout and "h2: peer" in first.stdout
    commands, run = hosts.run(1, "cat /proc/[0-9]*/cmdline"), load_run(ring / "run.toml")
    assert "--zone=east" in commands
    assert not any(each in commands for each in (run.secret, run.api_token, "private"))
    assert (hosts.place(1) / "project/invitation.toml").stat().st_mode & 0o077 == 0

    hosts.boot(3)
    launcher = (hosts.place(1) / "launcher.json").read_text()
    grown = evoring("up", "--dir", ring).stdout
    assert "h1: copying" not in grown and (hosts.place(1) / "launcher.json").read_text() == launcher
    until(lambda: peers_up(ring) == set(map(hosts.address, (1, 2, 3))), "all three")
    acknowledged = ask("submit", "--dir", ring, '{"x": 0.5}', "--wait", 60)
    assert acknowledged["fitness"] == 0

    (project / "hill.py").write_text((project / "hill.py").read_text().replace("0.3)", "0.2)"))
    assert "Every peer has taken it up" in evoring("update", "--dir", ring).stdout

    hosts.run(2, f"kill -9 $(tr -dc '0-9,' <{hosts.place(2)}/launcher.json | cut -d, -f1)")  # its peer lives on
    assert evoring("down", "--dir", ring).stdout.count("saved and stopped") == 3
    until(lambda: not any("bin/python" in hosts.run(each, "cat /proc/[0-9]*/cmdline") for each in (1, 2, 3)), "exits")
    assert "evoring up --dir" in evoring("best", "--dir", ring, code=1).stderr

    shutil.rmtree(hosts.place(3))
    search.write_text(search.read_text().replace("[stop]", "[stop]\nduration_s = 86400"))
    evoring("up", search, "--dir", ring)
    assert ask("stop-rules", "--dir", ring) == {"duration_s": 86400}
    assert until(lambda: ask("best", "--dir", ring, "--wait", 60), "the best")["id"] == acknowledged["id"]
    evoring("stop", "--dir", ring)
    evoring("status", "--dir", ring, "--watch")
    evoring("export", "--dir", ring, "--out", hosts.hidden / "results")


def test_a_host_that_cannot_take_part_is_named_with_its_reason_and_stops_no_other(hosts):
    search, ring = write_search(hosts.hidden / "project"), hosts.hidden / "ring"
    hosts.boot(1, 2)
    hosts.list(1)
    assert (
        "no-python: not found"
        in evoring("up", search, *hosts.options, "--dir", ring, "--python", "no-python", code=1).stderr
    )
    evoring("up", "--dir", ring, "--python", "python3")

    hosts.list(1, 2)
    second = evoring("up", search, *hosts.options, "--dir", hosts.hidden / "second", code=1)
    assert "h2: peer 0 runs" in second.stdout and "h1: copying" not in second.stdout
    assert "1 of the hosts failed:\n  h1: peer m0: cannot listen on" in second.stderr

    hosts.config.write_text(f"Host hx\n  HostName {hosts.address(1)}\n{hosts.config.read_text()}")
    hosts.list("x")  # the same machine
    renamed = evoring("up", "--dir", ring)
    assert "copying" not in renamed.stdout and "no longer listed" not in renamed.stderr
    assert evoring("down", "--dir", ring).stdout.startswith("hx: saved and stopped\nAll have stopped")
