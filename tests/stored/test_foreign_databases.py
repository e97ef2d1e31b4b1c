"""A database of format 1 or 2 names no run, so the event log beside it has to tell."""

import json
import shutil
import sqlite3
from contextlib import closing

import pytest

from evoring.host.folder import DataFolder
from evoring.host.owner import owned
from evoring.peer.ports import PeerStopped
from tests.host.support import wait_for
from tests.host.test_process import OnePeer, held  # noqa: F401
from tests.ring.harness import evoring

FOLDERS = {1: "data", 2: "peer-0"}
SESSIONS = {1: 247694190174410, 2: 259782822086679}  # of peer 0
BEFORE, AFTER = 1_799_000_000.0, 1_799_200_000.0  # both samples were written


def start(time, life, outcome="new", lives=None, started=True):
    report = {"event": "restart", "outcome": outcome, "life": life, "lives": lives or {}}
    events = [{"event": "boot", "life": life}, report, *[{"event": "started"}] * started]
    return "".join(json.dumps({"time": time} | each) + "\n" for each in events)


def is_refused(data, log, name="events.jsonl"):
    (data / name).write_text(log)
    with closing(DataFolder(data, "stored", None)) as folder, closing(sqlite3.connect(data / "peer.db")) as connection:
        try:
            owned(folder).check(connection)
        except PeerStopped as refusal:
            assert "belongs to another run" in str(refusal)
            return True
    return False


@pytest.mark.parametrize("format", [1, 2])
def test_another_runs_database_of_an_earlier_format_is_refused(tmp_path, held, sample, format):  # noqa: F811
    one = OnePeer(tmp_path, held)
    process = one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    process.terminate()
    assert process.wait(60) == 0
    for path in one.data.glob("peer.db*"):
        path.unlink()
    for path in (sample(format) / FOLDERS[format]).glob("peer.db*"):
        shutil.copy(path, one.data)
    events = [json.loads(line) for line in (one.data / "events.jsonl").read_text().splitlines()]
    (one.data / "events.jsonl").write_text("".join(json.dumps(each | {"time": AFTER}) + "\n" for each in events))
    (log := tmp_path / "events").touch()
    process = one.launch("--events", log)
    wait_for(lambda: process.poll() is not None or '"boot"' in log.read_text())
    assert process.poll() == 2


@pytest.mark.parametrize("format", [1, 2])
@pytest.mark.parametrize("time", [BEFORE, AFTER])
@pytest.mark.parametrize("name", ["events.jsonl", "events.jsonl.3"])
def test_one_that_knows_no_start_of_the_log_is_refused(sample, format, time, name):
    assert is_refused(sample(format) / FOLDERS[format], '{"time": 1, "life\n' + start(time, 1), name)


def test_an_earlier_one_is_refused_though_it_has_no_state_under_the_folders_id(sample):
    data = sample(1) / "data"
    (data / "evoring-v1.peer-0.run-stored").rename(data / "evoring-v1.peer-7.run-stored")
    assert is_refused(data, start(AFTER, 1))


def test_export_refuses_it_too(sample, tmp_path):
    ring = sample(2)
    (ring / "peer-0" / "events.jsonl").write_text(start(AFTER, 1))
    assert "another run" in evoring("export", "--dir", ring, "--out", tmp_path / "out", code=2).stderr


@pytest.mark.parametrize("format", [1, 2])
@pytest.mark.parametrize(
    "log",
    [
        lambda own: "",
        lambda own: start(BEFORE, own),
        lambda own: start(BEFORE, 1) + start(AFTER, 2, "resumed", {own: 5}),
        lambda own: start(AFTER, 1, started=False),
        lambda own: start(AFTER, 1, started=False) + start(AFTER, 2, "lost"),
        lambda own: start(AFTER, 1, "lost"),
        lambda own: start(AFTER, 1, "resumed", {2: 5}),
    ],
    ids=["none", "its own", "by descent", "wiped and waiting", "wiped and found", "lost", "an old backup"],
)
def test_one_that_may_be_right_is_taken(sample, format, log):
    assert not is_refused(sample(format) / FOLDERS[format], log(SESSIONS[format]))
