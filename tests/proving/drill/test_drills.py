"""Whole drills, on real peers and through the command line."""

import json
import signal
import subprocess
import sys
import time
from random import SystemRandom

import pytest

from evoring.cli.run import BUILT_IN
from evoring.proving import history
from evoring.proving.drill.layout import on_this_machine
from evoring.proving.drill.logs import collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.scenario import RingSettings, load
from tests.ring.harness import until

SMALL = """
warm_up = 2
settle_s = 12
finish_within_s = 20
search.islands = { count = 2, population = 5 }
search.archive.size = 10
workload = { cost_s = 0.1, weights_bytes = 2000 }
clients.per_second = 5
"""

EVERY_KIND = f"""{SMALL}
duration_s = 16
ring.peers = 5
faults = [
    {{ kind = "kill", at_s = 1, for_s = 1, victims = [0], disk = "empty", new_address = true }},
    {{ kind = "kill", at_s = 8, for_s = 1, victims = [1], disk = "old", old_by_s = 4 }},
    {{ kind = "terminate", at_s = 13, for_s = 1, victims = [2], disk = "damaged" }},
    {{ kind = "partition", at_s = 3, for_s = 8, victims = [4] }},
    {{ kind = "full_disk", at_s = 2, for_s = 3, victims = [3] }},
    {{ kind = "pause", at_s = 6, for_s = 1, victims = [3] }},
    {{ kind = "power_loss", at_s = 14, for_s = 1, victims = [3] }},
]
"""

CHANGES = f"""{SMALL}
duration_s = 20
ring = {{ peers = 4, spare = 3, roster = 0 }}
faults = [
    {{ kind = "join", at_s = 1, victims = [4, 5, 6] }},
    {{ kind = "configure", at_s = 2, to = {{ "islands.tournament" = 4 }} }},
    {{ kind = "stop_rules", at_s = 2, to = {{ evaluations = 1_000_000 }} }},
    {{ kind = "kill", at_s = 7, for_s = 1, victims = [5], disk = "empty" }},
    {{ kind = "drain", at_s = 7, victims = [0] }},
    {{ kind = "terminate", at_s = 12, for_s = 7, victims = [1], leave_within_s = 6 }},
    {{ kind = "leave", at_s = 14, victims = [2] }},
    {{ kind = "join", at_s = 19, victims = [0] }},
]
"""

TWO_MACHINES = f"""{SMALL}
duration_s = 10
ring.peers = 4
faults = [{{ kind = "kill", at_s = 1, for_s = 5, victims = [3], disk = "empty", new_address = true }}]
""".replace("finish_within_s = 20", "finish_within_s = 12")


def evoring(*words):
    command = [sys.executable, "-m", "evoring", *map(str, words)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def finish(process):
    out, errors = process.communicate()
    assert "Traceback" not in errors
    return process.returncode, out, errors


def wait_for(folder, text):
    deadline = time.monotonic() + 60
    while not any(text in path.read_text() for path in folder.rglob("drill-*.jsonl")):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_faults_are_inflicted_and_one_that_cannot_be_is_named(tmp_path):
    (tmp_path / "s.toml").write_text(EVERY_KIND)
    drill = evoring("drill", tmp_path / "s.toml", "--json", "--dir", tmp_path / "data", "--logs", tmp_path / "logs")
    status, out, _ = finish(drill)
    result = json.loads(out)
    assert [verdict for verdict in result["report"]["verdicts"] if verdict["breaches"]] == []
    assert (status, result["passed"]) == (3, False)
    assert [each[2] for each in result["report"]["not_applied"]] == ["power loss of peer 3"]
    assert result["measures"]["resources"]["memory_bytes"] > 10e6
    assert list((tmp_path / "data").iterdir()) == []
    # What the peers themselves noticed shows that the faults were real.
    events = collect([tmp_path / "logs"], OutsideFaults()).all(history.Event)
    recovered = {e.peer for e in events if e.event == "restart" and e.fields["outcome"] == "recovered"}
    assert recovered >= {0, 1}
    assert {e.peer for e in events if e.event == "disk_error"} >= {3}
    assert any(e.event == "peer_down" and e.fields["peer"] == 4 for e in events)


@pytest.mark.deadline(on_disk=True)
def test_members_join_drain_leave_and_are_retired(tmp_path):
    (tmp_path / "s.toml").write_text(CHANGES)
    status, out, _ = finish(evoring("drill", tmp_path / "s.toml", "--dir", tmp_path, "--logs", tmp_path / "logs"))
    assert status == 0, out
    events = collect([tmp_path / "logs"], OutsideFaults()).all(history.Event)
    assert sorted(each.peer for each in events if each.event == "left") == [0, 1]
    assert sorted(each.peer for each in events if each.event == "joined") == [0, 0, 1, 1, 2, 3, 4, 5, 6]
    assert sum(each.event == "retired" for each in events) == 1


def test_the_search_of_make_run_is_judged_on_the_real_problem(tmp_path):
    assert load("built-in-search").search == BUILT_IN
    status, out, _ = finish(evoring("drill", "built-in-search", "--duration-s", 6, "--dir", tmp_path, "--json"))
    outcomes = {each["name"]: each["outcome"] for each in json.loads(out)["report"]["verdicts"]}
    assert status == 0 and outcomes["P8"] == outcomes["answers"] == "kept", out


def test_a_machine_whose_drill_dies_rejoins_the_schedule(tmp_path, held):
    (tmp_path / "s.toml").write_text(TWO_MACHINES)
    (tmp_path / "key").write_bytes(SystemRandom().randbytes(32))
    free = on_this_machine(RingSettings(peers=4), held)
    shared = ("--hosts", f"{free.host(0)},{free.host(1)}", "--base-port", free.base_port, "--start-at", time.time() + 2)
    folders = ("--key-file", tmp_path / "key", "--dir", tmp_path / "data", "--logs", tmp_path / "logs")
    commands = [("drill", tmp_path / "s.toml", *shared, *folders, "--index", index) for index in range(2)]
    drills = [evoring(*command) for command in commands]
    try:
        wait_for(tmp_path / "logs" / "machine-1", '["exit"')
        until(lambda: any((tmp_path / "data").glob("**/peer-2*/evoring-v*")), "the folder that is to stay intact")
        drills[1].kill()
        cut = time.time()
        finish(drills[1])
        drills[1] = evoring(*commands[1])
        assert [finish(drill)[0] for drill in drills] == [0, 0]
    finally:
        for drill in drills:
            drill.kill()
    (tmp_path / "outside.toml").write_text(f'faults = [{{ kind = "power_loss", at = {cut}, machines = [1] }}]')
    status, out, _ = finish(evoring("drill", "check", tmp_path / "logs", "--outside", tmp_path / "outside.toml"))
    assert status == 0, out
    collected = collect([tmp_path / "logs"], OutsideFaults())
    assert all(each.least_s <= 0 <= each.most_s for each in collected.all(history.ClockOffset))
    disks = {peer: [each.disk for each in collected.all(history.Launch) if each.peer == peer] for peer in range(4)}
    assert disks == {0: ["empty"], 1: ["empty"], 2: ["empty", "intact"], 3: ["empty", "empty"]}


def test_ctrl_c_leaves_nothing_behind(tmp_path):
    (tmp_path / "s.toml").write_text(SMALL + "ring.peers = 2")
    drill = evoring("drill", tmp_path / "s.toml", "--dir", tmp_path / "data", "--logs", tmp_path / "logs")
    wait_for(tmp_path / "logs", '"start","",200')
    drill.send_signal(signal.SIGINT)
    assert finish(drill)[0] == 130
    assert list((tmp_path / "data").iterdir()) == []
    launches = collect([tmp_path / "logs"], OutsideFaults()).all(history.Launch)
    assert [subprocess.call(["test", "-d", f"/proc/{each.pid}"]) for each in launches] == [1, 1]


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (("kestrel-aged", "--peers", 4096, "--pin"), "--pin needs a core"),
        (("kestrel", "--hosts", "127.0.0.1"), "needs all of"),
        (("check", "."), "found no logs"),
        (("huge.toml", "--dir", "."), "GB"),
    ],
)
def test_what_cannot_work_is_refused_at_once(tmp_path, monkeypatch, words, message):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "huge.toml").write_text("ring = { peers = 4000, aged_archive_mb = 1e6 }")
    status, _, errors = finish(evoring("drill", *words))
    assert status == 2
    assert message in errors


def test_drills_that_run_side_by_side_never_share_a_subnet(held):
    assert len({on_this_machine(RingSettings(peers=1), held).subnet for _ in range(80)}) == 80
