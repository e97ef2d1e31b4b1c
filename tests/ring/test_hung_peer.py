import os
import signal
import socket
from types import SimpleNamespace

from evoring.client import Client
from evoring.host.folder import EVENTS
from evoring.launch import silence
from evoring.launch.folder import RingFolder
from evoring.launch.supervisor import Plan, Supervisor
from tests.host.support import a_run
from tests.ring.fixtures.changes import ANYWHERE
from tests.ring.harness import evoring, until, write_search


def test_launch_names_a_hung_peer(tmp_path, launch):
    evoring("init", write_search(tmp_path), "--out", tmp_path / "run.toml")
    launcher = launch("launch", tmp_path / "run.toml", *ANYWHERE, dir=tmp_path / "ring")
    until(lambda: "m0" in launcher.pids() and launcher.ask("m0", Client.this_peer), "an answer")
    os.kill(pid := launcher.pids()["m0"], signal.SIGSTOP)
    try:
        until(lambda: f"kill -9 {pid}" in " ".join(launcher.output.split()), "the launcher to name it")
    finally:
        os.kill(pid, signal.SIGCONT)


def test_a_peer_that_is_loading_or_refuses_is_not_taken_for_hung(tmp_path, monkeypatch):
    monkeypatch.setattr(silence, "ANSWER_S", 600)
    supervisor = Supervisor(Plan(RingFolder(tmp_path), "r1", [0]), print, print)
    (slot,) = supervisor._slots
    slot.where, slot.child = SimpleNamespace(http="127.0.0.1:1"), object()
    assert supervisor.loaded_addresses() == {}
    slot.data.mkdir(parents=True)
    (slot.data / EVENTS).write_text('{"event":"listening"}\n')
    assert supervisor.loaded_addresses() == {0: "127.0.0.1:1"}
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        assert not silence._keeps_waiting(a_run(), f"127.0.0.1:{closed.getsockname()[1]}")
